package nearjoin.join.postings;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.messages.RetryingOfficeClient;
import nearjoin.join.postings.messages.TaskHeap;
import nearjoin.join.postings.messages.WorkGate;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.postings.owner.CountTask;
import nearjoin.join.postings.owner.ShardJoin;
import nearjoin.join.postings.owner.ShardTask;
import nearjoin.join.postings.verify.VerificationResult;
import nearjoin.join.postings.verify.VerifierTask;
import nearjoin.records.store.Position;

/** Does a node's tasks, as many at once as its heap can hold. */
final class Worker {
  private static final long HEAP_PER_TASK = 384 << 20;
  private static final int TASKS_AT_ONCE =
      Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_PER_TASK, 1, 16);

  private final JoinContext node;
  private final Semaphore room = new Semaphore(TASKS_AT_ONCE);
  private final AtomicLong heldBytes = new AtomicLong();

  Worker(JoinContext node) {
    this.node = node;
  }

  /** Returns the output for the leader. A shard's candidates are not in it, but given to keep. */
  byte[] run(
      String leader,
      TaskRequest request,
      RetryingOfficeClient offices,
      Consumer<ShardJoin.Outcome> keep)
      throws IOException, InterruptedException {
    try (TaskHeap heap = new TaskHeap(node.tuning().heap(), heldBytes)) {
      return run(leader, request, offices, keep, heap);
    }
  }

  private byte[] run(
      String leader,
      TaskRequest request,
      RetryingOfficeClient offices,
      Consumer<ShardJoin.Outcome> keep,
      TaskHeap heap)
      throws IOException, InterruptedException {
    ByteReader in = new ByteReader(request.instruction());
    return switch (request.id().kind()) {
      case COUNT -> withRoom(1, () -> CountTask.read(in).run(offices, node.cores()));
      case JUDGE ->
          withRoom(
              1,
              () ->
                  VerificationResult.encode(
                      VerifierTask.read(in).run(offices, node.cores(), heap)));
      case SHARD -> {
        ShardTask task = ShardTask.read(in);
        ShardJoin.Outcome shard = join(task, leader, request.id().attempt(), offices, heap);
        keep.accept(shard);
        yield shard.report().encode(task.byLists());
      }
    };
  }

  private ShardJoin.Outcome join(
      ShardTask task, String leader, int attempt, RetryingOfficeClient offices, TaskHeap heap)
      throws IOException, InterruptedException {
    TokenOrder order = node.orders().get(task.orderDigest(), leader, leader);
    List<Position> cutoffs = task.offices().stream().map(OfficePlan::cutoff).toList();
    return withRoom(
        Layout.weight(cutoffs, order.settings().threshold(), order.shards()),
        () -> new ShardJoin(node, task, order, heap).run(offices, attempt));
  }

  /** A large shard counts as several tasks, so that those under way fit the heap together. */
  private <T> T withRoom(long weight, WorkGate.Work<T> work)
      throws IOException, InterruptedException {
    int permits = Math.clamp(weight, 1, TASKS_AT_ONCE);
    room.acquire(permits);
    try {
      return work.run();
    } finally {
      room.release(permits);
    }
  }
}
