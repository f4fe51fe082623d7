/**
 * Measures a local cluster from outside, as a user could.
 *
 * <p>{@link nearjoin.lab.bench.Bench} starts real node processes through a launcher, which may
 * belong to another build, streams a workload into them, and runs it night by night. Every result
 * is checked against the oracle. Bytes are counted by the kernel, in a {@link
 * nearjoin.lab.bench.Namespace} of the cluster's own. {@code Baselines} measures the alternative on
 * the same data: compress everything, ship it to one site and join it there.
 */
package nearjoin.lab.bench;
