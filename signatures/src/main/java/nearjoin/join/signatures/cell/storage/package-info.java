/**
 * A cell's signatures on disk. A table is a list of {@code Segments}, each of which numbers its own
 * rows, so no number grows with the table. Rows lie in checksummed chunks.
 *
 * <p>Segment N is the files {@code signatures-N} and {@code index-N}. They only grow, and the
 * owner's manifest holds a checkpoint of them. Once a ninth of a segment's rows are removed, the
 * next checkpoint copies the rest into other segments, which needs room for both.
 *
 * <p>The heap holds a summary of each segment, and the indexes of as many as an {@code IndexCache}
 * has room for. A join works on a {@code RowView} of some of the rows.
 */
package nearjoin.join.signatures.cell.storage;
