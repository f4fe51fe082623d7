package nearjoin.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.issues.ExpectedToFail;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.node.context.NodeContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinDuringAbsenceTest {
  @Test
  @ExpectedToFail(bug = 2365)
  void aNightThatWaitsForAnOfficeOutlastsAJoinAndNeedsNobodyAgain(@TempDir Path folder)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).withHubs(1, 0).up()) {
      Nights nights = joinBetweenTwoNights(cluster);

      RunReport older = cluster.awaitEnd("a", nights.waiting());
      assertThat(older.failure()).isNull();
      assertThat(older.facts().pairs()).isEqualTo(3);
      cluster.start("b");
      assertThat(cluster.awaitEnd("a", nights.next()).facts().pairs()).isEqualTo(6);
    }
  }

  @Test
  void theNightAfterSuchAJoinHasTheNewcomersPairs(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).withHubs(1, 0).up()) {
      Nights nights = joinBetweenTwoNights(cluster);
      cluster.start("b");

      assertThat(cluster.awaitEnd("a", nights.next()).facts().pairs()).isEqualTo(6);
    }
  }

  @Test
  void aJoinWhileAllOlderOfficesAreAwayNeedsTrustAndLosesNoPair(@TempDir Path folder)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).withHubs(1, 0).up()) {
      ScheduledCluster.schedule(cluster, 7);
      for (String office : List.of("a", "b", "c")) {
        cluster.write(office, "deed", 1);
      }
      cluster.completeRun("a");
      cluster.stop("c");
      nightUpToItsInterim(cluster);
      cluster.stop("b");
      Member newcomer = new Member("ab", "localhost:1", "", false, false);

      assertFails(
          ErrorCode.NOT_READY,
          "witnesses are silent",
          () -> cluster.control("a").putMember(newcomer));
      cluster.doWithoutLogWitnesses("a");
      cluster.control("a").putMember(newcomer);
      cluster.start("ab");
      // Nothing is lost, but no older office is up to hear of it. The list overrides that.
      await(
          "ab says why it takes no writes",
          () -> cluster.node("ab").problem().orElse("").contains("has heard of its joining"));
      assertThat(cluster.asksForOffices("a")).isFalse();
      cluster.confirmOffices("a");
      new Operator(cluster, folder).save("ab", 1);
      long next = nightUpToItsInterim(cluster);
      cluster.start("b");
      cluster.start("c");

      assertThat(cluster.awaitEnd("a", next).facts().pairs()).isEqualTo(6);
    }
  }

  private record Nights(long waiting, long next) {}

  private static Nights joinBetweenTwoNights(TestCluster cluster) throws Exception {
    ScheduledCluster.schedule(cluster, 7);
    for (String office : List.of("a", "b", "c")) {
      cluster.write(office, "deed", 1);
    }
    cluster.completeRun("a");
    cluster.stop("c");
    long waiting = nightUpToItsInterim(cluster);
    cluster.control("a").putMember(new Member("ab", "localhost:1", "", false, false));
    cluster.stop("b");
    cluster.start("ab");
    assertThat(cluster.asksForOffices("a")).isFalse();
    TestCluster.persistently(
        () -> {
          cluster.write("ab", "deed", 1);
          return true;
        });
    long next = nightUpToItsInterim(cluster);
    cluster.start("c");
    return new Nights(waiting, next);
  }

  @Test
  void aNightNeverTakesAnOfficeThatJoinsAgainForEmpty(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).withHubs(1, 0).up()) {
      ScheduledCluster.schedule(cluster, 7);
      for (String office : List.of("a", "b", "c", "d")) {
        cluster.write(office, "deed", 1);
      }
      cluster.completeRun("a");
      Member returning = cluster.node("a").peering().roster().get().member("d");
      cluster.stop("c");
      cluster.stop("d");
      long waiting = nightUpToItsInterim(cluster);
      TestCluster.persistently(() -> cluster.control("a").retire("d"));
      cluster.control("a").putMember(returning);
      cluster.start("d");
      cluster.stop("b");

      long next = nightUpToItsInterim(cluster);
      cluster.start("c");

      assertThat(cluster.awaitEnd("a", waiting).failure()).contains("d has joined again");
      cluster.start("b");
      assertThat(cluster.awaitEnd("a", next).facts().pairs()).isEqualTo(6);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItCompleteWithoutThatOffice(boolean retiredBeforeTheNight, @TempDir Path folder)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).withHubs(1, 0).up()) {
      ScheduledCluster.schedule(cluster, 7);
      for (String office : List.of("a", "b", "c", "d")) {
        cluster.write(office, "deed", 1);
      }
      cluster.completeRun("a");
      Member returning = cluster.node("a").peering().roster().get().member("d");
      cluster.stop("c");
      cluster.stop("d");
      if (retiredBeforeTheNight) {
        TestCluster.persistently(() -> cluster.control("a").retire("d"));
      }
      long waiting = nightUpToItsInterim(cluster);
      TestCluster.persistently(() -> cluster.control("a").retire("d"));
      cluster.control("a").putMember(returning);
      cluster.up();

      assertThat(cluster.awaitEnd("a", waiting).failure()).contains("d has joined again");
      assertThat(cluster.completeRun("a").facts().pairs()).isEqualTo(6);
    }
  }

  /** A run log that was restored or has gone back may know nothing of an office with records. */
  @Test
  void norOneWithRecordsOfWhichTheLogKnowsNothing(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).withHubs(1, 0).up()) {
      ScheduledCluster.schedule(cluster, 7);
      for (String office : List.of("a", "b", "c")) {
        cluster.write(office, "deed", 1);
      }
      fillOutsideTheCluster(cluster, "ab");
      cluster.completeRun("a");
      cluster.stop("c");
      long waiting = nightUpToItsInterim(cluster);
      cluster.control("a").putMember(new Member("ab", "localhost:1", "", false, false));
      cluster.start("ab");
      cluster.stop("b");

      long next = nightUpToItsInterim(cluster);
      cluster.start("c");

      assertThat(cluster.awaitEnd("a", waiting).failure()).contains("has taken its place");
      cluster.start("b");
      assertThat(cluster.awaitEnd("a", next).facts().pairs()).isEqualTo(6);
    }
  }

  private static void fillOutsideTheCluster(TestCluster cluster, String office) throws Exception {
    cluster.start(office);
    NodeContext parts = cluster.parts(office);
    cluster.stop(office);
    byte[] deed = "{\"id\":\"deed\",\"text\":\"lot1 road1 town1\"}".getBytes(UTF_8);
    List<Path> copies = List.of(parts.storeFolder(), parts.mirror());
    try (RecordStore store = RecordStore.open(Disk.REAL, parts.stamp(), copies)) {
      store.write(List.of(Change.put(ValidRecord.parse(deed))));
    }
  }

  private static long nightUpToItsInterim(TestCluster cluster) throws Exception {
    long run = ScheduledCluster.beginNight(cluster);
    RunLog log = cluster.node("a").runLog().orElseThrow();
    await(
        "its interim result",
        () ->
            log.read(it -> it.runs().interim()).filter(it -> it.facts().run() == run).isPresent());
    return run;
  }
}
