package nearjoin.join;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import nearjoin.codec.ByteReader;
import nearjoin.order.Layout;
import nearjoin.order.TokenOrder;
import nearjoin.owner.CountTask;
import nearjoin.owner.ShardJoin;
import nearjoin.owner.ShardTask;
import nearjoin.protocol.JoinParts;
import nearjoin.protocol.OfficePlan;
import nearjoin.protocol.Offices;
import nearjoin.store.Position;
import nearjoin.verify.JudgeTask;
import nearjoin.verify.Rulings;

/** Does a node's tasks, as many at once as its heap can hold. */
final class Worker {
  private static final long HEAP_PER_TASK = 384 << 20;
  private static final int TASKS_AT_ONCE =
      Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_PER_TASK, 1, 16);

  private interface Work<T> {
    T run() throws IOException, InterruptedException;
  }

  private final JoinParts node;
  private final Semaphore room = new Semaphore(TASKS_AT_ONCE);

  Worker(JoinParts node) {
    this.node = node;
  }

  /** Returns the output for the leader. A shard's candidates are not in it, but given to keep. */
  byte[] run(String leader, TaskRequest request, Offices offices, Consumer<ShardJoin.Outcome> keep)
      throws IOException, InterruptedException {
    ByteReader in = new ByteReader(request.instruction());
    return switch (request.id().kind()) {
      case COUNT -> withRoom(1, () -> CountTask.read(in).run(offices, node.cores()));
      case JUDGE ->
          withRoom(1, () -> Rulings.encode(JudgeTask.read(in).run(offices, node.cores())));
      case SHARD -> {
        ShardJoin.Outcome shard = join(ShardTask.read(in), leader, request.id().attempt(), offices);
        keep.accept(shard);
        yield shard.report().encode();
      }
    };
  }

  private ShardJoin.Outcome join(ShardTask task, String leader, int attempt, Offices offices)
      throws IOException, InterruptedException {
    TokenOrder order = node.orders().get(task.orderDigest(), leader, leader);
    List<Position> cutoffs = task.offices().stream().map(OfficePlan::cutoff).toList();
    return withRoom(
        Layout.weight(cutoffs, order.settings().threshold(), order.shards()),
        () -> new ShardJoin(node, task, order).run(offices, attempt));
  }

  /** A large shard counts as several tasks, so that those under way fit the heap together. */
  private <T> T withRoom(long weight, Work<T> work) throws IOException, InterruptedException {
    int permits = Math.clamp(weight, 1, TASKS_AT_ONCE);
    room.acquire(permits);
    try {
      return work.run();
    } finally {
      room.release(permits);
    }
  }
}
