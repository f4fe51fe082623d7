/**
 * Decides candidate pairs exactly, for a few bytes for each token in which they differ. The owner
 * asks each record's home by itself, so the two homes need never be up together.
 */
package nearjoin.join.signatures.verify;
