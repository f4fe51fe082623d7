package nearjoin.records.store;

import java.security.SecureRandom;
import java.util.Optional;

/**
 * The branch in which this process writes. It is logged only with its first write: until then, any
 * later backup must still be able to continue the log. Thread-safe.
 */
final class OwnBranch {
  private long id = newId();
  private boolean allowed;
  private long witnessed;

  OwnBranch(long witnessed) {
    this.witnessed = witnessed;
  }

  synchronized void allow() {
    allowed = true;
  }

  /** Returns whether that is news. */
  synchronized boolean noteWitnessed(long sequence) {
    boolean news = sequence > witnessed;
    witnessed = Math.max(witnessed, sequence);
    return news;
  }

  /** For the log's last branch, which may be an earlier process's. */
  synchronized Optional<WitnessedMark> mark(BranchList logged) {
    return logged.last().map(it -> new WitnessedMark(it.id(), Math.max(witnessed, it.after())));
  }

  /** No later write of the log's last branch counts as surviving, unless a hash proves it. */
  long lastWitnessed(LogIndex log) {
    long end = log.position().sequence();
    return Math.min(end, mark(log.branches()).map(WitnessedMark::sequence).orElse(end));
  }

  /** The branch that must be logged before the next write. A log that has one always takes more. */
  synchronized Optional<Branch> unlogged(LogIndex log) {
    Position end = log.position();
    Optional<Branch> last = log.branches().last();
    boolean due = last.map(it -> it.id() != id).orElse(allowed);
    return due
        ? Optional.of(log.branches().next(id, end, Math.min(end.sequence(), lastWitnessed(log))))
        : Optional.empty();
  }

  /** A branch that would end this one, if that has writes which nobody has witnessed. */
  synchronized Optional<Branch> successor(LogIndex log) {
    Position end = log.position();
    return log.branches()
        .last()
        .filter(own -> own.id() == id)
        .map(own -> Math.max(witnessed, own.after()))
        .filter(sure -> sure < end.sequence())
        .map(sure -> log.branches().next(newId(), end, sure));
  }

  synchronized void moveTo(Branch logged) {
    id = logged.id();
  }

  /** A generator's state in memory would repeat after a snapshot, so the clock takes part. */
  private static long newId() {
    long id = new SecureRandom().nextLong() ^ System.currentTimeMillis();
    return id == Branch.NONE ? 1 : id;
  }
}
