/** How the cluster and its machines are, as one round of questions finds them. */
package nearjoin.server.node.status;
