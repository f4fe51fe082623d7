/**
 * Synthetic land records, with planted near-duplicates and days of changes.
 *
 * <p>A record is a pure function of the seed, its office, its index there and the day. Nothing is
 * stored but the days' corrections and deletions, so any part of a workload can be made again, in
 * any order and on any thread. {@link nearjoin.lab.workload.Workload} is the entry. Beneath it,
 * {@code History} says which records exist, {@code Planting} says which are copies, and {@code
 * Originals} writes the others.
 *
 * <p>The generator is evidence. It knows the default tokeniser, to aim copies at a similarity, and
 * nothing else about the system that it tests.
 */
package nearjoin.lab.workload;
