/** A node's own records: the gate on its writes, its position, and its answers to the voters. */
package nearjoin.server.node.office;
