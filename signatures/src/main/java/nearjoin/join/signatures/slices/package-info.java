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
 *
 * <p>A night's new signatures go to every hub, which joins them against its share of the old ones.
 * Those of a first run go to two or three of up to seven hubs, in groups of which any two share a
 * hub. So any two meet somewhere, and the copies stay within a tenth of the data.
 *
 * <p>Each hub reports the pairs of rows that it has met. New signatures count as joined only if
 * those add up to {@code new * old + new * (new - 1) / 2}, beside the repeats that the head has
 * planned, and a sum over the pairs of segments agrees too. Work that fails is dealt to the hubs
 * with the other copies.
 *
 * <p>A cell is sliced once that saves ten seconds of a first run. A slice leaves a twentieth of its
 * disk free. A hub that is silent for a quarter of {@code patience_ms} loses its share of the work.
 * Its segments are copied again after 30 seconds, once the run needs nothing more, and the head
 * also checks every 15 minutes between runs. If both hubs of a segment stay away for 5 minutes, its
 * office sends all its signatures again.
 */
package nearjoin.join.signatures.slices;
