/** Readers of the cells that earlier releases stored. */
package nearjoin.join.signatures.owner.legacy;
