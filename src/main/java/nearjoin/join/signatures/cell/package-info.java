/** What an owner holds of a cell: a table of signatures, and its join with itself. */
package nearjoin.join.signatures.cell;
