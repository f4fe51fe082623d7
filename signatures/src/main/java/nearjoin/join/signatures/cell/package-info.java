/**
 * What an owner holds of a cell: a table of signatures, and its join with itself. {@code storage}
 * keeps the rows and {@code search} finds the pairs in doubt. This package decides what becomes of
 * them: candidates, or the edges that connect a crowd.
 */
package nearjoin.join.signatures.cell;
