/**
 * The HTTP API as Java calls. A {@link nearjoin.client.Connection} tries its nodes in turn until
 * one answers or its patience ends. Every call of the API is safe to repeat, so all are retried.
 */
package nearjoin.client;
