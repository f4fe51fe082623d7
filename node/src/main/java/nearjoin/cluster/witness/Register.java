package nearjoin.cluster.witness;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.BranchPosition;
import org.jspecify.annotations.Nullable;

/**
 * The positions that a witness holds. The changes that arrive during one sync share the next.
 *
 * <p>An office has several only after the witness has learnt some from others. Only the office can
 * tell whether the latest stands for the rest, so all are kept until it reports again.
 */
final class Register implements AutoCloseable {
  /** More than an office has witnesses, so only leftovers of many restarts are ever dropped. */
  private static final int MOST_FOR_AN_OFFICE = 8;

  private final RegisterFile file;
  private @Nullable Map<String, List<BranchPosition>> held;
  private Map<String, List<BranchPosition>> unsaved = new HashMap<>();
  private CompletableFuture<Void> nextCommit = new CompletableFuture<>();
  private CompletableFuture<Void> committer = CompletableFuture.completedFuture(null);
  private int epoch = ThreadLocalRandom.current().nextInt();
  private final Map<String, CheckIns> checkIns = new HashMap<>();
  private boolean committing;
  private boolean closed;
  private volatile boolean failing;

  /** The last process that checked in as an office, and how often that has changed. */
  private record CheckIns(long process, int changes) {}

  Register(RegisterFile file) {
    this.file = file;
  }

  synchronized List<BranchPosition> positionsOf(String office) {
    return held().getOrDefault(office, List.of());
  }

  /**
   * All that it holds, for a witness that catches up. That one may have lost a position which it
   * confirmed, and which is still on its way here. So a new epoch begins: each office's next report
   * is refused once, upon which the office stops counting on earlier receipts.
   */
  synchronized Map<String, List<BranchPosition>> forFellow() {
    epoch++;
    return Map.copyOf(held());
  }

  /**
   * Another process's check-in begins an epoch for its office alone. So any earlier process has its
   * next report refused, and must first show that it still has the office's address.
   */
  synchronized void noteCheckIn(String office, long process) {
    checkIns.merge(
        office,
        new CheckIns(process, 1),
        (last, _) -> last.process() == process ? last : new CheckIns(process, last.changes() + 1));
  }

  private int epochOf(String office) {
    return epoch + Optional.ofNullable(checkIns.get(office)).map(CheckIns::changes).orElse(0);
  }

  /** What the office's next report must follow. */
  synchronized int tagOf(String office) {
    return WitnessReport.tag(epochOf(office), positionsOf(office));
  }

  /**
   * Replaces what the office has found in its history, and returns once that is on disk.
   *
   * @return the refusal, if the register holds something else
   */
  Optional<WitnessReceipt> advance(String office, int follows, BranchPosition position)
      throws InterruptedException {
    CompletableFuture<Void> commit;
    synchronized (this) {
      if (follows != tagOf(office)) {
        Long claimant =
            Optional.ofNullable(checkIns.get(office))
                .map(it -> it.changes() == 1 ? it.process() : 0)
                .orElse(null);
        return Optional.of(
            new WitnessReceipt.HoldsOthers(epochOf(office), positionsOf(office), claimant));
      }
      commit = put(office, List.of(position));
    }
    var _ = Parallel.await(commit);
    return Optional.empty();
  }

  /** It tries the disk, since a spare witness may go without any report for months. */
  void requireWritable() throws InterruptedException {
    file.requireRoom();
    CompletableFuture<Void> commit;
    synchronized (this) {
      if (!failing) {
        return;
      }
      // After a failure, any change has the whole file written anew.
      String office = held().keySet().iterator().next();
      commit = put(office, positionsOf(office));
    }
    var _ = Parallel.await(commit);
  }

  /** Adds another witness's positions. They hold at once, and are saved in the background. */
  synchronized void learn(String office, Collection<BranchPosition> positions) {
    List<BranchPosition> merged = new ArrayList<>(positionsOf(office));
    if (!merged.containsAll(positions)) {
      positions.stream().filter(it -> !merged.contains(it)).toList().forEach(merged::add);
      merged.sort(BranchPosition.ORDER.reversed());
      var _ = put(office, merged.stream().limit(MOST_FOR_AN_OFFICE).toList());
    }
  }

  @Override
  public void close() {
    CompletableFuture<Void> last;
    synchronized (this) {
      closed = true;
      last = committer;
    }
    last.join();
    file.close();
  }

  /** Read at the first use, so that a disk which fails just now is not taken for an empty one. */
  private Map<String, List<BranchPosition>> held() {
    if (held == null) {
      held = file.read();
    }
    return held;
  }

  private CompletableFuture<Void> put(String office, List<BranchPosition> positions) {
    if (closed) {
      throw new NearjoinException(ErrorCode.NOT_READY, "This witness is stopping.");
    }
    held().put(office, positions);
    unsaved.put(office, positions);
    if (!committing) {
      committing = true;
      // A thread of its own, since an interrupt would close the file.
      committer = CompletableFuture.runAsync(this::commitAll, Thread::startVirtualThread);
    }
    return nextCommit;
  }

  private void commitAll() {
    while (true) {
      boolean appends = file.takesChanges();
      Map<String, List<BranchPosition>> content;
      CompletableFuture<Void> commit;
      synchronized (this) {
        committing = !unsaved.isEmpty();
        if (!committing) {
          return;
        }
        content = appends ? unsaved : Map.copyOf(held());
        commit = nextCommit;
        unsaved = new HashMap<>();
        nextCommit = new CompletableFuture<>();
      }
      try {
        if (appends) {
          file.append(content);
        } else {
          file.replace(content);
        }
        failing = false;
        commit.complete(null);
      } catch (RuntimeException | Error e) {
        file.close();
        failing = true;
        commit.completeExceptionally(e);
      }
    }
  }
}
