package nearjoin.join.postings;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.messages.Candidates;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.RetryingOfficeClient;
import nearjoin.join.postings.owner.ShardJoin;
import nearjoin.join.postings.verify.Share;
import org.jspecify.annotations.Nullable;

/**
 * Takes the tasks that a leader gives this node, and keeps their output for any later leader, and a
 * shard's candidates for the judges.
 */
final class TaskServer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(TaskServer.class.getName());
  private static final int PAGE_BYTES = 4 << 20;

  private final class Task {
    final RetryingOfficeClient offices = new RetryingOfficeClient(node.transport(), node.tuning());
    final Future<byte[]> output;
    volatile long polledAtNanos = System.nanoTime();

    /** Lives just as long as the output, so whoever finds it gone can have the task run again. */
    volatile ShardJoin.@Nullable Outcome shard;

    Task(String leader, TaskRequest request) {
      output =
          threads.submit(
              () ->
                  node.gate()
                      .run(() -> worker.run(leader, request, offices, outcome -> shard = outcome)));
    }
  }

  private final JoinContext node;
  private final Worker worker;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<TaskRequest.Id, Task> tasks = new ConcurrentHashMap<>();

  TaskServer(JoinContext node) {
    this.node = node;
    this.worker = new Worker(node);
    node.transport().serve(JoinRoutes.TASK, this::answer);
    node.transport().serve(JoinRoutes.CANDIDATES, (_, request) -> candidates(request));
    threads.execute(this::dropAbandonedTasks);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  /** A leader that still wants one has it run again. */
  void dropAll() {
    tasks.keySet().forEach(this::drop);
  }

  private byte[] answer(String leader, byte[] bytes) throws IOException, InterruptedException {
    TaskRequest request = TaskRequest.read(new ByteReader(bytes));
    node.workspace().enter(request.id().generation());
    if (request.instruction().length > 0) {
      tasks.keySet().stream().filter(id -> replaces(request.id(), id)).forEach(this::drop);
      tasks.computeIfAbsent(request.id(), _ -> new Task(leader, request));
    }
    Task task = tasks.get(request.id());
    return (task == null ? new TaskStatus.Unknown() : await(task, request)).encode();
  }

  private TaskStatus await(Task task, TaskRequest request) throws InterruptedException {
    task.polledAtNanos = System.nanoTime();
    try {
      byte[] output = task.output.get(node.tuning().pollHold().toNanos(), TimeUnit.NANOSECONDS);
      int from = Math.min(request.offset(), output.length);
      int to = from + Math.min(PAGE_BYTES, output.length - from);
      return new TaskStatus.Done(output.length, Arrays.copyOfRange(output, from, to));
    } catch (TimeoutException _) {
      return new TaskStatus.Running(task.offices.phase(), task.offices.awaited());
    } catch (CancellationException _) {
      return new TaskStatus.Unknown();
    } catch (ExecutionException e) {
      NearjoinException failure = Parallel.explain(e);
      if (failure.code() != ErrorCode.STATE_LOST && failure.code() != ErrorCode.SUPERSEDED) {
        LOG.log(Level.WARNING, "Task " + request.id() + " failed.", failure);
      }
      return new TaskStatus.Failed(
          String.valueOf(failure.getMessage()),
          List.copyOf(task.offices.lostState()),
          failure.code() == ErrorCode.OVER_LIMIT);
    }
  }

  private byte[] candidates(byte[] request) throws InterruptedException {
    Share share = Share.read(new ByteReader(request));
    Optional<Candidates> found =
        tasks.values().stream()
            .flatMap(task -> Stream.ofNullable(task.shard))
            .filter(shard -> shard.report().state() == share.state())
            .map(ShardJoin.Outcome::candidates)
            .findAny();
    return node.cores().compute(() -> share.answer(found));
  }

  private static boolean replaces(TaskRequest.Id newer, TaskRequest.Id older) {
    boolean sameWork = newer.kind() == older.kind() && newer.index() == older.index();
    long later = newer.generation().number() - older.generation().number();
    return later > 0
        || (later == 0 && sameWork && newer.attempt() >= older.attempt() && !newer.equals(older));
  }

  /** A run that failed at its deadline would otherwise go on calling the absent office for ever. */
  private void dropAbandonedTasks() {
    Duration lease = node.tuning().taskLease();
    try {
      while (true) {
        Thread.sleep(lease.dividedBy(4));
        tasks.forEach(
            (id, task) -> {
              if (!task.output.isDone()
                  && System.nanoTime() - task.polledAtNanos > lease.toNanos()) {
                drop(id);
              }
            });
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private void drop(TaskRequest.Id id) {
    Task task = tasks.remove(id);
    if (task != null) {
      task.output.cancel(true);
    }
  }
}
