/**
 * What a run publishes. This package has what the join hands over, a {@link
 * nearjoin.results.ResultDelta}, and the tables that hold its records and pairs on the heap.
 *
 * <p>A result names each record version once, lists ordinary pairs, and holds each duplicate
 * cluster as a <em>block</em>: its members' token sets, as differences from a pivot. A block means
 * every cross-office pair of its members that reaches the threshold. Readers expand it, so a
 * billion pairs take a megabyte.
 *
 * <p>{@code update} applies a delta to a result, {@code segment} and {@code format} store it,
 * {@code coding} packs it for the wire, and {@code query} reads it.
 */
package nearjoin.results;
