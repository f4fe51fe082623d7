package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.cluster.backup.BackupArchive;
import nearjoin.cluster.backup.VoterRestore;
import nearjoin.cluster.erasure.ErasureReceipt;
import nearjoin.cluster.history.LogHistory;
import nearjoin.cluster.history.LogMark;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.witnessing.MarkCalls;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.ClusterId;
import nearjoin.common.identity.Stamp;
import nearjoin.records.store.Backup;
import nearjoin.records.store.Restore;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;

/** Carries out the runbook's procedures on a {@link TestCluster}, repeating what breaks off. */
public record Operator(TestCluster cluster, Path backupFile) {
  private static final Pattern NAMED_FOLDER = Pattern.compile("(?:Delete| and) (/\\S*[^\\s.])");

  public List<Member> members(String via) throws Exception {
    return persistently(() -> cluster.control(via).members());
  }

  public List<String> voters(String via) throws Exception {
    return members(via).stream().filter(Member::voter).map(Member::office).toList();
  }

  public void replace(String via, String leaving, String joining) throws Exception {
    persistently(
        () -> {
          cluster.control(via).replaceVoter(leaving, joining);
          return null;
        });
  }

  /** The way out for an only voter: a backup, restored into these voters. */
  public void handOverByRestore(String onlyVoter, String... voters) throws Exception {
    backUp(onlyVoter);
    handOverFromBackup(onlyVoter, voters);
  }

  public void handOverFromBackup(String onlyVoter, String... voters) throws Exception {
    restartWithoutLog(onlyVoter);
    restoreInto(onlyVoter, voters);
  }

  /** The same while so many members are away that the only voter must be trusted. */
  public void handOverOnTrust(String onlyVoter, String... voters) throws Exception {
    backUp(onlyVoter);
    restartWithoutLog(onlyVoter);
    awaitReadyOrUnfounded(List.of(onlyVoter));
    cluster.control(onlyVoter).trustThisVoter();
    restoreInto(onlyVoter, voters);
  }

  private void restartWithoutLog(String voter) throws Exception {
    cluster.stop(voter);
    Folders.delete(cluster.parts(voter).runLogFolder());
    cluster.start(voter);
  }

  /** For an only voter that has been emptied. */
  public void restoreInto(String onlyVoter, String... voters) throws Exception {
    Iterator<String> inTurn =
        Stream.iterate(onlyVoter, it -> it.equals(onlyVoter) ? voters[0] : onlyVoter).iterator();
    persistently(() -> cluster.control(inTurn.next()).found(FoundingKind.RESTORE, voters));
    restore(voters[0]);
    awaitReady(List.of(voters));
  }

