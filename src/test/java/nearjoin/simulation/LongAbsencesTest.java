package nearjoin.simulation;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongAbsencesTest {
  private static final int NIGHTS_AWAY = 21;

  @TempDir Path folder;

  /** The first office's new record matches one of the second, which has left when it returns. */
  @Test
  void nightsGoOnAndTheOldestStaysOpenThroughTwoAbsencesOfThreeWeeks() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).withHubs(1, 1).up()) {
      cluster.write("b", "old", 1);
      cluster.completeRun("a");
      LocalTime time = LocalTime.now(ZoneOffset.UTC).plusHours(12).truncatedTo(ChronoUnit.MINUTES);
      Schedule nightly = new Schedule(time.toString(), "UTC");
      persistently(
          () ->
              cluster
                  .control("hub-0")
                  .changeSettings(it -> new Settings(it.match(), nightly, 7, 60)));
      cluster.write("a", "new", 1);

      long run = 1;
      cluster.stop("a");
      for (int night = 0; night < 2 * NIGHTS_AWAY; night++) {
        if (night == NIGHTS_AWAY) {
          cluster.stop("b");
          cluster.start("a");
        }
        cluster.shiftClock(Duration.ofDays(1));
        long begun = ++run;
        await(
            "the night begins",
            () ->
                read(cluster, it -> it.find(begun).filter(one -> one.cutoffs().size() == 3))
                    .isPresent());
      }
      assertThat(read(cluster, RunStateMachine::latestComplete).orElseThrow().run()).isEqualTo(1);
      assertThat(read(cluster, RunStateMachine::running).getFirst().run()).isEqualTo(2);

      cluster.start("b");
      assertThat(cluster.awaitEnd("hub-0", run).published().pairs()).isEqualTo(1);
    }
  }

  private static <T> T read(TestCluster cluster, Function<RunStateMachine, T> reader) {
    return cluster.node("hub-0").runLog().orElseThrow().read(state -> reader.apply(state.runs()));
  }
}
