/**
 * Finds the pairs in doubt among a cell's rows, without trying every pair.
 *
 * <p>Two records of given sizes match only if they overlap in so many tokens, so each may have only
 * a few ranks that the other lacks: its <em>skips</em>. Their first common rank is therefore among
 * the first few of both, and so is the next one among those that follow. {@code GroupJoin} sorts
 * rows into groups by such ranks, until a bit-parallel {@code Scan} of a group is cheaper than
 * going on. {@code BlockJoin} feeds it blocks of rows that fit in memory. docs/owner-join.md has
 * the argument for why no step loses a pair.
 */
package nearjoin.join.signatures.cell.search;
