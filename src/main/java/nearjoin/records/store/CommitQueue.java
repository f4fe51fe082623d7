package nearjoin.records.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Group commit: the batches that arrive during one sync share the next one, and its fate. */
final class CommitQueue {
  static final int MAX_WAITING_BATCHES = 4096;

  /** A commit takes no further batch once it has this many changes. */
  private static final int GROUP_CHANGES = 4096;

  private record Batch(List<Change> changes, CompletableFuture<List<Receipt>> receipts) {}

  private final BlockingQueue<Batch> waiting = new LinkedBlockingQueue<>(MAX_WAITING_BATCHES);
  private final Worker writerThread;
  private final LogWriter writer;

  CommitQueue(Worker writerThread, LogWriter writer) {
    this.writerThread = writerThread;
    this.writer = writer;
  }

  List<Receipt> write(List<Change> changes) {
    Batch batch = new Batch(changes, new CompletableFuture<>());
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
    if (group.isEmpty()) {
      return;
    }
    try {
      List<List<Receipt>> receipts = new ArrayList<>();
      writer.commit(commit -> group.forEach(batch -> receipts.add(apply(batch, commit))));
      for (int i = 0; i < group.size(); i++) {
        group.get(i).receipts().complete(receipts.get(i));
      }
    } catch (RuntimeException | Error failure) {
      group.forEach(batch -> batch.receipts().completeExceptionally(failure));
    }
  }

  private List<Batch> takeGroup() {
    List<Batch> group = new ArrayList<>();
    for (int changes = 0; changes < GROUP_CHANGES && waiting.drainTo(group, 1) > 0; ) {
      changes += group.getLast().changes().size();
    }
    return group;
  }

  private static List<Receipt> apply(Batch batch, Commit commit) {
    List<Receipt> receipts = new ArrayList<>(batch.changes().size());
    batch.changes().forEach(change -> receipts.add(commit.apply(change)));
    return receipts;
  }
}
