package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import nearjoin.cluster.coordinator.MedianClock;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SideBySide
class WrongClockTest {
  private static final Duration YEAR = Duration.ofDays(365);

  @TempDir Path folder;

  @Test
  void nightsGoOnAfterAClockWasAYearAhead() throws Exception {
    try (TestCluster cluster = nightly()) {
      jumpAndAwaitRun(cluster, YEAR, 1);
      RunReport corrected = jumpAndAwaitRun(cluster, YEAR.negated(), 2);
      assertThat(corrected.finishedAtMillis()).isLessThanOrEqualTo(Instant.now().toEpochMilli());

      jumpAndAwaitRun(cluster, Duration.ofDays(1), 3);
      // The very night that the wrong clock had asked for.
      jumpAndAwaitRun(cluster, YEAR.minusDays(1), 4);
    }
  }

  @Test
  void nightsGoOnAfterAClockWasAYearBehind() throws Exception {
    try (TestCluster cluster = nightly()) {
      jumpAndAwaitRun(cluster, YEAR.negated(), 1);
      jumpAndAwaitRun(cluster, YEAR, 2);
      jumpAndAwaitRun(cluster, Duration.ofDays(1), 3);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 365", "3, -7", "1, 365", "1, -7"})
  void aLeadersWrongClockStartsNoRunAndDelaysNoNight(int voters, int days) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, voters).up()) {
      ScheduledCluster.schedule(cluster, 2);
      ScheduledCluster.night(cluster);
      Set<String> asked = ConcurrentHashMap.newKeySet();
      cluster.network.intercept(
          (_, callee, route) -> {
            if (route.equals(MedianClock.TIME.route())) {
              asked.add(callee);
            }
            return MemoryNetwork.Verdict.DELIVER;
          });

      cluster.setClockError(cluster.leader(), Duration.ofDays(days));
      await("the leader has compared the clocks", () -> asked.size() >= 2);

      RunReport next = ScheduledCluster.night(cluster);
      assertThat(next.run()).isEqualTo(2);
      assertThat(next.base()).isEqualTo(1);
      assertThat(ScheduledCluster.night(cluster).base()).isEqualTo(2);
    }
  }

  @Test
  void aNightBeginsThoughTheLeadersClockHasNotReachedIt() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      bringTheNightToAllButTheLeader(cluster);

      await("the night", () -> ScheduledCluster.newestRun(cluster) == 1);
    }
  }

  @Test
  void soDoesItIfTheLeaderIsTheOnlyVoter() throws Exception {
    Timing timing = Timing.of(Duration.ofMillis(300), Duration.ofSeconds(30));
    try (TestCluster cluster = new TestCluster(folder, 3, 1).withTiming(timing).up()) {
      bringTheNightToAllButTheLeader(cluster);

      Thread.sleep(timing.lull().multipliedBy(2));

      assertThat(ScheduledCluster.newestRun(cluster)).isOne();
    }
  }

  @Test
  void ofTwoClocksTheOneThatFellBackDelaysNoNight() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      ScheduledCluster.schedule(cluster, 2);
      awaitComparisons(cluster);
      cluster.control("a").changeSettings(_ -> new Settings(MatchSettings.DEFAULT, null, 2, 60));
      cluster.setClockError("b", Duration.ofHours(-30));
      scheduleAsOfYesterday(cluster);

      await("the night", () -> ScheduledCluster.newestRun(cluster) == 1);
    }
  }

  @Test
  void norDoesOneThatWasSlowBeforeTheLeaderBegan() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.stop("a");
      cluster.setClockError("b", Duration.ofHours(-30));
      cluster.up();
      scheduleAsOfYesterday(cluster);
      awaitComparisons(cluster);

      assertThat(ScheduledCluster.newestRun(cluster)).isOne();
    }
  }

  @Test
  void statusBlamesNeitherOfTwoClocksAlone() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.setClockError("b", Duration.ofHours(-8));

      assertThat(cluster.control("a").status().nodes())
          .hasSize(2)
          .allSatisfy(
              node -> assertThat(node.warnings()).anyMatch(it -> it.contains("the only other")));
    }
  }

  private static void scheduleAsOfYesterday(TestCluster cluster) throws Exception {
    cluster.setClockError("a", Duration.ofHours(-25));
    ScheduledCluster.schedule(cluster, 2);
    cluster.setClockError("a", Duration.ZERO);
  }

  private static void awaitComparisons(TestCluster cluster) throws Exception {
    AtomicInteger asked = new AtomicInteger();
    cluster.network.intercept(
        (_, _, route) -> {
          if (route.equals(MedianClock.TIME.route())) {
            asked.incrementAndGet();
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    await("the leader has compared the clocks", () -> asked.get() >= 3);
  }

  private static void bringTheNightToAllButTheLeader(TestCluster cluster) throws Exception {
    ScheduledCluster.schedule(cluster, 2);
    String leader = cluster.leader();
    Stream.of("a", "b", "c")
        .filter(it -> !it.equals(leader))
        .forEach(it -> cluster.setClockError(it, Duration.ofHours(13)));
  }

  @Test
  void aDeadlineThatAWrongClockSetStillEndsAStuckRun() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.stop("b");
      cluster.shiftClock(YEAR);
      long run = cluster.startRun("a", Duration.ofSeconds(1));
      cluster.shiftClock(YEAR.negated());

      assertThat(cluster.awaitEnd("a", run).failure()).contains("deadline");
    }
  }

  @Test
  void aLeadersFastClockFailsNoRun() throws Exception {
    requireRunAtAFollower(Duration.ofHours(8), Duration.ZERO);
  }

  private void requireRunAtAFollower(Duration leadersError, Duration followersError)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      String leader = cluster.leader();
      String follower = leader.equals("a") ? "b" : "a";
      cluster.setClockError(leader, leadersError);
      cluster.setClockError(follower, followersError);

      long run = cluster.startRun(follower, Duration.ofHours(6));

      assertThat(cluster.awaitEnd(follower, run).failure()).isNullOrEmpty();
    }
  }

  @Test
  void aFollowersSlowClockFailsNoRun() throws Exception {
    requireRunAtAFollower(Duration.ZERO, Duration.ofHours(-8));
  }

  @Test
  void aScheduleThatIsSetThroughAFastClockMissesNoNight() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      cluster.setClockError("a", Duration.ofHours(20));
      ScheduledCluster.schedule(cluster, 2);
      cluster.setClockError("a", Duration.ZERO);

      cluster.shiftClock(Duration.ofHours(13));

      await("the night", () -> ScheduledCluster.newestRun(cluster) == 1);
    }
  }

  private TestCluster nightly() throws Exception {
    TestCluster cluster = new TestCluster(folder, 1, 1).up();
    LocalTime later = LocalTime.now(ZoneOffset.UTC).plusHours(2).withSecond(0).withNano(0);
    Schedule nightly = new Schedule(later.toString(), "UTC");
    cluster.control("a").changeSettings(_ -> new Settings(MatchSettings.DEFAULT, nightly, 7, 60));
    return cluster;
  }

  private static RunReport jumpAndAwaitRun(TestCluster cluster, Duration jump, long run)
      throws Exception {
    cluster.shiftClock(jump);
    Control control = cluster.control("a");
    await("run " + run, () -> control.latestComplete().filter(r -> r.run() == run).isPresent());
    return control.latestComplete().orElseThrow();
  }
}
