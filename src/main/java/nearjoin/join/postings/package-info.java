/**
 * The leader's side of the join. {@link nearjoin.join.postings.JoinPass} reads top to bottom as a
 * run: agree on an order, have owners filter the shards, have judges decide the candidates, gather
 * the blocks, and balance the {@link nearjoin.join.postings.CompletenessCheck}.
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
 */
package nearjoin.join.postings;
