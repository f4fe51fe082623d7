/**
 * Entities: the groups of records that a run's pairs and the auditors' links connect, under ids
 * that last.
 *
 * <p>An {@link nearjoin.entities.EntityTable} is one run's entities. Its ids cannot be recomputed,
 * so it names its records itself, and outlives the loss of any result. It is a list of immutable
 * {@link nearjoin.entities.EntitySegment}s. An entity that changes dies in its segment and is
 * written into the night's, beside the changes that the {@link nearjoin.entities.Feed} tells of.
 *
 * <p>{@link nearjoin.entities.EntityUpdate} makes the next table. It looks only at what is {@link
 * nearjoin.entities.Dirty}, one {@link nearjoin.entities.Batch} at a time. Its files depend on
 * nothing but its arguments, so each voter makes them itself, and only the leader's {@link
 * nearjoin.entities.Decision} crosses a link.
 */
package nearjoin.entities;
