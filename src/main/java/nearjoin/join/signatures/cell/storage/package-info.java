/**
 * A cell's signatures on disk. Rows are numbered in the order in which they were added, and lie in
 * checksummed chunks of an append-only file. Memory holds only the chunks' index and two bits a
 * row.
 */
package nearjoin.join.signatures.cell.storage;
