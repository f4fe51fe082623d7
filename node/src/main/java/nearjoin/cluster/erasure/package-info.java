/**
 * Takes one record's text off every node's disk. A voter drives it, and the run log orders it.
 *
 * <p>docs/erasure.md has the steps. Once the office has erased the record, the next run takes none
 * of that office's records from the run before. That keeps later runs exact, wherever an erasure
 * breaks off.
 */
package nearjoin.cluster.erasure;
