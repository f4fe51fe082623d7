package nearjoin.cluster.erasure;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import nearjoin.entities.RecordName;
import nearjoin.records.store.Position;

/** What auditors have written about records, which may quote an erased one. */
public interface Notes {
  /** The writes of the record's office that follow its deletion. */
  interface NewerWrites {
    boolean include(int incarnation, long sequence);
  }

  /**
   * The same, but for those on a newer record with the erased one's id.
   *
   * @param runs those in which the id is a newer record's
   * @param cutoffs those of its office as of which it is
   * @param writes tells the same of an interim result, which has no one cutoff
   */
  Notes sparing(LongPredicate runs, Predicate<Position> cutoffs, NewerWrites writes);

  /** Whether a verdict about the record is yet to be erased. It reads every verdict. */
  boolean knows(RecordName name, List<HeldRun> held) throws InterruptedException;

  /**
   * Whether an earlier release saved notes without listing all their records, which may be about
   * one of an office's.
   */
  boolean hasUnlisted(String office) throws InterruptedException;

  /** Says where they are, if there are any. */
  Optional<String> warningOfUnlisted(String office) throws InterruptedException;

  /** Returns on how many subjects they were. */
  int eraseUnlisted(String office, String by) throws InterruptedException;

  /** That of the newest verdict. */
  long serial() throws InterruptedException;

  /** Returns the keys of the subjects that had notes. */
  Set<?> erase(RecordName name, List<HeldRun> held, String by) throws InterruptedException;

  /** The same, but only where a verdict has come after this {@link #serial}. */
  Set<?> eraseAfter(long serial, RecordName name, List<HeldRun> held, String by)
      throws InterruptedException;

  /**
   * Deletes this voter's files with erased notes. {@code NOT_READY} until the leader has others.
   */
  void sweep() throws InterruptedException;
}
