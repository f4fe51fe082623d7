/** Readers of the notes that earlier releases kept in a node's folders. */
package nearjoin.server.node.legacy;
