package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import nearjoin.cluster.log.Release;
import nearjoin.join.Join;
import org.jspecify.annotations.Nullable;

/** Notices that the runs wait for offices which only this leader cannot reach. For one thread. */
final class CutOffLeader {
  private static final int MOST_PROBED = 4;

  /** Most awaited offices are simply away, so the gaps grow, by default to half an hour. */
  private static final int MOST_DOUBLINGS = 5;

  private final VoterContext context;
  private final Join join;
  private @Nullable FutureTask<Set<String>> probe;
  private long sinceNanos = System.nanoTime();
  private int probes;

  CutOffLeader(VoterContext context, Join join) {
    this.context = context;
    this.join = join;
  }

  /** The voters that have just been found to reach such an office. It never waits. */
  Set<String> betterVoters(List<Progress.Awaited> awaited) {
    Future<Set<String>> last = probe;
    if (awaited.isEmpty() || context.clusterVersion() < Release.FOURTH_VERSION) {
      reset();
    } else if (last == null) {
      startIfDue(awaited);
    } else if (last.isDone()) {
      probe = null;
      return last.state() == Future.State.SUCCESS ? last.resultNow() : Set.of();
    }
    return Set.of();
  }

  void reset() {
    sinceNanos = System.nanoTime();
    probes = 0;
    probe = null;
  }

  private void startIfDue(List<Progress.Awaited> awaited) {
    Duration gap = context.timing().lull().multipliedBy(1L << Math.min(probes, MOST_DOUBLINGS));
    if (System.nanoTime() - sinceNanos < gap.toNanos()) {
      return;
    }
    sinceNanos = System.nanoTime();
    probes++;
    List<Progress.Awaited> shuffled = new ArrayList<>(awaited);
    Collections.shuffle(shuffled);
    List<String> offices =
        shuffled.stream().limit(MOST_PROBED).map(Progress.Awaited::office).toList();
    List<String> others =
        context.voters().stream().filter(it -> !it.equals(context.self())).toList();
    probe = new FutureTask<>(() -> join.reachingMore(others, offices));
    Thread.startVirtualThread(probe);
  }
}
