/**
 * What a run publishes, and every way to read it.
 *
 * <p>A {@link nearjoin.results.query.Result} names each record version once, lists ordinary pairs,
 * and holds each duplicate cluster as a <em>block</em>: its members' token sets, as differences
 * from a pivot. A block means every cross-office pair of its members that reaches the threshold.
 * Readers expand it, so a billion pairs take a megabyte.
 *
 * <p>The join hands over a {@link nearjoin.results.ResultDelta}. The leader turns it into a compact
 * {@link nearjoin.results.update.ResultUpdate}, which every voter applies to the base result with
 * the same outcome, down to the digest. {@link nearjoin.results.query.ResultFile} stores that
 * outcome whole.
 *
 * <p>Records and listed pairs lie in packed {@link nearjoin.results.NumberColumn}s, never in an
 * object each. A block's pairs are counted by a {@link nearjoin.results.blocks.SubsetJoin}.
 *
 * <p>A record is known by its index in the result's {@link nearjoin.results.RecordTable}, and a
 * block's member by its place in the block. Both orders sort by office first.
 */
package nearjoin.results;
