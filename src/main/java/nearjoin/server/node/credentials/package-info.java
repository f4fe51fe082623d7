/** The cluster's credentials, and each node's copy of them. */
package nearjoin.server.node.credentials;
