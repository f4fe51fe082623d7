/** Who belongs to the cluster: the roster, its changes, and which process speaks for a member. */
package nearjoin.server.node.membership;
