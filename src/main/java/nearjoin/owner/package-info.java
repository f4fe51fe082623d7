/**
 * An owner's side of the filters. {@link nearjoin.owner.ShardJoin} reads top to bottom as the
 * protocol: {@link nearjoin.owner.Census}, {@link nearjoin.owner.FirstRound}, {@link
 * nearjoin.owner.Push}, {@link nearjoin.owner.Climb}, {@link nearjoin.owner.LongRecords} and {@link
 * nearjoin.owner.Proposals}.
 *
 * <p>What an owner learns is kept from night to night as one stream of {@link
 * nearjoin.owner.TokenList}s in key order. That file is a cache: without it, the owner asks for the
 * whole shard again, and the first run is simply the night that has none.
 *
 * <p>A night decodes that stream once. Lists with no new posting then go through the {@link
 * nearjoin.owner.Draft} as bytes, and so do the {@link nearjoin.owner.Bands} of postings that no
 * new one can reach. The few others become {@link nearjoin.owner.Rows}, and climb: {@link
 * nearjoin.owner.RowLoader} lays out those of which nothing is saved, {@link nearjoin.owner.Waking}
 * adds the saved ones in reach, and {@link nearjoin.owner.RowSaver} turns them all into bands
 * again.
 */
package nearjoin.owner;
