package nearjoin.simulation;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Function;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongAbsencesTest {
  private static final int NIGHTS_AWAY = 21;
  private static final int DEED_AT_B = 1;
  private static final int DEED_AT_C = 2;

  @TempDir Path folder;

  /** The first office's new record matches one of the second, which has left when it returns. */
  @Test
  void nightsGoOnAndTheOldestStaysOpenThroughTwoAbsencesOfThreeWeeks() throws Exception {
    try (TestCluster cluster = scheduled()) {
      cluster.write("a", "new", DEED_AT_B);
      cluster.stop("a");
      passNights(cluster, NIGHTS_AWAY);
      cluster.stop("b");
      cluster.start("a");
      long run = passNights(cluster, NIGHTS_AWAY);

      assertThat(read(cluster, RunStateMachine::latestComplete).orElseThrow().run()).isEqualTo(1);
      assertThat(read(cluster, RunStateMachine::running).getFirst().run()).isEqualTo(2);
      cluster.start("b");
      assertThat(cluster.awaitEnd("hub-0", run).published().pairs()).isEqualTo(1);
    }
  }

  @Test
  void aRunDoesNotWaitForAnOfficeThatOnlyALaterOneNeeds() throws Exception {
    try (TestCluster cluster = scheduled()) {
      cluster.write("a", "new", DEED_AT_C);
      cluster.stop("a");
      long first = passNights(cluster, 1);
      awaitInterim(cluster, first, List.of("a"));
      cluster.stop("b");
      cluster.write("c", "new", DEED_AT_B);
      long second = passNights(cluster, 1);
      awaitInterim(cluster, second, List.of("a", "b"));

      cluster.start("a");
      assertThat(cluster.awaitEnd("hub-0", first).published().pairs()).isEqualTo(1);
      cluster.start("b");
      assertThat(cluster.awaitEnd("hub-0", second).published().pairs()).isEqualTo(2);
    }
  }

  private TestCluster scheduled() throws Exception {
    TestCluster cluster = new TestCluster(folder, 3, 1).withHubs(1, 1).up();
    cluster.write("b", "old", DEED_AT_B);
    cluster.write("c", "old", DEED_AT_C);
    cluster.completeRun("a");
    LocalTime time = LocalTime.now(ZoneOffset.UTC).plusHours(12).truncatedTo(ChronoUnit.MINUTES);
    Schedule nightly = new Schedule(time.toString(), "UTC");
    persistently(
        () ->
            cluster
                .control("hub-0")
                .changeSettings(it -> new Settings(it.match(), nightly, 7, 60)));
    return cluster;
  }

  /** Returns the last one's run. */
  private static long passNights(TestCluster cluster, int nights) throws Exception {
    long run = read(cluster, it -> it.newest(1)).getFirst().run();
    for (int night = 0; night < nights; night++) {
      cluster.shiftClock(Duration.ofDays(1));
      long begun = ++run;
      await(
          "the night begins",
          () ->
              read(cluster, it -> it.find(begun))
                  .filter(it -> it.cutoffs().containsKey("c"))
                  .isPresent());
    }
    return run;
  }

  private static void awaitInterim(TestCluster cluster, long run, List<String> lacking)
      throws Exception {
    await(
        "an interim result",
        () ->
            read(cluster, RunStateMachine::interim)
                .filter(
                    it -> it.facts().run() == run && it.facts().lackingOffices().equals(lacking))
                .isPresent());
  }

  private static <T> T read(TestCluster cluster, Function<RunStateMachine, T> reader) {
    return cluster.node("hub-0").runLog().orElseThrow().read(state -> reader.apply(state.runs()));
  }
}
