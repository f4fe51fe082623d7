/**
 * Who may use a node's HTTP API. A client shows a random secret; the node keeps only the secret's
 * hash, beside a name and a role, so its files give nobody access.
 */
package nearjoin.config.access;
