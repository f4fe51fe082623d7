package nearjoin.cluster.backup;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.cluster.resultstore.PowerCuts;
import nearjoin.common.disk.Containment;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.identity.ClusterId;
import nearjoin.faults.Folders;
import nearjoin.results.Deltas;
import nearjoin.server.node.Review;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.store.HistoryDigest;
import nearjoin.verdicts.store.VerdictFilesTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class VoterRestoreTest {
  private static final ClusterId CLUSTER = new ClusterId(7);
  private static final List<String> VOTERS = List.of("a", "b", "c");

  @TempDir Path folder;

  @Test
  void aClusterGoesOnFromItsBackupAfterAllVotersAreLost() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      cluster
          .control("a")
          .putMember(new Member("e", "localhost:1", "http://localhost:1", false, true));
      cluster.start("e");
      cluster.control("a").revoke("1f");
      cluster.up().write("d", "1", 1);
      cluster.write("e", "1", 1);
      cluster.completeRun("a");
      Review.at(cluster, "a").judge("1", "saved");
      BackupArchive archive = save(cluster.control("b").backUpVoters());
      assertFails(
          ErrorCode.NOT_ALLOWED,
          "of their own",
          () -> restore(archive, cluster.control("a").restoreVoters()));

      VOTERS.forEach(cluster::stop);
      for (String voter : VOTERS) {
        cluster.wipe(voter);
        cluster.start(voter);
      }
      cluster.found(FoundingKind.RESTORE);
      TestCluster.persistently(() -> restore(archive, cluster.control("c").restoreVoters()));
      cluster.stop("c");
      cluster.wipe("c");

      assertThat(TestCluster.persistently(() -> Review.at(cluster, "a")).noteOn("1"))
          .contains("saved");
      assertThat(cluster.control("a").members()).extracting(Member::office).contains("e");
      cluster.up().write("d", "2", 2);
      TestCluster.persistently(() -> TestCluster.confirmMembers(cluster.control("a")));
      cluster.write("e", "2", 2);
      RunReport.Published night = cluster.completeRun("a").facts();
      assertThat(List.of(night.pairs(), night.newPairs())).containsExactly(2L, 1L);
      assertThat(Review.at(cluster, "c").noteOn("1")).contains("saved");
    }
  }

  @Test
  void anErasureNamesAnAbsentOfficeThatMayHaveVotedAfterTheBackup() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      BackupArchive archive = save(TestCluster.persistently(cluster.control("a")::backUpVoters));
      // Neither the backup nor the new log can tell whether d has voted since.
      cluster.stop("d");
      VOTERS.forEach(cluster::stop);
      for (String voter : VOTERS) {
        cluster.wipe(voter);
        cluster.start(voter);
      }
      cluster.found(FoundingKind.RESTORE);
      TestCluster.persistently(() -> restore(archive, cluster.control("a").restoreVoters()));

      assertThat(
              TestCluster.persistently(() -> cluster.control("a").eraser().erase("a", "1", "ada"))
                  .notReached())
          .containsKey("d");
    }
  }

  @Test
  void aRestoreThatLosesPowerAtAnyStepShowsNothingAndCanBeRepeated() throws Exception {
    LoneVoter lost = filled();
    BackupArchive archive = saveOf(lost);
    List<Set<String>> pairs = lost.keptPairs();

    int cuts =
        PowerCuts.atEachOperation(
            folder,
            List.of(),
            _ -> {},
            voter -> restore(archive, restoreInto(voter, CLUSTER)),
            voter -> {
              voter.sweep();
              assertThat(voter.keptPairs()).isIn(List.of(), pairs);
              restore(archive, restoreInto(voter, CLUSTER));
              voter.sweep();
              assertThat(voter.keptPairs()).isEqualTo(pairs);
              assertThat(VerdictFilesTest.reader(voter).all()).hasSize(310);
              assertThat(voter.log.read(LogState::roster).members())
                  .hasSize(1 + Deltas.offices().size());
              assertThat(voter.log.read(state -> state.runs().unfinished()).isEmpty()).isTrue();
            });
    assertThat(cuts).isGreaterThan(20);
  }

  @Test
  void aBackupThatIsCutShortDamagedOrAnotherClustersIsRefused() throws Exception {
    LoneVoter lost = filled();
    BackupArchive archive = saveOf(lost);
    LoneVoter empty = empty();
    assertFails(
        ErrorCode.BAD_INPUT,
        "Nothing was changed",
        () -> restore(archive, restoreInto(empty, new ClusterId(8))));

    byte[] whole = Files.readAllBytes(archive.file());
    byte[] flipped = whole.clone();
    flipped[whole.length / 2] ^= 1;
    for (byte[] bad : List.of(Arrays.copyOf(whole, whole.length - 100), flipped)) {
      assertFails(
          ErrorCode.DAMAGED, "", () -> archive.save(new ByteArrayInputStream(bad), Disk.REAL));
    }
    assertThat(archive.file()).hasBinaryContent(whole);
  }

  @Test
  void filesThatAVoterHasTakenOutlastItsRestart() throws Exception {
    LoneVoter lost = filled();
    BackupArchive archive = saveOf(lost);
    LoneVoter first = empty();
    first.sweep();
    archive.forEachFile(restoreInto(first, CLUSTER)::take);

    LoneVoter restarted = new LoneVoter(first.log, Disk.REAL, folder.resolve("empty"));
    restarted.sweep();
    restoreInto(restarted, CLUSTER).finish(archive.state(), false, List.of(), 1);

    assertThat(restarted.keptPairs()).isEqualTo(lost.keptPairs());
    assertThat(VerdictFilesTest.reader(restarted).all()).hasSize(310);
  }

  @Test
  void theStateIsNotLoggedWhileAFileOfItsResultsIsMissing() throws Exception {
    LoneVoter lost = filled();
    BackupArchive archive = saveOf(lost);
    LoneVoter empty = empty();
    VoterRestore restore = restoreInto(empty, CLUSTER);
    archive.forEachFile(
        (entry, content) -> {
          if (entry.kind() != BackupEntry.Kind.RESULT) {
            restore.take(entry, content);
          }
        });

    assertFails(
        ErrorCode.NOT_READY, "Repeat", () -> restore.finish(archive.state(), false, List.of(), 1));
    assertThat(empty.keptPairs()).isEmpty();
  }

  @Test
  void aBackupContainsAnEarlierOneOnlyIfItContinuesIt() throws Exception {
    LoneVoter lost = filled();
    Path first = Files.move(saveOf(lost).file(), folder.resolve("first.zip"));
    VerdictFilesTest.judge(lost, 320);
    assertThat(contentsOf(lost).compareWith(first, HistoryDigest::new))
        .isEqualTo(Containment.PROVEN);
    Path second = Files.move(saveOf(lost).file(), folder.resolve("second.zip"));

    LoneVoter again = empty();
    assertThat(contentsOf(again).compareWith(first, HistoryDigest::new))
        .isEqualTo(Containment.DISPROVEN);
    restore(new BackupArchive(first), restoreInto(again, CLUSTER));
    assertThat(contentsOf(again).compareWith(first, HistoryDigest::new))
        .isEqualTo(Containment.PROVEN);
    assertThat(contentsOf(again).compareWith(second, HistoryDigest::new))
        .isEqualTo(Containment.DISPROVEN);
    VerdictFilesTest.judge(again, 330);
    assertThat(contentsOf(again).compareWith(second, HistoryDigest::new))
        .isEqualTo(Containment.UNKNOWN);
  }

  @Test
  void asManyOtherVerdictsDoNotMakeUpForThoseThatARollbackLost() throws Exception {
    LoneVoter voter = filled();
    Path first = Files.move(saveOf(voter).file(), folder.resolve("first.zip"));
    Folders.replace(folder.resolve("old"), folder.resolve("lost"));
    LoneVoter rolledBack = new LoneVoter(voter.log.copy(), Disk.REAL, folder.resolve("old"));
    VerdictFilesTest.judge(voter, 315);
    Path second = Files.move(saveOf(voter).file(), folder.resolve("second.zip"));

    VerdictFilesTest.judgeEvenly(rolledBack, 40);

    assertThat(contentsOf(rolledBack).verdictEvents()).isEqualTo(contentsOf(voter).verdictEvents());
    assertThat(contentsOf(rolledBack).compareWith(first, HistoryDigest::new))
        .isEqualTo(Containment.PROVEN);
    assertThat(contentsOf(rolledBack).compareWith(second, HistoryDigest::new))
        .isEqualTo(Containment.DISPROVEN);
  }

  @Test
  void aBackupKnowsWhichResultsItLacks() throws Exception {
    LoneVoter voter = filled();
    Path whole = Files.move(saveOf(voter).file(), folder.resolve("whole.zip"));
    String first = voter.log.read(state -> state.runs().kept().getFirst().facts().digest());
    try (Stream<Path> files = Files.walk(folder.resolve("lost"))) {
      Files.delete(files.filter(it -> it.endsWith(first)).findFirst().orElseThrow());
    }

    BackupContents partial =
        contentsOf(new LoneVoter(voter.log, Disk.REAL, folder.resolve("lost")));

    assertThat(partial.lacking()).containsExactly(1L);
    assertThat(partial.runs()).containsExactly(2L);
    assertThat(partial.compareWith(whole, HistoryDigest::new)).isEqualTo(Containment.UNKNOWN);
  }

  @Test
  void aLostNightBeforeTheKeptRunsHoldsUpNoRestore() throws Exception {
    LoneVoter voter = filled();
    for (String office : voter.log.read(LogState::roster).members().keySet()) {
      voter.log.append(new Entry.NoteRelease(office, Release.THIS));
    }
    voter.logPublication(voter.begin(), voter.latest().report().facts().digest());
    RunReport hidden = voter.log.read(state -> state.runs().held().getFirst());
    List<RunReport> kept = voter.log.read(state -> state.runs().kept());
    assertThat(kept).doesNotContain(hidden);
    Files.delete(Folders.named(folder.resolve("lost"), hidden.facts().digest()).getFirst());
    BackupArchive archive = saveOf(new LoneVoter(voter.log, Disk.REAL, folder.resolve("lost")));

    LoneVoter restored = empty();
    restore(archive, restoreInto(restored, CLUSTER));

    assertThat(restored.latest().report().run()).isEqualTo(3);
  }

  @Test
  void anotherClustersBackupIsAdoptedWithThisOnesAddresses() throws Exception {
    LoneVoter lost = filled();
    BackupArchive archive = saveOf(lost);
    LoneVoter empty = empty();
    Member moved = new Member(Deltas.offices().getFirst(), "localhost:2", "", false, true);
    empty.log.submit(new Entry.PutMember(moved));
    VoterRestore restore = restoreInto(empty, new ClusterId(8));

    archive.forEachFile(restore::take);
    empty.log.loseAnswerTo(Entry.Restore.class);
    assertFails(
        ErrorCode.NOT_LEADER, "", () -> restore.finish(archive.state(), true, List.of(), 1));
    restore.finish(archive.state(), true, List.of(), 2);

    assertThat(empty.keptPairs()).isEqualTo(lost.keptPairs());
    assertThat(VerdictFilesTest.reader(empty).all()).hasSize(310);
    assertThat(empty.log.read(LogState::roster).member(moved.office())).isEqualTo(moved);
  }

  @Test
  void anAdoptionCanBeRepeatedAfterAnOfficeHasJoined() throws Exception {
    BackupArchive archive = saveOf(filled());
    LoneVoter empty = empty();
    VoterRestore restore = restoreInto(empty, new ClusterId(8));
    archive.forEachFile(restore::take);
    restore.finish(archive.state(), true, List.of(), 1);
    empty.log.submit(new Entry.PutMember(new Member("later", "localhost:2", "", false, true)));
    Roster roster = empty.log.read(LogState::roster);

    restore.finish(archive.state(), true, List.of(), 2);

    assertThat(empty.log.read(LogState::roster)).isEqualTo(roster);
  }

  @Test
  void anotherAuthoritysGenerationsRevokeNothingHere() throws Exception {
    LoneVoter lost = filled();
    lost.log.submit(new Entry.Revoke("east/generation/0"));
    lost.log.submit(new Entry.Revoke("1f"));
    BackupArchive archive = saveOf(lost);
    LoneVoter empty = empty();
    empty.log.submit(new Entry.Revoke("west/generation/0"));
    VoterRestore restore = restoreInto(empty, new ClusterId(8));

    archive.forEachFile(restore::take);
    restore.finish(archive.state(), true, List.of(), 1);
    restore.finish(archive.state(), true, List.of(), 2);

    assertThat(empty.log.read(LogState::roster).revoked())
        .containsExactlyInAnyOrder("1f", "west/generation/0");
    assertThat(empty.keptPairs()).isEqualTo(lost.keptPairs());
  }

  private LoneVoter empty() {
    return new LoneVoter(LoneVoter.founded(List.of()), Disk.REAL, folder.resolve("empty"));
  }

  private BackupContents contentsOf(LoneVoter voter) throws Exception {
    return BackupContents.of(saveOf(voter));
  }

  private BackupArchive saveOf(LoneVoter voter) throws Exception {
    return save(
        new VoterBackup(
            CLUSTER, voter.log, voter.results, voter.verdicts, voter.entities, Map.of()));
  }

  /** Two runs and one under way, and verdicts both in a file and in the log. */
  private LoneVoter filled() throws InterruptedException {
    LoneVoter voter =
        new LoneVoter(LoneVoter.founded(Deltas.offices()), Disk.REAL, folder.resolve("lost"));
    Deltas deltas = new Deltas(1);
    voter.publish(Deltas.adding(deltas.lonePairs(400), List.of(deltas.copies(5, 2))));
    voter.publish(Deltas.adding(deltas.lonePairs(5), List.of()));
    VerdictFilesTest.judge(voter, 300);
    VerdictFilesTest.flush(voter);
    VerdictFilesTest.judge(voter, 310);
    voter.begin();
    return voter;
  }

  private BackupArchive save(VoterBackup backup) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    backup.writeTo(bytes);
    BackupArchive archive = new BackupArchive(folder.resolve("backup.zip"));
    archive.save(new ByteArrayInputStream(bytes.toByteArray()), Disk.REAL);
    return archive;
  }

  private static VoterRestore restoreInto(LoneVoter voter, ClusterId cluster) {
    return new VoterRestore(
        cluster, List.of(), voter.context, voter.results, voter.verdicts, voter.entities);
  }

  private static boolean restore(BackupArchive archive, VoterRestore voter) throws Exception {
    voter.check(archive.state(), false);
    archive.forEachFile(voter::take);
    voter.finish(archive.state(), false, List.of(), System.currentTimeMillis());
    assertThat(voter.awaitCopies(Duration.ofMinutes(1))).isTrue();
    return true;
  }
}