  public void backUp(String via) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    persistently(() -> cluster.control(via).backUpVoters()).writeTo(bytes);
    new BackupArchive(backupFile).save(new ByteArrayInputStream(bytes.toByteArray()), Disk.REAL);
  }

  /** Their records come back from their mirrors. If they are all the voters, those begin anew. */
  public void swapDataDisks(List<String> offices) throws Exception {
    emptyDataDisks(offices);
    cluster.found(FoundingKind.ANEW);
    awaitReady(offices);
  }

  /** The same, but voters that are all empty are left waiting. */
  public void emptyDataDisks(List<String> offices) throws Exception {
    offices.forEach(cluster::stop);
    for (String office : offices) {
      Folders.delete(cluster.parts(office).data());
    }
    offices.forEach(cluster::start);
    awaitReadyOrUnfounded(offices);
  }

  /** Voters that have all lost their logs get no further by themselves. */
  public void awaitReadyOrUnfounded(List<String> offices) throws Exception {
    await(
        offices + " are ready, or wait for a founding",
        () ->
            offices.stream().allMatch(it -> cluster.node(it).isReady())
                || offices.stream().map(cluster::node).anyMatch(Founder::isAwaitedBy));
  }

  public void restore(String via) throws Exception {
    restore(via, false);
  }

  void restore(String via, boolean adopt) throws Exception {
    restoreUnconfirmed(via, adopt);
    cluster.confirmOffices(via);
  }

  public void restoreUnconfirmed(String via, boolean adopt) throws Exception {
    BackupArchive archive = new BackupArchive(backupFile);
    persistently(
        () -> {
          var _ = cluster.control(via).found(FoundingKind.RESTORE);
          VoterRestore voter = cluster.control(via).restoreVoters();
          archive.forEachFile(voter::take);
          voter.finish(archive.state(), adopt, List.of(), System.currentTimeMillis());
          return null;
        });
  }

  void backUpRecords(String office) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    cluster.node(office).backup(true).writeTo(bytes);
    Backup.save(new ByteArrayInputStream(bytes.toByteArray()), Disk.REAL, recordsFile(office));
  }

  /** For a stopped office. */
  void restoreRecords(String office, ClusterId into, Disk disk) {
    NodeContext parts = cluster.parts(office);
    Restore restore =
        new Restore(disk, new Stamp(into, office), List.of(parts.storeFolder(), parts.mirror()));
    if (!into.equals(parts.cluster())) {
      restore = restore.adopting(() -> ClusterCopies.delete(parts.data(), parts.mirror()));
    }
    restore.from(recordsFile(office), Restore.Mode.MERGE);
  }

  private Path recordsFile(String office) {
    return backupFile.resolveSibling(office + ".backup");
  }

  /** Deletes the old files that a receipt names, and repeats the erasure until it is complete. */
  void erase(String via, String office, String id) throws Exception {
    persistently(
        () -> {
          ErasureReceipt receipt = cluster.control(via).eraser().erase(office, id, "boss");
          for (String reason : receipt.notReached().values()) {
            Matcher named = NAMED_FOLDER.matcher(reason);
            while (named.find()) {
              Path old = Path.of(named.group(1));
              assertThat(old).startsWithRaw(backupFile.getParent());
              Folders.delete(old);
            }
          }
          if (!receipt.complete()) {
            throw new NearjoinException(ErrorCode.NOT_READY, "Incomplete: " + receipt.notReached());
          }
          return receipt;
        });
  }

  /** After a restore, the first run may fail. */
  public RunReport runAtMostTwice(String via) throws Exception {
    RunReport first = cluster.awaitEnd(via, cluster.startRun(via, Duration.ofMinutes(1)));
    return first.state() == RunReport.State.COMPLETE ? first : cluster.completeRun(via);
  }

  /** Empties both disks of an office that is no voter, and accepts that. */
  public void loseRecords(String via, String office) throws Exception {
    cluster.stop(office);
    cluster.wipe(office);
    cluster.start(office);
    persistently(() -> cluster.control(via).acceptLoss(office, "Flood"));
    awaitReady(List.of(office));
  }

  public void awaitReady(List<String> offices) throws Exception {
    await(
        offices + " are ready", () -> offices.stream().allMatch(it -> cluster.node(it).isReady()));
  }

  /** Trusts each of the nodes, once all of them ask for that. */
  public void trust(List<String> nodes) throws Exception {
    for (String node : nodes) {
      awaitProblem(node, "trust this voter");
    }
    for (String node : nodes) {
      cluster.control(node).trustThisVoter();
    }
  }

  public void awaitProblem(String node, String words) throws Exception {
    await(node + " says " + words, () -> cluster.node(node).problem().orElse("").contains(words));
  }

  /** Returns once the office has acknowledged the write. */
  public void save(String office, int deed) throws Exception {
    persistently(
        () -> {
          cluster.write(office, "deed" + deed, deed);
          cluster.node(office).awaitReported();
          return null;
        });
  }

  /** Copies both disks of a node during a restart. */
  public Path snapshot(String node) throws Exception {
    cluster.stop(node);
    Path copy = cluster.copy(node);
    cluster.start(node);
    awaitReady(List.of(node));
    return copy;
  }

  /** Waits until these are the run log's witnesses, and each has caught up since its start. */
  public void awaitLogWitnesses(String voter, List<String> panel) throws Exception {
    await(panel + " witness the run log", () -> logWitnesses(voter).equals(panel));
    for (String witness : panel) {
      awaitCaughtUp(voter, witness);
    }
  }

  public void awaitCaughtUp(String voter, String witness) throws Exception {
    await(witness + " has caught up", () -> shownBy(voter, witness).ranOn());
  }

  /** Waits until the member holds the run log's last mark. */
  public void awaitMarkAt(String voter, String member) throws Exception {
    LogMark mark =
        cluster.node(voter).runLog().orElseThrow().read(it -> it.history().orElseThrow().last());
    await(member + " holds the mark", () -> shownBy(voter, member).marks().contains(mark));
  }

  /** Whether a member that is up holds a mark which the voter's log lacks. */
  public boolean isLossOnShow(String voter) throws Exception {
    RunLog log = cluster.node(voter).runLog().orElseThrow();
    for (String member : log.read(LogState::roster).members().keySet()) {
      if (cluster.node(member) != null) {
        List<LogMark> marks = persistently(() -> shownBy(voter, member)).marks();
        if (log.read(it -> marks.stream().anyMatch(it.history().orElseThrow()::lacks))) {
          return true;
        }
      }
    }
    return false;
  }

  private MarkCalls.Shown shownBy(String voter, String member) throws InterruptedException {
    return MarkCalls.SHOW.ask(
        cluster.parts(voter).transport(), member, Call.Nothing.NOTHING, Duration.ofMinutes(1));
  }

  /** Empty while they are changing. */
  public List<String> logWitnesses(String voter) {
    return cluster
        .node(voter)
        .runLog()
        .flatMap(
            log ->
                log.read(
                    state ->
                        state
                            .history()
                            .filter(it -> it.held() == it.last().count())
                            .flatMap(LogHistory::panel)))
        .orElse(List.of());
  }

  /** Waits until these nodes have the log's roster, and none has former rosters or witnesses. */
  public void awaitSettled(String voter, Collection<String> nodes) throws Exception {
    await(
        nodes + " have settled",
        () ->
            nodes.stream()
                .allMatch(
                    node -> {
                      KnownRoster known = (KnownRoster) cluster.node(node).peering().roster();
                      return cluster
                              .node(voter)
                              .runLog()
                              .filter(
                                  log ->
                                      log.read(
                                          state ->
                                              state.roster().id().equals(known.get().id())
                                                  && state.panelsOf(node).former().isEmpty()))
                              .isPresent()
                          && known.former().isEmpty();
                    }));
  }
}
