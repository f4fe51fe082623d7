/** What every part of a node takes from outside, and the control messages that they share. */
package nearjoin.server.node.context;
