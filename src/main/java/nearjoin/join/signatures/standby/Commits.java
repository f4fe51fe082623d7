package nearjoin.join.signatures.standby;

import java.time.Duration;
import java.util.Optional;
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
   */
  record Latest(Committed state, ManifestFolder folder, PrefixHashes hashes, boolean atRest) {}

  private PrefixHashes hashes = new PrefixHashes();
  private @Nullable Latest latest;

  /** The head has failed, and may go on with other files under the same names. */
  public synchronized void withdraw() {
    hashes = new PrefixHashes();
    latest = null;
  }

  public synchronized void add(Committed state, ManifestFolder folder) {
    hashes.keepOnly(state.files().stream().map(CommittedFile::path).collect(Collectors.toSet()));
    latest = new Latest(state, folder, hashes, false);
    notifyAll();
  }

  public synchronized void noteRest() {
    if (latest != null && !latest.atRest()) {
      latest = new Latest(latest.state(), latest.folder(), hashes, true);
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
