/**
 * A cell on several hubs of one site. This package has their messages.
 *
 * <p>The cell's owner is its <em>head</em>, and keeps all that changes, under its one manifest. A
 * hub's <em>slice</em> is some of the cell's step-0 signatures, in segments that never change. Each
 * has rows of one office, and a random number that is never used again. Every request names a
 * segment by its checkpoint in the head's manifest, whose digest covers each row. So a slice has no
 * state that could be ahead of a head or behind it: it has the very segment, or it lacks it.
 *
 * <p>At step 0 one partner makes a row crowded. So a slice answers a join with a set of ids, the
 * sets of all slices are simply united, and a task that is done twice does no harm.
 */
package nearjoin.join.signatures.slices;
