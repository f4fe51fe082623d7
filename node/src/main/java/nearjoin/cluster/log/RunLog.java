package nearjoin.cluster.log;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import nearjoin.cluster.history.LogMark;

/** One voter's end of the replicated log. Safe for many threads. */
public interface RunLog extends AutoCloseable {
  /** The {@link #obstacle} of voters that wait for an operator. */
  String UNFOUNDED =
      "The voters have no run log. For a new cluster, run `nearjoin voter found`. If they have lost it, run `nearjoin voter restore`. If other nodes vote by now, mark those in the founding file.";

  /** Reads this voter's copy, which may lag. The reader must not keep the state itself. */
  <T> T read(Function<LogState, T> reader);

  /**
   * Leader only: returns once a majority has synced the entry and this voter has applied it. Unless
   * it is one of the {@link Chores}, the log's witnesses then hold its mark too.
   *
   * @throws nearjoin.common.error.NearjoinException the state's refusal; or {@code NOT_LEADER},
   *     after which the entry may still take effect
   */
  void append(Entry entry) throws InterruptedException;

  /**
   * Like {@link #append}, but through whichever voter leads, and waiting out an election. Without a
   * quorum it throws {@code NOT_READY}. On a thread that serves a {@link ClientCall}, the entry is
   * logged only while that is still wanted.
   */
  void submit(Entry entry) throws InterruptedException;

  /**
   * A linearizable read: of a copy that holds every entry committed before this call, and no change
   * that the witnesses lack. Throws {@code NOT_READY} while the log may have gone back.
   */
  default <T> T readConfirmed(Function<LogState, T> reader) throws InterruptedException {
    submit(new Entry.Barrier());
    return read(reader);
  }

  /** Likewise without the witnesses, for the {@link Chores} of members. No client may see it. */
  default <T> T readCommitted(Function<LogState, T> reader) throws InterruptedException {
    return readConfirmed(reader);
  }

  /** Present while this voter answers no client, or as the leader takes no change. */
  default Optional<String> whyUnwitnessed() {
    return read(LogState::whyNotWhole);
  }

  /** Takes a client's receipt. If the log lacks that mark, it stops before its next answer. */
  default void notePresented(LogMark mark) {}

  /** Leader only: some of the witnesses that a change lacks. Empty while enough answer. */
  default List<String> silentWitnesses() {
    return List.of();
  }

  /** The index of the last entry that this voter has applied. */
  long applied();

  /** Throws {@code NOT_READY} if the entry takes too long to arrive. */
  void awaitApplied(long index) throws InterruptedException;

  /**
   * Has this voter's disk give up the entries to this index, and any snapshot from before it.
   * Throws {@code NOT_READY} if it cannot do so now.
   */
  void dropEntriesUpTo(long index) throws InterruptedException;

  /** Whether this voter believes that it leads. Only an append proves it. */
  boolean leads();

  /** False on a voter that has noticed that it is cut off, and during an election. */
  boolean knowsALeader();

  /** The leader as far as this voter knows. Throws {@code NOT_READY} if it knows none. */
  String requireLeader();

  /** False once the log has stopped by itself, as after a disk failure. It must be closed. */
  boolean alive();

  /** False while this copy may be another cluster's, so that nothing should be learnt from it. */
  boolean isUndisputed();

  /**
   * Why the log is not alive, if reopening it would not help: it has met an unreadable entry, or
   * its state differs from the leader's.
   */
  Optional<String> whyHalted();

  /** Why this voter cannot answer yet; empty once it has caught up since it started. */
  Optional<String> obstacle();

  /**
   * Whether the cluster is founded, by what the voters say after this call began. Throws {@code
   * NOT_READY} unless they have a leader, or all answer that they hold no entry.
   */
  boolean confirmFounded() throws InterruptedException;

  /**
   * Lets empty voters elect a leader, which they never do by themselves, and submits the entry that
   * founds the cluster. Voters that hold a log go on from it.
   */
  void found(Entry founding) throws InterruptedException;

  /** Lets this voter take part in elections without hearing from the voters that are absent. */
  void trustDisk();

  /** An operator gives up what the log has lost or may have, and the witnesses that are silent. */
  void acceptLosses(long atMillis) throws InterruptedException;

  /** Those whose votes count now. During a replacement it differs from the roster. */
  Set<String> voters();

  /** Leader only: changes whose votes count. A joining voter must be running already. */
  void setVoters(Set<String> voters) throws InterruptedException;

  /** Leader only: asks another voter to take over. */
  void handOverTo(String successor) throws InterruptedException;

  @Override
  void close();
}
