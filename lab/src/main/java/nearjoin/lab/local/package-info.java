/**
 * A whole cluster in one folder, with one process a node: for trials, tests and benchmarks.
 *
 * <p>A {@link nearjoin.lab.local.LocalPlan} says what to make, and {@link
 * nearjoin.lab.local.LocalCluster} makes, starts and stops it. The nodes are ordinary {@code
 * nearjoin node} processes. To spread them over machines, copy the folder to each and start that
 * host's share there.
 */
package nearjoin.lab.local;
