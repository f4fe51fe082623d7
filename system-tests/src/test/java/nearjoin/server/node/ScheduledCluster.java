package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;

import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.function.UnaryOperator;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;

/** Helps tests that go through nights. The next start is always twelve hours away. */
abstract class ScheduledCluster extends VoterCluster {
  static void schedule(TestCluster cluster, int keepRuns) throws Exception {
    LocalTime start = LocalTime.now(ZoneOffset.UTC).plusHours(12).truncatedTo(ChronoUnit.MINUTES);
    Schedule nightly = new Schedule(start.toString(), "UTC");
    change(
        cluster,
        old -> new Settings(old.match(), nightly, keepRuns, old.deadlineSeconds(), old.protocol()));
  }

  static void change(TestCluster cluster, UnaryOperator<Settings> change) throws Exception {
    persistently(() -> cluster.control("a").changeSettings(change));
  }

  /** Lets a day pass, and returns the number of its scheduled run. */
  static long beginNight(TestCluster cluster) throws Exception {
    long before = newestRun(cluster);
    cluster.shiftClock(Duration.ofDays(1));
    await("the night's run is asked for", () -> newestRun(cluster) > before);
    return before + 1;
  }

  static RunReport night(TestCluster cluster) throws Exception {
    return cluster.awaitEnd("a", beginNight(cluster));
  }

  static long newestRun(TestCluster cluster) throws Exception {
    return persistently(() -> cluster.control("a").runs(1)).stream()
        .mapToLong(RunReport::run)
        .sum();
  }
}
