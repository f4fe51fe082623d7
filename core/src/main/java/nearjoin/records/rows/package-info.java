/** How the rows of a file or a database become records. */
package nearjoin.records.rows;
