/**
 * Files that the join can recompute. They are checksummed and nothing waits for a sync of them:
 * after a crash, a damaged one is detected and costs a rebuild, never a pair.
 */
package nearjoin.join.scratch;
