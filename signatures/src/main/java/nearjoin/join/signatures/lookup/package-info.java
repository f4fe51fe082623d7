/**
 * Checks: the partners of a record that is not saved. docs/checks.md has the promise.
 *
 * <ol>
 *   <li>The asking office has the {@code Basis} from a voter: the run, its plans and its orders.
 *   <li>It sends a {@code Probe}, with the record's signature, to a holder of each of its cells.
 *   <li>The holder finds the candidates in its {@code CellIndex}, or has the cell's slices do so.
 *   <li>Only if another office has any, it fetches the {@code Draft}'s hashes from the asker, and
 *       has those offices score them. Offices need not reach each other.
 *   <li>The asker scores its own candidates, and its {@code RecentRecords}.
 * </ol>
 *
 * <p>Nothing here writes what a run reads, or waits for a run's threads. No answer rests on how new
 * a basis or an index is: a holder counts an office only if its manifest has that office whole for
 * the very run and order of the probe, and the asker names all others.
 */
package nearjoin.join.signatures.lookup;
