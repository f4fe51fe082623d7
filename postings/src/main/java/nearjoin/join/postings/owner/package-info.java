/**
 * An owner's side of the filters. {@link nearjoin.join.postings.owner.ShardJoin} reads top to
 * bottom as the protocol: {@link nearjoin.join.postings.owner.KeyCountMerge}, {@link
 * nearjoin.join.postings.owner.FirstRound}, {@link nearjoin.join.postings.owner.Push}, {@link
 * nearjoin.join.postings.owner.CandidateRefiner}, {@link nearjoin.join.postings.owner.LongRecords}
 * and {@link nearjoin.join.postings.owner.Proposals}.
 *
 * <p>What an owner learns is kept from night to night as one stream of {@link
 * nearjoin.join.postings.owner.TokenList}s in key order. That file is a cache: without it, the
 * owner asks for the whole shard again, and the first run is simply the night that has none.
 *
 * <p>A night decodes that stream once. Lists with no new posting then go through the {@link
 * nearjoin.join.postings.owner.ShardSpillFile} as bytes, and so do the {@link
 * nearjoin.join.postings.owner.Bands} of postings that no new one can reach. The few others become
 * {@link nearjoin.join.postings.owner.Rows}, and are refined: {@link
 * nearjoin.join.postings.owner.RowLoader} lays out those of which nothing is saved, {@link
 * nearjoin.join.postings.owner.SavedPostingLoader} adds the saved ones in reach, and {@link
 * nearjoin.join.postings.owner.RowSaver} turns them all into bands again.
 */
package nearjoin.join.postings.owner;
