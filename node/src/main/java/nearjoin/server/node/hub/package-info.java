/** What a node without records does in place of an office's part. */
package nearjoin.server.node.hub;
