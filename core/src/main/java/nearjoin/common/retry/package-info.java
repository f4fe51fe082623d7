/**
 * The one rule for repeating a request that has failed.
 *
 * <p>{@link nearjoin.common.retry.Outlook} sorts failures by whether waiting can help, and {@link
 * nearjoin.common.retry.RetryPolicy} says how often and how soon to ask again.
 */
package nearjoin.common.retry;
