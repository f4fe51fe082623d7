/**
 * Finds the rows in doubt with one signature, among hundreds of millions.
 *
 * <p>An index is a copy of its rows, in immutable blocks. Their files are mapped and have no name,
 * so a run may rewrite the cell meanwhile, and neither a crash nor an erasure can leave one behind.
 * The first check after a start builds them. journal/checks.md has the reasons.
 */
package nearjoin.join.signatures.lookup.index;
