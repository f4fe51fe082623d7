package nearjoin.join.postings;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.Backoff;
import nearjoin.join.RunControl;
import nearjoin.join.postings.messages.Generation;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.messages.JoinRoutes;

/**
 * Sees tasks through. When an owner fails or stays silent, its task goes to another under a higher
 * attempt number, which is logged first. Only the whole output of one attempt is ever used.
 */
final class Dispatcher {
  /**
   * A task that exhausts its owner's memory would stop every owner in turn, and each is an office.
   */
  private static final int MOST_OWNERS_LOST = 4;

  record Output(String owner, byte[] bytes) {}

  private record Assignment(String owner, int attempt) {}

  private final JoinContext node;
  private final RunControl control;
  private final Generation generation;
  private final List<String> owners;
  private final ProgressReporter progress;
  private final Set<String> lostState = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> burden = new ConcurrentHashMap<>();

  Dispatcher(
      JoinContext node,
      RunControl control,
      Generation generation,
      List<String> owners,
      ProgressReporter progress) {
    this.node = node;
    this.control = control;
    this.generation = generation;
    this.owners = owners;
    this.progress = progress;
  }

  /** Runs one task on each of the preferred owners. */
  List<Output> runAll(TaskKind kind, List<String> preferred, IntFunction<byte[]> instruction)
      throws InterruptedException {
    burden.clear();
    preferred.forEach(owner -> burden.merge(owner, 1, Integer::sum));
    return Parallel.map(
        preferred.size(),
        index -> run(kind, index, preferred.get(index), instruction.apply(index)));
  }

  /** The offices that owners found to lack the base run's index. */
  Set<String> lostState() {
    return Set.copyOf(lostState);
  }

  private Output run(TaskKind kind, int index, String preferred, byte[] instruction)
      throws InterruptedException {
    String key = "task-" + generation.number() + "-" + kind + "-" + index;
    Assignment assignment =
        control
            .decision(key)
            .map(ByteReader::new)
            .map(in -> new Assignment(in.text(), in.smallNumber()))
            .orElse(new Assignment(preferred, 0));
    long digest = Hashes.digest(instruction);
    List<String> lostOwners = new ArrayList<>();
    for (Backoff backoff = node.tuning().retries().start(); ; ) {
      TaskRequest.Id id = new TaskRequest.Id(generation, kind, index, assignment.attempt(), digest);
      try {
        Output output =
            new Output(assignment.owner(), follow(assignment.owner(), id, instruction, lostOwners));
        progress.finished(index);
        return output;
      } catch (NearjoinException e) {
        if (lostOwners.size() >= MOST_OWNERS_LOST) {
          throw new NearjoinException(
              ErrorCode.OVER_LIMIT,
              "%s stopped in turn while they worked on one task. It may need more memory than they have."
                  .formatted(String.join(", ", lostOwners)),
              e);
        }
        progress.stuck(index, assignment.owner(), String.valueOf(e.getMessage()));
        backoff.after(e);
        assignment = new Assignment(replacement(assignment.owner()), assignment.attempt() + 1);
        control.decide(
            key, new ByteWriter().text(assignment.owner()).number(assignment.attempt()).toBytes());
      }
    }
  }

  /**
   * Notes the owner in {@code lostOwners} each time that it stops while it works on the task. A
   * task may wait for an absent office for hours, and a stop meanwhile says nothing about its
   * memory.
   */
  private byte[] follow(
      String owner, TaskRequest.Id id, byte[] instruction, List<String> lostOwners)
      throws InterruptedException {
    ByteWriter output = new ByteWriter();
    byte[] poll = new byte[0];
    byte[] next = instruction;
    progress.running(id.index(), owner, new TaskStatus.Running("", Map.of()));
    if (id.attempt() > 0) {
      // An owner that is away already says nothing about the task.
      call(owner, new TaskRequest(id, poll, 0), new ArrayList<>());
    }
    for (boolean works = true; ; ) {
      List<String> ifLost = works ? lostOwners : new ArrayList<>();
      TaskStatus status = call(owner, new TaskRequest(id, next, output.size()), ifLost);
      works =
          switch (status) {
            case TaskStatus.Running running -> running.awaited().isEmpty();
            case TaskStatus.Done _ -> false;
            default -> works;
          };
      next = poll;
      switch (status) {
        case TaskStatus.Running running -> progress.running(id.index(), owner, running);
        case TaskStatus.Unknown() -> {
          ifLost.add(owner);
          if (lostOwners.size() >= MOST_OWNERS_LOST) {
            throw new NearjoinException(ErrorCode.UNREACHABLE, owner + " has restarted.");
          }
          output.clear();
          next = instruction;
        }
        case TaskStatus.Failed(String reason, List<String> lost, boolean overLimit) -> {
          lostState.addAll(lost);
          ErrorCode code = overLimit ? ErrorCode.OVER_LIMIT : ErrorCode.INTERNAL;
          throw new NearjoinException(lost.isEmpty() ? code : ErrorCode.STATE_LOST, reason);
        }
        case TaskStatus.Done(int totalBytes, byte[] page) -> {
          if (output.raw(page).size() >= totalBytes) {
            return output.toBytes();
          }
        }
      }
    }
  }

  /** An owner that is back at once keeps its task, and with it last night's state. */
  private TaskStatus call(String owner, TaskRequest request, List<String> lostOwners)
      throws InterruptedException {
    long giveUpAt = System.nanoTime() + node.tuning().ownerGrace().toNanos();
    for (int failures = 0; ; failures++) {
      try {
        return TaskStatus.read(
            new ByteReader(
                node.transport()
                    .call(
                        owner, JoinRoutes.TASK, request.encode(), node.tuning().ownerPatience())));
      } catch (NearjoinException e) {
        if (System.nanoTime() - giveUpAt > 0) {
          if (e.code() == ErrorCode.UNREACHABLE) {
            lostOwners.add(owner);
          }
          throw e;
        }
        progress.stuck(request.id().index(), owner, String.valueOf(e.getMessage()));
        Thread.sleep(node.tuning().retries().pause(failures));
      }
    }
  }

  /** The owner with the fewest tasks and failures. */
  private synchronized String replacement(String failed) {
    burden.merge(failed, owners.size(), Integer::sum);
    String best = owners.getFirst();
    for (String owner : owners) {
      if (burden.getOrDefault(owner, 0) < burden.getOrDefault(best, 0)) {
        best = owner;
      }
    }
    burden.merge(best, 1, Integer::sum);
    return best;
  }
}
