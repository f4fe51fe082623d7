package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.messages.CellStatus;
import nearjoin.join.signatures.messages.Poll;
import nearjoin.join.signatures.messages.SlowSenders;
import nearjoin.join.signatures.runtime.Nonce;
import org.jspecify.annotations.Nullable;

/** What one cell's owner has told this leader. */
final class CellAccount {
  final List<FoundPage> pages = new ArrayList<>();
  CellProgress progress = CellProgress.STARTING;
  SlowSenders slowSenders = SlowSenders.NONE;
  private long heapBytes;
  private long mark;
  private long stamp;
  private long lastToken = Nonce.next() >>> 1;

  /** Findings under an earlier assignment may name other offices, or other lineages. */
  private long firstValidToken = lastToken + 1;

  private long reportedToken;
  private long firstUndecided;

  /** When the owner was last seen failing, across attempts; null while it works. */
  private @Nullable Long failingAtNanos;

  /** The sum of its failures since it last finished its work, so that a crash loop ends too. */
  private Duration away = Duration.ZERO;

  /** Whether the owner may hold work that another would have to do again. */
  boolean hasState;

  /** How often a standby has taken over from a head that failed, since the last complete run. */
  int promotions;

  long mark() {
    return mark;
  }

  /** See {@link HeapBudget}. */
  long heapBytes() {
    return heapBytes;
  }

  /** It may still await its turn, at 0%. */
  boolean isJoining() {
    return progress.stage() == CellProgress.Stage.JOIN;
  }

  long nextToken() {
    return ++lastToken;
  }

  /** False once the findings were forgotten: only an assignment makes the owner report anew. */
  boolean awaitsNoAssignment() {
    return lastToken >= firstValidToken;
  }

  /** For how long the owner has not worked, given whether it is failing now. */
  Duration absence(boolean failing) {
    long now = System.nanoTime();
    away = away.plusNanos(failingAtNanos == null ? 0 : now - failingAtNanos);
    failingAtNanos = failing ? now : null;
    return failing ? away : Duration.ZERO;
  }

  void noteAnswer() {
    failingAtNanos = null;
    away = Duration.ZERO;
  }

  /** For another owner. */
  void beginAgain() {
    forgetFindings();
    progress = CellProgress.STARTING;
    slowSenders = SlowSenders.NONE;
    hasState = false;
  }

  Poll poll(int cell, long acknowledgedToken, Duration hold, int version) {
    return new Poll(
        cell, firstValidToken, acknowledgedToken, stamp, mark, hold.toMillis(), version);
  }

  /** Returns whether the findings have changed. */
  boolean accept(Poll asked, CellStatus status, List<FoundPage> decoded) {
    progress = status.progress();
    slowSenders = status.slowSenders();
    if (progress.failure().isEmpty() && status.firstUndecided() > 0) {
      noteAnswer();
    }
    if (asked.findings() != mark) {
      return false;
    }
    stamp = status.stamp();
    if (status.token() < firstValidToken || status.token() > lastToken) {
      return false;
    }
    boolean changed = !decoded.isEmpty() || (status.findings().restart() && !pages.isEmpty());
    if (status.findings().restart()) {
      pages.clear();
      heapBytes = 0;
    }
    pages.addAll(decoded);
    heapBytes += decoded.stream().mapToLong(HeapBudget::bytesFor).sum();
    mark = status.findings().head();
    reportedToken = status.token();
    firstUndecided = status.firstUndecided();
    return changed;
  }

  /** As the owner reported it for the latest assignment, or 0 if it is still at work. */
  long firstUndecided() {
    return reportedToken == lastToken ? firstUndecided : 0;
  }

  void forgetFindings() {
    pages.clear();
    heapBytes = 0;
    mark = 0;
    reportedToken = 0;
    firstValidToken = lastToken + 1;
  }
}
