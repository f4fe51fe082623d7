/**
 * The mathematics of the join, with no I/O.
 *
 * <p>Every filter here is a lower bound on the distance between two token sets, so it can refute a
 * pair but never lose one. {@link nearjoin.join.postings.filters.Bounds} says how far apart two
 * matching records may be. {@link nearjoin.join.postings.filters.Sketch} and {@link
 * nearjoin.join.postings.filters.RefinementLevels} say what a posting reveals, a few bits at a
 * time, and {@link nearjoin.join.postings.filters.WideSketch} what a long record does. {@link
 * nearjoin.join.postings.filters.PostingList} applies the bounds to one token's postings, {@link
 * nearjoin.join.postings.filters.CandidateFilter} finds those that stay in doubt ({@link
 * nearjoin.join.postings.filters.MixedLevelFilter}, where they have revealed unequal amounts), and
 * {@link nearjoin.join.postings.filters.Grouping} turns the survivors into candidates. {@link
 * nearjoin.join.shared.PowerSums} then finds what two near-identical sets differ in.
 */
package nearjoin.join.postings.filters;
