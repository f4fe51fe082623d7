/**
 * The mathematics of the join, with no I/O.
 *
 * <p>Every filter here is a lower bound on the distance between two token sets, so it can refute a
 * pair but never lose one. {@link nearjoin.filters.Bounds} says how far apart two matching records
 * may be. {@link nearjoin.filters.Sketch} and {@link nearjoin.filters.Ladder} say what a posting
 * reveals, a few bits at a time, and {@link nearjoin.filters.WideSketch} what a long record does.
 * {@link nearjoin.filters.PostingList} applies the bounds to one token's postings, {@link
 * nearjoin.filters.Sieve} finds those that stay in doubt ({@link nearjoin.filters.UnevenSieve},
 * where they have revealed unequal amounts), and {@link nearjoin.filters.Grouping} turns the
 * survivors into candidates. {@link nearjoin.filters.PowerSums} then finds what two near-identical
 * sets differ in.
 */
package nearjoin.filters;
