/**
 * Keeps results, and the join's saved files, on every voter.
 *
 * <p>Files are named by the digest of their content, and the run log names those that count. So a
 * deposed leader can add a file but never change one, and a file that matches a logged digest
 * belongs to this cluster wherever it came from. The {@link nearjoin.cluster.resultstore.Publisher}
 * has a majority sync a result before the log names it.
 */
package nearjoin.cluster.resultstore;
