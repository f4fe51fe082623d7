/** What a node's roles in the signature protocol share: the plan, working files and calls. */
package nearjoin.join.signatures.runtime;
