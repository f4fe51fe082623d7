/**
 * The cluster's credentials, and each node's copy of them.
 *
 * <p>A change to the cluster, a run's start or a verdict is checked against the run log, confirmed
 * by a quorum. Founding, trusting and inviting are not, since they may be needed to get one. For
 * other calls, a voter goes by its own log and an office by its copy, so that it knows its callers
 * while it is cut off.
 *
 * <p>An office that has heard from no voter for 30 seconds asks one before it saves or shows a
 * record. A node that neither knows a secret nor can ask answers 503, not 401.
 */
package nearjoin.server.node.credentials;
