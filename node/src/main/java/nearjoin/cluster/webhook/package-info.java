/**
 * Tells another system that a run has ended, by the Standard Webhooks convention.
 *
 * <p>Messages wait in the run log's {@link nearjoin.cluster.log.WebhookOutbox}. The leader posts
 * each, and logs its delivery only after the receiver has accepted it. A failover in between
 * repeats the message, under the same id. No run waits for any of this.
 */
package nearjoin.cluster.webhook;
