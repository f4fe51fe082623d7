package nearjoin.server.node;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Timing;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.office.RecordsAtCutoff;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks that fill up or hold files that cannot be read, and the room that retention makes. */
@SideBySide
class NodeDisksTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");

  @TempDir Path folder;

  @Test
  void aBaseOfAnotherReleaseFailsTheRunWithARemedyThatWorks() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      String digest = publishOnePair(cluster);
      cluster.close();
      for (String voter : VOTERS) {
        Path file = resultFile(cluster, voter, digest);
        new SealedFile(Disk.REAL, file, new FileFormat("archive", 1)).write(new byte[] {99});
        cluster.start(voter);
      }
      RunReport run = cluster.awaitEnd("a", cluster.startRun("a", Duration.ofHours(6)));
      assertThat(run.failure()).contains("run 1 cannot be read", "found 99", "results/" + digest);

      cluster.close();
      for (String voter : VOTERS) {
        Files.delete(resultFile(cluster, voter, digest));
      }
      assertStartsFromNothing(cluster.up());
    }
  }

  @Test
  void aBaseThatNoDiskCanReadCostsARunFromNothing() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      String digest = publishOnePair(cluster);
      for (String voter : VOTERS) {
        // Reading a folder fails as a bad sector does, and for root too.
        Files.deleteIfExists(resultFile(cluster, voter, digest));
        Files.createDirectories(resultFile(cluster, voter, digest));
      }
      assertStartsFromNothing(cluster);
    }
  }

  @Test
  void statusShowsARefusedWriteUntilOneIsSaved() throws Exception {
    FaultyDisk disk = new FaultyDisk(1);
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withDisk("b", disk).up()) {
      disk.limitRoom(cluster.parts("b").mirror(), 0);
      assertFails(ErrorCode.DISK_FAILED, "No space", () -> cluster.write("b", "1", 1));
      assertThat(problemOfB(cluster)).contains("mirror", "No space");

      disk.heal();
      cluster.write("b", "1", 1);
      assertThat(problemOfB(cluster)).isNull();
    }
  }

  @Test
  void statusShowsAFullDiskBeforeAnyWriteFails() throws Exception {
    AtomicLong free = new AtomicLong(4096);
    Disk disk =
        new Disk() {
          @Override
          public long freeBytes(Path anyFolder) {
            return free.get();
          }
        };
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withDisk("b", disk).up()) {
      assertThat(problemOfB(cluster)).contains("store is full");
      free.set(1 << 30);
      assertThat(problemOfB(cluster)).isNull();
    }
  }

  @Test
  void aLeaderWithoutRoomForTheResultHandsOverTheLead() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3)) {
      Map<String, FaultyDisk> disks =
          VOTERS.stream().collect(toMap(it -> it, _ -> new FaultyDisk(1)));
      disks.forEach(cluster::withDisk);
      // No election may come by chance.
      cluster.withTiming(Timing.of(Duration.ofSeconds(2), Duration.ofSeconds(30))).up();
      cluster.write("a", "1", 1);
      cluster.write("b", "1", 1);
      String full = cluster.leader();
      requireNonNull(disks.get(full)).limitRoom(cluster.parts(full).data().resolve("results"), 0);

      assertThat(cluster.completeRun("a").facts().pairs()).isOne();
      assertThat(cluster.leader()).isNotEqualTo(full);
    }
  }

  @Test
  void aDeadVersionStaysWhileAKeptRunNamesItAndThenGoes() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      Control control = cluster.control("a");
      control.changeSettings(
          _ -> new Settings(Settings.DEFAULT.match(), Settings.DEFAULT.nightly(), 2, 60));
      RecordStore store = cluster.node("b").store();
      publishOnePair(cluster);
      List<Position> cutoffs = new ArrayList<>(List.of(store.position()));
      for (int version = 2; version <= 3; version++) {
        cluster.write("b", "1", version);
        cutoffs.add(cluster.completeRun("a").cutoffs().get("b"));
        assertThat(sequenceInRun(control, cutoffs.getFirst())).isEqualTo(1);
      }

      cluster.write("b", "1", 4);
      cluster.completeRun("a");
      await("the first version is dropped", () -> store.version(1).isEmpty());
      assertFails(
          ErrorCode.NOT_FOUND, "no longer keeps", () -> sequenceInRun(control, cutoffs.getFirst()));
      assertThat(sequenceInRun(control, cutoffs.getLast())).isEqualTo(3);

      cluster.write("b", "1", 1);
      RunReport.Published night = cluster.completeRun("a").facts();
      assertThat(night.pairs()).isEqualTo(1);
    }
  }

  private static String publishOnePair(TestCluster cluster) throws Exception {
    cluster.write("a", "1", 1);
    cluster.write("b", "1", 1);
    return cluster.completeRun("a").facts().digest();
  }

  private static void assertStartsFromNothing(TestCluster cluster) throws Exception {
    cluster.write("c", "1", 1);
    RunReport.Published facts = cluster.completeRun("a").facts();
    assertThat(facts.notes().get("mode")).startsWith("from nothing");
    assertThat(facts.pairs()).isEqualTo(3);
  }

  private static Path resultFile(TestCluster cluster, String voter, String digest) {
    return cluster.parts(voter).resultsFolder().resolve(digest);
  }

  private static String problemOfB(TestCluster cluster) throws InterruptedException {
    return cluster.control("a").status().nodes().getLast().problem();
  }

  private static long sequenceInRun(Control control, Position cutoff) throws InterruptedException {
    return control
        .fetchRecords("b", new RecordsAtCutoff(List.of("1"), cutoff, null))
        .getFirst()
        .sequence();
  }
}
