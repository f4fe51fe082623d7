package nearjoin.server.node;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;
import nearjoin.common.error.ErrorCode;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.server.node.office.RecordsAtCutoff;
import nearjoin.server.node.voter.PinnedResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class RunsTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @TempDir Path folder;

  @Test
  void aRunIsPublishedOnEveryVoterAndTheNextBuildsOnIt() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 3).up()) {
      cluster.write("a", "1", 1);
      cluster.write("d", "1", 1);
      cluster.write("e", "1", 2);
      RunReport first = cluster.completeRun("e");
      assertThat(first.facts().records()).isEqualTo(3);
      assertThat(first.facts().pairs()).isEqualTo(1);
      assertThat(first.cutoffs()).containsOnlyKeys("a", "b", "c", "d", "e");

      cluster.write("d", "1", 2);
      cluster.write("b", "1", 2);
      RunReport second = cluster.completeRun("a");
      assertThat(second.base()).isEqualTo(first.run());
      assertThat(second.facts().newPairs()).isEqualTo(3);
      assertThat(second.facts().gonePairs()).isEqualTo(1);
      for (String voter : List.of("a", "b", "c")) {
        PinnedResult pinned =
            persistently(() -> cluster.node(voter).openResult(OptionalLong.empty()));
        assertThat(pinned.report()).isEqualTo(second);
        assertThat(pinned.result().summary().pairs()).isEqualTo(3);
      }
      RecordsAtCutoff asked = new RecordsAtCutoff(List.of("1"), first.cutoffs().get("d"), null);
      assertThat(cluster.control("a").fetchRecords("d", asked).getFirst().fields())
          .asString()
          .contains("lot1");
      assertFails(
          ErrorCode.NOT_LEADER, "voter", () -> cluster.control("e").fetchRecords("d", asked));
    }
  }

  @Test
  void aRunNamesAnAbsentOfficeAndALaterRequestGetsALaterCutoff() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      cluster.write("c", "1", 1);
      cluster.stop("c");
      Control control = cluster.control("b");
      long first = control.startRun("first", MINUTE).run();
      await("only c is awaited", () -> awaited(control).equals(List.of("c")));
      await("b's cutoff is taken", () -> control.status().bytesSoFar() > 0);
      assertThat(control.status().nodes())
          .extracting(node -> node.up())
          .containsExactly(true, true, false);

      cluster.write("b", "1", 1);
      assertThat(control.startRun("first", MINUTE).run()).isEqualTo(first);
      RunReport queued = control.startRun("second", MINUTE);
      assertThat(queued.state()).isEqualTo(RunReport.State.QUEUED);
      cluster.up();
      assertThat(cluster.awaitEnd("b", first).state()).isEqualTo(RunReport.State.COMPLETE);
      assertThat(cluster.awaitEnd("b", queued.run()).facts().pairs()).isEqualTo(1);
    }
  }

  @Test
  void anOverdueRunFailsWithItsReasonAndTheLastCompleteOneStays() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      RunReport complete = cluster.completeRun("a");
      cluster.stop("b");
      long run = cluster.startRun("a", MINUTE);
      await("b is awaited", () -> awaited(cluster.control("a")).equals(List.of("b")));
      cluster.shiftClock(MINUTE);

      assertThat(cluster.awaitEnd("a", run).failure())
          .contains("deadline", "'cutoff'", "for b since");
      assertThat(cluster.control("a").latestComplete()).contains(complete);
      assertFails(
          ErrorCode.NOT_FOUND,
          "not complete",
          () -> cluster.node("a").openResult(OptionalLong.of(run)));
      assertThat(cluster.control("a").cancelRun(cluster.startRun("a", MINUTE)).failure())
          .contains("cancelled");
    }
  }

  @Test
  void oneRunCoversAnyNumberOfMissedNights() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1).up()) {
      LocalTime inAnHour = LocalTime.now(ZoneOffset.UTC).plusHours(1).withSecond(0).withNano(0);
      Schedule nightly = new Schedule(inAnHour.toString(), "UTC");
      cluster.control("a").changeSettings(_ -> new Settings(MatchSettings.DEFAULT, nightly, 7, 60));
      assertThat(cluster.completeRun("a").run()).isEqualTo(1);

      cluster.stop("a");
      cluster.shiftClock(Duration.ofDays(3));
      cluster.up();
      await(
          "the night has run",
          () -> cluster.control("a").latestComplete().orElseThrow().run() == 2);
      assertThat(cluster.completeRun("a").run()).isEqualTo(3);
    }
  }

  @Test
  void oldResultsAreDeletedButNotFromUnderAReader() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      // These settings choose no revision, so they have that of an upgraded cluster.
      MatchSettings exact =
          new MatchSettings(Threshold.parse("1"), "words", List.of()).inRevision(1);
      cluster.control("a").changeSettings(_ -> new Settings(exact, null, 2, 60));
      PinnedResult reading = null;
      for (int deed = 1; deed <= 4; deed++) {
        cluster.write("a", "id" + deed, deed);
        cluster.write("b", "id" + deed, deed);
        assertThat(cluster.completeRun("a").settings()).isEqualTo(exact);
        reading = deed == 1 ? cluster.node("a").openResult(OptionalLong.empty()) : reading;
      }
      Path results = cluster.folder("a").resolve("data/results");
      String first = reading.result().digest();
      await("the first result is swept", () -> Files.notExists(results.resolve(first)));
      try (Stream<Path> files = Files.list(results)) {
        assertThat(files.map(file -> file.getFileName().toString()))
            .contains(cluster.node("a").openResult(OptionalLong.of(3)).result().digest());
      }
      assertFails(
          ErrorCode.NOT_FOUND,
          "no longer kept",
          () -> cluster.node("a").openResult(OptionalLong.of(2)));
      assertThat(reading.result().summary().pairs()).isEqualTo(1);
    }
  }

  @Test
  void aWaitGoesOnWhenAnotherRunBegins() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      Control control = cluster.control("a");
      cluster.stop("c");
      cluster.startRun("a", Duration.ofHours(1));
      await("c is awaited", () -> awaited(control).equals(List.of("c")));
      long since = control.status().progress().awaited().getFirst().sinceMillis();
      cluster.shiftClock(Duration.ofMinutes(5));

      long second = cluster.startRun("a", Duration.ofHours(1));

      await(
          "the second run awaits c",
          () ->
              Optional.ofNullable(control.status().progress())
                  .filter(it -> it.run() == second && !it.awaited().isEmpty())
                  .isPresent());
      assertThat(control.status().progress().awaited().getFirst().sinceMillis()).isEqualTo(since);
    }
  }

  static List<String> awaited(Control control) throws InterruptedException {
    Progress progress = control.status().progress();
    return progress == null
        ? List.of()
        : progress.awaited().stream().map(Progress.Awaited::office).toList();
  }
}
