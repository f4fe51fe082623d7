/**
 * The rule that shows when the run log has lost an entry. Nothing here reads a clock, a disk or the
 * network, so {@code HistoryModelTest} plays these very classes from a seed.
 *
 * <p>Any node may restart on any disk that it ever had, or on none. A process that runs forgets
 * nothing, and nobody lies. Then these hold:
 *
 * <ol>
 *   <li>A change is acknowledged or read only once a {@link nearjoin.cluster.history.Quorum} holds
 *       its {@link nearjoin.cluster.history.LogMark}, or a later one.
 *   <li>That quorum is one under every list of witnesses that the log has had since the last change
 *       that was held. So wherever the log may be cut, it names witnesses that know of more.
 *   <li>When most voters have started, the log is in doubt. It takes no change and answers no
 *       client until so many have shown their marks that every quorum has one among them.
 *   <li>A witness that has started counts toward that only after a log without doubt has told it a
 *       mark, unless all answer.
 *   <li>A witness drops a mark only for one that follows from it. A mark that the log lacks stops
 *       the log, until an operator begins a new era.
 * </ol>
 *
 * <p>See journal/witnessing-the-run-log.md.
 */
package nearjoin.cluster.history;
