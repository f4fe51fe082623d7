/**
 * Whole clusters in one JVM: real nodes, with their real run log and store, on a network and disks
 * that fail by seed. A seed fixes the records, the faults and the steps at which they strike. It
 * does not fix how threads interleave, so a failing seed may need several tries to fail again.
 */
package nearjoin.simulation;
