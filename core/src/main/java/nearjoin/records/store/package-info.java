/**
 * An office's records: every version that it has acknowledged, and snapshots of them.
 *
 * <p>The truth is one append-only log, kept byte for byte in two folders: the store and its mirror.
 * The log is a chain of checksummed {@link nearjoin.records.store.Frame}s, most of which hold a
 * {@link nearjoin.records.store.Block} of compressed versions and the {@link
 * nearjoin.records.store.Position} after them. Nothing else has to survive: the {@link
 * nearjoin.records.store.LogIndex} lives in memory, and is rebuilt by the pass that compares the
 * two copies at each start.
 *
 * <ul>
 *   <li><b>A write</b> enters at {@link nearjoin.records.store.RecordStore}, waits in the {@link
 *       nearjoin.records.store.CommitQueue}, becomes a version in a {@link
 *       nearjoin.records.store.Commit}, and is synced on both copies by the {@link
 *       nearjoin.records.store.LogWriter}. Only then is it indexed. Its {@link
 *       nearjoin.records.store.WriteGuard} is checked on the way. The entry that makes a version
 *       also names its source, so the two stay together through every crash, backup and restore.
 *   <li><b>A read</b> opens a {@link nearjoin.records.store.LogReader} of its own. A snapshot is
 *       only a sequence number, since versions never change and the index knows when each one died.
 *   <li><b>A start</b> is a {@link nearjoin.records.store.Recovery}: it surveys the copies, holds
 *       them to the {@link nearjoin.records.store.HighWaterMark} of what was acknowledged, and only
 *       then repairs.
 *   <li><b>Retention</b> is a {@link nearjoin.records.store.Compaction}, which writes the log's
 *       next generation without the versions that no snapshot needs.
 * </ul>
 *
 * <p>A start takes each frame from whichever copy has it intact. It changes nothing until it knows
 * that the result holds every acknowledged write, and cuts off unreadable bytes after that as a
 * torn write. While the node runs, a read that meets a damaged frame repairs it from the mirror.
 *
 * <p>Each process writes in a {@link nearjoin.records.store.Branch} of its own, and the log keeps
 * all its branches. By those, {@link nearjoin.records.store.History} tells whether a position is in
 * this log's past, and where a history that was lost parts from it.
 *
 * <p>Each folder and backup names its cluster and office. A log also holds a random
 * <em>lineage</em>, so that a compacted log replaces an older one only if both come from the same
 * store. The older one is deleted only if its {@link nearjoin.records.store.Ancestry} is proven,
 * and is otherwise set aside.
 */
package nearjoin.records.store;
