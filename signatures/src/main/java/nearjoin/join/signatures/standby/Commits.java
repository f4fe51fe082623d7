package nearjoin.join.signatures.standby;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import nearjoin.join.signatures.cell.storage.CommittedFile;
import nearjoin.join.signatures.messages.CopyReport;
import nearjoin.join.signatures.runtime.ManifestFolder;
import org.jspecify.annotations.Nullable;

/** What a cell's head has last committed, for those who send it to the standbys. */
public final class Commits {
  /**
   * The latest commit.
   *
   * @param atRest whether the head has done all that it can, so that no other will soon follow
   * @param urgent whether the head waits for a standby to have it
   */
  record Latest(
      long number,
      Committed state,
      ManifestFolder folder,
      PrefixHashes hashes,
      boolean atRest,
      boolean urgent) {}

  private PrefixHashes hashes = new PrefixHashes();
  private @Nullable Latest latest;
  private long count;

  /** The last commit that each sender has delivered, unless it has failed since. */
  private final Map<Sender, Long> delivered = new ConcurrentHashMap<>();

  private volatile Runnable listener = () -> {};

  /** It runs whenever {@link #copied} or {@link #isFollowed} may have changed. */
  public void onCopy(Runnable action) {
    listener = action;
  }

  /** Whether some standby has a whole copy, and is keeping up. */
  public boolean isFollowed() {
    return !delivered.isEmpty();
  }

  /** The number of the latest commit that such a standby has, or 0. */
  public long copied() {
    return delivered.values().stream().max(Long::compare).orElse(0L);
  }

  void noteCopy(Sender sender, Latest commit) {
    delivered.put(sender, commit.number());
    listener.run();
  }

  void noteLapse(Sender sender) {
    if (delivered.remove(sender) != null) {
      listener.run();
    }
  }

  /** The head has failed, and may go on with other files under the same names. */
  public synchronized void withdraw() {
    hashes = new PrefixHashes();
    latest = null;
  }

  /** Returns the commit's number. */
  public synchronized long add(Committed state, ManifestFolder folder) {
    hashes.keepOnly(state.files().stream().map(CommittedFile::path).collect(Collectors.toSet()));
    latest = new Latest(++count, state, folder, hashes, false, false);
    notifyAll();
    return count;
  }

  public synchronized void noteRest() {
    if (latest != null && !latest.atRest()) {
      latest = new Latest(count, latest.state(), latest.folder(), hashes, true, latest.urgent());
      notifyAll();
    }
  }

  /** The latest commit is to be sent at once. */
  public synchronized void urge() {
    if (latest != null && !latest.urgent()) {
      latest = new Latest(count, latest.state(), latest.folder(), hashes, latest.atRest(), true);
      notifyAll();
    }
  }

  synchronized Optional<Latest> latest() {
    return Optional.ofNullable(latest);
  }

  Optional<CopyReport.Commit> summary() {
    return latest().map(it -> it.state().summary());
  }

  long diskBytes() {
    return summary().map(CopyReport.Commit::bytes).orElse(0L);
  }

  synchronized Latest await(Predicate<Latest> wanted) throws InterruptedException {
    while (latest == null || !wanted.test(latest)) {
      wait();
    }
    return latest;
  }

  /** Whether it is still the latest after so long. */
  synchronized boolean lasts(Latest known, Duration time) throws InterruptedException {
    long end = System.nanoTime() + time.toNanos();
    while (known.equals(latest) && end - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
    }
    return known.equals(latest);
  }
}
