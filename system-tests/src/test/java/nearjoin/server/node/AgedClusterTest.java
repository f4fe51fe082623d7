package nearjoin.server.node;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import nearjoin.cluster.backup.BackupArchive;
import nearjoin.cluster.log.Member;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.ClusterId;
import nearjoin.server.node.context.NodeContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Ages a cluster by changes in a seeded order, and then carries out the runbook's procedures in
 * another. Under odd seeds, each procedure that can break off first does. Takes {@code
 * -Daged.seeds} and {@code -Dfirst.seed}.
 */
@SideBySide
class AgedClusterTest {
  @TempDir Path folder;
  private final List<String> taken = new ArrayList<>();
  private AgedCluster aged;
  private TestCluster cluster;
  private Operator operator;
  private boolean breaksOff;

  private interface Step {
    void take() throws Exception;
  }

  static LongStream seeds() {
    long first = Long.getLong("first.seed", 1);
    return LongStream.range(first, first + Integer.getInteger("aged.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachProcedureEndsWithAllThatWasSaved(long seed) {
    breaksOff = seed % 2 == 1;
    try (AgedCluster started = new AgedCluster(folder, seed)) {
      aged = started;
      cluster = aged.cluster;
      operator = aged.operator;
      aged.found();
      inAnyOrder(
          Map.of(
              "replace a voter", aged::replaceVoter,
              "replace another", aged::replaceVoter,
              "enrol", aged::enrol,
              "move", aged::move,
              "move again", aged::move,
              "retire", aged::retire,
              "accept a loss", aged::loseRecords,
              "erase", aged::erase));
      inAnyOrder(
          Map.of(
              "a disk is replaced", this::replaceDisk,
              "records are restored", this::restoreRecords,
              "an old backup is restored", this::restoreOldRecords,
              "a voter is trusted", this::trustVoter,
              "a voter's machine is lost", this::replaceLostVoter,
              "all voters are lost", this::restoreAllVoters,
              "most voters have new addresses", this::moveMostVoters,
              "the authority is lost", this::changeAuthority,
              "erase again", aged::erase));
    } catch (Exception | AssertionError e) {
      throw new AssertionError("Seed " + seed + " failed at the last of " + taken, e);
    }
  }

  private void inAnyOrder(Map<String, Step> steps) throws Exception {
    List<String> order = new ArrayList<>(new TreeMap<>(steps).keySet());
    Collections.shuffle(order, aged.random);
    for (String step : order) {
      taken.add(step);
      steps.get(step).take();
      aged.check();
    }
  }

  private void replaceDisk() throws Exception {
    String office = aged.any(aged.offices());
    NodeContext parts = cluster.parts(office);
    cluster.stop(office);
    Folders.delete(aged.random.nextBoolean() ? parts.data() : parts.mirror());
    if (breaksOff) {
      cluster.start(office);
      cluster.stop(office);
    }
    cluster.start(office);
  }

  private void restoreRecords() throws Exception {
    String office = aged.any(aged.offices());
    operator.backUpRecords(office);
    restoreOnNewDisks(office);
  }

  private void restoreOldRecords() throws Exception {
    String office = aged.any(aged.plain);
    operator.backUpRecords(office);
    Map<String, Integer> saved = aged.recordsOf(office);
    aged.write(office, "after the backup", 0);

    restoreOnNewDisks(office);

    await("it is behind", () -> cluster.node(office).problem().orElse("").contains("accept"));
    aged.acceptLoss(office, saved);
  }

  private void restoreOnNewDisks(String office) throws Exception {
    cluster.stop(office);
    cluster.wipe(office);
    restoreStopped(office, cluster.parts(office).cluster());
    cluster.start(office);
  }

  private void restoreStopped(String office, ClusterId into) {
    if (breaksOff) {
      FaultyDisk disk = new FaultyDisk(aged.random.nextLong());
      disk.crashAfter(aged.random.nextInt(20));
      try {
        operator.restoreRecords(office, into, disk);
      } catch (NearjoinException e) {
        assertThat(disk.hasCrashed()).as(e.toString()).isTrue();
      }
      disk.crash();
    }
    operator.restoreRecords(office, into, Disk.REAL);
  }

  /** The absent voter comes back later, on an empty data disk. */
  private void trustVoter() throws Exception {
    String absent = aged.any(aged.voters);
    List<String> others = aged.voters.stream().filter(it -> !it.equals(absent)).toList();
    for (String voter : others) {
      // Then each holds all that the absent one does.
      operator.members(voter);
    }
    aged.voters.forEach(cluster::stop);
    others.forEach(cluster::start);
    for (String voter : others) {
      await(voter + " waits", () -> cluster.node(voter).problem().orElse("").contains("trust"));
    }
    for (String voter : others) {
      cluster.control(voter).trustThisVoter();
    }
    operator.awaitReady(others);
    Folders.delete(cluster.parts(absent).data());
    cluster.start(absent);
  }

  private void replaceLostVoter() throws Exception {
    String lost = aged.any(aged.voters);
    String via = aged.any(aged.voters.stream().filter(it -> !it.equals(lost)).toList());
    cluster.stop(lost);
    if (breaksOff) {
      String first = aged.any(aged.plain);
      aged.stalled.add(first);
      await(first + " has a seat that it cannot take", () -> stalls(via, lost, first));
      operator.replace(via, first, lost);
      aged.stalled.clear();
    }
    aged.handOn(lost, aged.any(aged.plain));
    aged.retireStopped(lost);
  }

  private boolean stalls(String via, String leaving, String joining) throws Exception {
    assertFails(ErrorCode.NOT_READY, "", () -> cluster.control(via).replaceVoter(leaving, joining));
    return operator.voters(via).contains(joining);
  }

  /** A loss that is accepted after the backup comes back from its office. */
  private void restoreAllVoters() throws Exception {
    operator.backUp(aged.any(aged.voters));
    aged.loseRecords();
    operator.emptyDataDisks(aged.voters);
    restoreVoters(false);
  }

  private void restoreVoters(boolean adopt) throws Exception {
    if (breaksOff) {
      String taker = aged.any(aged.voters);
      new BackupArchive(operator.backupFile())
          .forEachFile(persistently(() -> cluster.control(taker).restoreVoters())::take);
      cluster.stop(taker);
      cluster.start(taker);
    }
    operator.restore(aged.any(aged.voters), adopt);
  }

  private void moveMostVoters() throws Exception {
    aged.voters.forEach(cluster::stop);
    List<String> moved = aged.voters.subList(1, aged.voters.size());
    moved.forEach(aged::giveNewAddress);
    for (String voter : aged.voters) {
      Map<String, Member> file = new TreeMap<>();
      cluster.parts(voter).founders().forEach(member -> file.put(member.office(), member));
      for (String office : moved) {
        boolean marked = file.containsKey(office) && file.get(office).voter();
        Member now = aged.member(office);
        file.put(office, new Member(office, now.address(), now.api(), marked, true));
      }
      cluster.giveFoundingFile(voter, file.values());
      cluster.start(voter);
    }
    if (breaksOff) {
      cluster.stop(moved.getFirst());
      cluster.start(moved.getFirst());
    }
    List<String> addresses = moved.stream().map(it -> aged.member(it).address()).toList();
    await(
        "the new addresses are logged",
        () ->
            operator.members(moved.getFirst()).stream()
                .map(Member::address)
                .toList()
                .containsAll(addresses));
  }

  /** The new cluster is on other machines. */
  private void changeAuthority() throws Exception {
    ClusterId other = new ClusterId(2);
    operator.backUp(aged.any(aged.voters));
    for (String office : aged.offices()) {
      operator.backUpRecords(office);
    }
    cluster.close();
    cluster.changeAuthority(other);
    aged.offices().forEach(aged::giveNewAddress);
    for (String office : aged.offices()) {
      cluster.wipe(office);
      cluster.giveFoundingFile(office, aged.offices().stream().map(aged::member).toList());
      restoreStopped(office, other);
      cluster.start(office);
    }
    restoreVoters(true);
  }
}
