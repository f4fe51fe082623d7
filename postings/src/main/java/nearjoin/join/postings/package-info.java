/**
 * The posting protocol, and in this package its leader's side. {@link
 * nearjoin.join.postings.JoinPass} reads top to bottom as a run: agree on an order, have owners
 * filter the shards, have judges decide the candidates, gather the blocks, and balance the {@link
 * nearjoin.join.postings.CompletenessCheck}.
 *
 * <p>The leader hands out tasks and never drives an office through the rounds itself. A task is a
 * pure function of the logged cutoffs, so any node can do it again, and a new leader collects the
 * ones that are already finished. At an owner, {@link nearjoin.join.postings.TaskServer} keeps
 * track of them and {@link nearjoin.join.postings.Worker} does them.
 *
 * <p>{@link nearjoin.join.postings.PrefixJoin} is the way in. It makes a {@link
 * nearjoin.join.postings.PassPlan}, and a further one if saved state turns out to be lost or wrong.
 * While an office has yet to give its cutoff, the others get a {@link
 * nearjoin.join.postings.EarlyIndexing}.
 *
 * <h2>Terms</h2>
 *
 * <ul>
 *   <li>A <em>posting</em> is one prefix token of one version. A <em>list</em> is all offices'
 *       postings of one token's key, and a <em>shard</em> is one owner's share of the keys.
 *   <li>A posting's <em>rank</em> is its number among its office's postings of one shard. Its
 *       <em>lead</em> is the slack of {@code filters.Bounds} in whole positions, and its
 *       <em>level</em> is how much it has revealed.
 *   <li>A <em>host</em> is an office that has most of a token's postings, and a <em>guest</em> is
 *       another office's posting that was sent to it.
 *   <li>A <em>judge</em> is an owner that decides a share of all shards' candidates exactly.
 *   <li>A <em>pass</em> is one try at a run's join. Its working files lie in a folder {@code
 *       generation-N}, and can all be recomputed.
 * </ul>
 *
 * <h2>A worked example</h2>
 *
 * <p>At 0.8, a record of n tokens has a slack of n - 9i at position i. A deed in office A has 70
 * tokens, with a surname at position 5. An owner record in office B has 68, with the same surname
 * at position 6.
 *
 * <ul>
 *   <li><em>Census.</em> A and B each report one posting of the surname, so both are asked further.
 *       The deed's document number is A's alone, and stops here.
 *   <li><em>Headers.</em> Their leads are 2 and 1, so there may be slack enough.
 *   <li><em>Size.</em> The slacks are 25 and 14, so the tokens after the surname may differ in 39 /
 *       9 = 4. Their numbers, 64 and 61, differ by 3.
 *   <li><em>Sketches.</em> Of 12 buckets, 4 differ in parity, and of 18 buckets 7. That is more
 *       than 4, so the pair is refuted.
 * </ul>
 *
 * <p>Each posting cost about 30 bits beyond its census entry. Had the records been near-copies, the
 * owner would have asked for their sequence numbers and proposed the pair to a judge.
 *
 * <h2>Why no step loses a pair</h2>
 *
 * <ul>
 *   <li><b>Order.</b> Any total order is exact if all use the same. Its digest covers the table,
 *       the hashes, the shards, the match settings and the tokeniser's version. Requests and
 *       answers about a shard carry it, the others carry the settings and that version, and a
 *       mismatch is refused.
 *   <li><b>Fingerprints.</b> Equal tokens have equal fingerprints. Strangers that share one only
 *       add candidates, and sizes and scores come from the tokens themselves.
 *   <li><b>Stems.</b> Identifiers that share a key also tie in the order. To the filters they are
 *       copies of one token, which can only make two records look closer.
 *   <li><b>Census.</b> A token that one office alone has in a prefix is the first common token of
 *       no cross-office pair. Its entry is kept, in case another office brings it later.
 *   <li><b>Push.</b> The host applies the same bound, to every pair of an own posting and a guest
 *       in which one is new. Whatever it leaves in doubt is refined like any other posting, and the
 *       owner compares the guests with each other.
 *   <li><b>Headers and sketches.</b> Each bound is at most the true distance. A posting drops out
 *       only when every partner is refuted, on a level that both have reached. Stopping early,
 *       where a pair looks like a match, only sends it to verification sooner.
 *   <li><b>Wide sketches.</b> The same bound, on whole records.
 *   <li><b>Groups.</b> An unrefuted pair has an end that lists it, or else both ends are crowded,
 *       and so in one group.
 *   <li><b>Verify.</b> A pair is dropped only on a lower bound or on its exact overlap, and
 *       accepted only on a 128-bit digest or the tokens.
 *   <li><b>Nights.</b> A pair of two old versions was decided by the base run, and carries over
 *       until one of them dies. Every other pair has a new posting.
 *   <li><b>Saved bands.</b> A band stays undecoded only if its lead is too small for every new
 *       posting of its list, which is the bound itself. A list with a host is decoded whole, since
 *       the host's leads come later.
 *   <li><b>Any round.</b> It ends only when every office asked has answered, and has echoed a count
 *       and checksum of the postings that it was asked about.
 *   <li><b>Completeness.</b> For every office and shard, the office's count and checksum of its
 *       postings must equal the owner's. So must each shard's candidates, and what the judges and
 *       the leader took in from it.
 * </ul>
 *
 * <h2>Failures</h2>
 *
 * <ul>
 *   <li><b>An owner restarts before the judges have its pairs.</b> It does its shard again, and the
 *       judges start afresh.
 *   <li><b>An office restarts.</b> Each owner repeats its last request, with the earlier
 *       selections. The office reopens its index.
 *   <li><b>An office is away at the cutoff.</b> After {@code timeouts.patience_ms} the others fetch
 *       the order and index their records. Filtering starts when it is back. A new order is made
 *       without it only if a tenth of the offices or fewer are away, and never for a renewal.
 *   <li><b>An office goes away later.</b> Each shard waits at its next round, and the status names
 *       the office.
 *   <li><b>An owner dies or stalls.</b> After 10 seconds of refused connections, or 30 of silence,
 *       its shard goes to another node under a higher attempt number, which fences the old one. At
 *       night, the new owner has no state and asks for the whole shard.
 *   <li><b>An owner's state is missing, old or damaged.</b> It asks for the whole shard.
 *   <li><b>An office's answer does not fit an owner's state.</b> The owner drops that state, and
 *       the next attempt asks for the whole shard.
 *   <li><b>A host's guests are gone.</b> The owner sends them again.
 *   <li><b>An office's index of the base run is gone.</b> The night starts again, with that office
 *       as if it had retired and joined.
 *   <li><b>A night fails the completeness check.</b> The run starts again from nothing, once, and
 *       its {@code mode} note says why. If that pass fails it too, the run fails.
 *   <li><b>The leader dies.</b> The next one collects the finished tasks from their owners.
 * </ul>
 *
 * <h2>Renewing the token order</h2>
 *
 * <p>Nights keep the token order of the last run from nothing. That never costs a pair, but a token
 * that has become common still ranks as rare, and comparisons grow with the square of its list. So
 * a run starts from nothing when the records have doubled, when as many versions have died as are
 * alive, or when the note {@code posting_pairs} exceeds twice what growth explains, by 200,000 for
 * each record. A night with no change never renews.
 *
 * <p>An office's index has at most 2 GB. A shard whose owner lacks heap moves twice, and then the
 * run fails. So does a task's fourth stop, since that may be for lack of memory. If new records
 * share a token that the order has never seen, its owner needs about 2 minutes of CPU for 2.4
 * million of them, and 18 for 9.6 million.
 */
package nearjoin.join.postings;
