/**
 * A cell's signatures on disk. Rows are numbered in the order in which they were added, and lie in
 * checksummed chunks of an append-only file. Memory holds only the chunks' index and two bits a
 * row.
 *
 * <p>The files {@code signatures-N} and {@code index-N} only grow, and the owner's manifest holds a
 * checkpoint of them. They are synced at a checkpoint once they hold a megabyte; a smaller table
 * may be lost in a power cut, and is then sent again. Once a ninth of the rows are removed, the
 * next checkpoint copies the rest into the files N + 1, which needs room for both.
 */
package nearjoin.join.signatures.cell.storage;
