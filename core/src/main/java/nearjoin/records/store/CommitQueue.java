package nearjoin.records.store;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Group commit: the batches that arrive during one sync share the next one, and its fate. */
final class CommitQueue {
  static final int MAX_WAITING_BATCHES = 4096;

  /** A commit takes no further batch once it has this many changes. */
  private static final int GROUP_CHANGES = 4096;

  private record Batch(
      List<Change> changes, WriteGuard guard, CompletableFuture<List<Receipt>> receipts) {}

  private final BlockingQueue<Batch> waiting = new LinkedBlockingQueue<>(MAX_WAITING_BATCHES);
  private final Worker writerThread;
  private final LogWriter writer;
  private final Fence fence;
  private final RecentSequences past;
  private final ArrivalOrder arrivals = new ArrivalOrder();

  CommitQueue(Worker writerThread, LogWriter writer, Fence fence, RecentSequences past) {
    this.writerThread = writerThread;
    this.writer = writer;
    this.fence = fence;
    this.past = past;
  }

  List<Receipt> write(List<Change> changes, WriteGuard guard) {
    Batch batch = new Batch(changes, guard, new CompletableFuture<>());
    if (!waiting.offer(batch)) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          MAX_WAITING_BATCHES + " writes are already waiting for the disk. Try again shortly.");
    }
    // Each batch starts one task, and each task takes at least the oldest batch: none is left.
    var _ = writerThread.start(this::commitNextGroup);
    return Worker.await(batch.receipts());
  }

  private void commitNextGroup() {
    List<Batch> group = takeGroup();
    try {
      group.removeIf(this::refuse);
      if (group.isEmpty()) {
        return;
      }
      LogIndex before = writer.log().index();
      past.beforeCommit(System.nanoTime(), before.touches().now(before.position().sequence()));
      List<List<Receipt>> receipts = new ArrayList<>();
      writer.commit(commit -> group.forEach(batch -> receipts.add(apply(batch, commit))));
      for (int i = 0; i < group.size(); i++) {
        noteArrival(group.get(i), receipts.get(i));
        group.get(i).receipts().complete(receipts.get(i));
      }
    } catch (RuntimeException | Error failure) {
      group.forEach(batch -> batch.receipts().completeExceptionally(failure));
    }
  }

  /** Fails a batch that comes too late, and returns whether it did. The others go on. */
  private boolean refuse(Batch batch) {
    WriteGuard guard = batch.guard();
    ErrorCode code = ErrorCode.SUPERSEDED;
    String reason;
    if (guard.abandoned().getAsBoolean()) {
      reason = "The client closed its side of the connection before the write was saved.";
    } else if (guard
        .arrival()
        .filter(it -> arrivals.isOvertaken(it, batch.changes()))
        .isPresent()) {
      // Every client tries again after this code, unless it has given the write up.
      code = ErrorCode.NOT_READY;
      reason = "A write that arrived later came first. If this one is still wanted, try again.";
    } else {
      return false;
    }
    batch.receipts().completeExceptionally(new NearjoinException(code, reason));
    return true;
  }

  private List<Batch> takeGroup() {
    List<Batch> group = new ArrayList<>();
    for (int changes = 0; changes < GROUP_CHANGES && waiting.drainTo(group, 1) > 0; ) {
      changes += group.getLast().changes().size();
    }
    // In this order, none of them overtakes another.
    long now = System.nanoTime();
    group.sort(
        comparingLong(batch -> batch.guard().arrival().map(it -> it.nanos() - now).orElse(0L)));
    return group;
  }

  /** The fence is asked here, since it must know how far the batches before this one got. */
  private List<Receipt> apply(Batch batch, Commit commit) {
    WriteGuard guard = batch.guard();
    if (!fence.admits(guard.fencingToken(), batch.changes())) {
      String reason =
          "A later write came first, or the fencing token has lapsed. Take a new one. An earlier try under this one that got no answer may have been saved.";
      batch.receipts().completeExceptionally(new NearjoinException(ErrorCode.SUPERSEDED, reason));
      return List.of();
    }
    List<Receipt> receipts = new ArrayList<>(batch.changes().size());
    for (Change change : batch.changes()) {
      if (guard.onlyCreates() && commit.wouldOverwrite(change, guard)) {
        break;
      }
      boolean outdated = guard.arrival().filter(it -> arrivals.isOutdated(it, change)).isPresent();
      receipts.add(outdated ? commit.leaveOut() : commit.apply(change, guard));
    }
    fence.note(guard.fencingToken(), batch.changes().subList(0, receipts.size()));
    return receipts;
  }

  private void noteArrival(Batch batch, List<Receipt> receipts) {
    arrivals.note(
        batch.guard().arrival().map(Arrival::nanos).orElseGet(System::nanoTime),
        IntStream.range(0, receipts.size())
            .filter(at -> !receipts.get(at).left())
            .mapToObj(batch.changes()::get)
            .toList());
  }
}
