/** The codes in which signatures travel from an office to a cell's owner. */
package nearjoin.join.signatures.coding;
