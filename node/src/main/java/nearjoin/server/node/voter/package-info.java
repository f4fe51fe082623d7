/** The parts that a node has while it is a voter, and how it starts and ends being one. */
package nearjoin.server.node.voter;
