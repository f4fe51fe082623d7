package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.net.transport.MemoryNetwork.Verdict.DELIVER;
import static nearjoin.net.transport.MemoryNetwork.Verdict.LOSE_REQUEST;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.Dials;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.sources.PassUnderWay;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.RosterFiles;
import nearjoin.server.node.office.CutoffMemory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runbook's procedures for lost voters, on clusters that have a past. */
@SideBySide
class LostVotersTest {
  private static final List<String> FOUNDERS = List.of("a", "b", "c");

  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void allVotersAreRestoredAfterOneWasReplacedAndRetired() throws Exception {
    found(5, 3);
    operator.replace("a", "c", "d");
    cluster.control("a").retire("c");
    cluster.stop("c");
    cluster.completeRun("a");
    operator.backUp("a");

    restartWithoutRosters(List.of("a", "b", "d"));
    operator.restore("d");

    assertThat(operator.voters("d")).containsExactly("a", "b", "d");
    cluster.stop("a");
    assertThat(
            persistently(() -> cluster.node("d").openResult(OptionalLong.empty())).report().run())
        .isEqualTo(2);
  }

  @Test
  void aFormerLoneVoterOnANewDiskFoundsNoSecondLog() throws Exception {
    found(3, 1);
    operator.handOverByRestore("a", "b");
    cluster.stop("a");
    loseDataAndRoster("a");
    cluster.isolate("a");
    cluster.start("a");
    await("a waits", () -> cluster.node("a").problem().orElse("").contains("no run log"));
    cluster.network.heal();
    operator.awaitReady(List.of("a"));
    assertThat(operator.voters("a")).containsExactly("b");
    assertThat(cluster.completeRun("a").run()).isEqualTo(2);
  }

  @Test
  void norDoesOneWhoseFoundingFileListsNobodyElse() throws Exception {
    found(1, 1);
    cluster.control("a").putMember(new Member("b", "localhost:1", "", false, true));
    cluster.start("b");
    operator.awaitReady(List.of("b"));
    operator.handOverByRestore("a", "b");
    await(
        "a knows", () -> cluster.node("a").peering().roster().get().voters().equals(List.of("b")));

    operator.swapDataDisks(List.of("a"));

    assertThat(operator.voters("a")).containsExactly("b");
  }

  @Test
  void aLoneVoterWhoseOfficesAreAllLostGoesOnOnceItIsFounded() throws Exception {
    found(2, 1);
    cluster.stop("b");
    cluster.stop("a");
    loseDataAndRoster("a");
    cluster.start("a");
    await("a waits", () -> cluster.node("a").problem().orElse("").contains("no run log"));

    cluster.found(FoundingKind.ANEW);

    assertThat(operator.voters("a")).containsExactly("a");
  }

  @Test
  void aHalfDoneReplacementOfALostVoterIsGivenUp() throws Exception {
    found(5, 3);
    cluster.stop("c");
    stall("a", "c", "d");
    assertThat(cluster.control("a").status().nodes().getFirst().warnings())
        .anyMatch(it -> it.contains("half done"));
    cluster.stop("d");

    operator.replace("a", "d", "c");
    assertThat(operator.voters("a")).containsExactly("a", "b", "c");
    operator.replace("a", "c", "e");
    assertThat(operator.voters("a")).containsExactly("a", "b", "e");
  }

  @Test
  void anOfficeWhoseSourceFailsCanBecomeAVoter() throws Exception {
    found(4, 3);
    cluster.node("d").sources().underWay("deeds", new PassUnderWay("", null, null, false, null));
    cluster.node("d").sources().markFailing("deeds");
    assertThat(cluster.node("d").sources().problem()).isPresent();

    operator.replace("a", "a", "d");

    assertThat(operator.voters("d")).containsExactly("b", "c", "d");
  }

  @Test
  void lossesThatWereAcceptedAfterTheBackupAreLoggedAgain() throws Exception {
    found(3, 1);
    operator.backUp("a");
    List<AcceptedLoss> losses = List.of();
    for (int time = 0; time < 2; time++) {
      operator.loseRecords("a", "c");
      cluster.write("c", "again", 1);
      losses = cluster.completeRun("a").facts().losses();
    }

    operator.swapDataDisks(List.of("a", "c"));
    operator.restore("a");

    assertThat(operator.runAtMostTwice("a").facts().losses()).hasSize(2).isEqualTo(losses);
    cluster.write("c", "more", 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfTheBackupKnowsOfNoWriteAtTheOffice(boolean cutoffComesFirst) throws Exception {
    cluster = new TestCluster(folder, 2, 1).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    operator.backUp("a");
    cluster.write("b", "1", 1);
    cluster.completeRun("a");
    operator.loseRecords("a", "b");
    cluster.write("b", "again", 1);
    List<AcceptedLoss> losses = cluster.completeRun("a").facts().losses();
    NodeContext parts = cluster.parts("b");
    await("b has saved it", () -> Files.exists(parts.data().resolve("accepted-losses")));
    cluster.stop("b");
    operator.swapDataDisks(List.of("a"));
    operator.restore("a");
    AtomicInteger cutoffs = new AtomicInteger(cutoffComesFirst ? 0 : 2);
    cluster.network.intercept(
        (caller, callee, route) -> {
          if (callee.equals("b") && route.equals(OfficeCalls.CUTOFF.route())) {
            cutoffs.incrementAndGet();
          }
          return caller.equals("b") && route.equals(NodeCalls.CHECK_IN.route()) && cutoffs.get() < 2
              ? MemoryNetwork.Verdict.LOSE_REQUEST
              : MemoryNetwork.Verdict.DELIVER;
        });

    cluster.start("b");

    assertThat(operator.runAtMostTwice("a").facts().losses()).hasSize(1).isEqualTo(losses);
  }

  @Test
  void onlyOneRunFailsThoughOfficesHaveSeenDifferentNumbers() throws Exception {
    restoreFromBeforeRunsThatOnlyBHasSeen();

    assertThat(operator.runAtMostTwice("a").run()).isGreaterThan(4);
  }

  @Test
  void alsoIfTheOfficeWithTheHighestNumberIsDownForIt() throws Exception {
    restoreFromBeforeRunsThatOnlyBHasSeen();
    cluster.stop("b");
    RunReport first = cluster.awaitEnd("a", cluster.startRun("a", Duration.ofMinutes(1)));
    assertThat(first.failure()).contains("has gone back");

    assertThat(cluster.up().completeRun("a").run()).isGreaterThan(4);
  }

  private void restoreFromBeforeRunsThatOnlyBHasSeen() throws Exception {
    found(3, 1);
    operator.backUp("a");
    cluster.completeRun("a");
    cluster.stop("c");
    for (int time = 0; time < 2; time++) {
      long run = cluster.startRun("a", Duration.ofMinutes(1));
      await("b has seen the run", () -> seen("b") == run);
      cluster.control("a").cancelRun(run);
    }
    cluster.start("c");
    operator.swapDataDisks(List.of("a"));
    operator.restore("a");
  }

  @Test
  void whatChangedSinceTheFoundingFileComesFromTheBackup() throws Exception {
    cluster = new TestCluster(folder, 4, 3);
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    FOUNDERS.forEach(cluster::start);
    operator.awaitReady(FOUNDERS);
    cluster.control("a").retire("d");
    cluster
        .control("a")
        .putMember(new Member("b", "localhost:1", "http://localhost:1", true, false));
    List<Member> before = operator.members("a");
    operator.backUp("a");

    restartWithoutRosters(FOUNDERS);
    operator.restore("a");

    assertThat(operator.members("a")).isEqualTo(before);
  }

  @Test
  void votersThatReturnOnNewMachinesAreFoundAtTheirNewAddresses() throws Exception {
    found(4, 3);
    moveLost(FOUNDERS, List.of("a", "b"));

    assertThat(cluster.completeRun("c").facts().pairs()).isEqualTo(1);
  }

  @Test
  void soIsALoneVoter() throws Exception {
    found(3, 1);
    moveLost(List.of("a"), List.of("a"));

    assertThat(operator.runAtMostTwice("a").facts().pairs()).isEqualTo(3);
  }

  @Test
  void anOldFoundingFileDoesNotMoveAVoterBack() throws Exception {
    found(4, 3);
    cluster.control("a").putMember(new Member("b", "localhost:2", "", true, true));

    operator.swapDataDisks(List.of("a"));
    cluster.completeRun("a");

    assertThat(cluster.parts("a").peers().address("b")).contains(new Address("localhost", 2));
  }

  /** The file has never changed, so the operator says that it holds by deleting the notes on it. */
  @Test
  void mostVotersMoveBackToTheirFirstAddresses() throws Exception {
    found(4, 3);
    moveBAndC("localhost:3");
    List<String> voters = List.of("a", "b", "c");
    voters.forEach(cluster::stop);
    for (String voter : voters) {
      Files.delete(cluster.parts(voter).data().resolve(ClusterCopies.ADDRESSES));
    }

    startMoved(voters, List.of("b", "c"), new Address("localhost", 1));
  }

  @Test
  void mostVotersMoveBackToAddressesThatTheyHaveLeft() throws Exception {
    found(4, 3);
    moveBAndC("localhost:2");
    moveBAndC("localhost:3");
    List<String> voters = List.of("a", "b", "c");
    voters.forEach(cluster::stop);
    Address back = new Address("localhost", 2);
    List.of("b", "c").forEach(voter -> cluster.editFoundingFile(voter, back));

    startMoved(voters, List.of("b", "c"), back);
  }

  private void moveBAndC(String address) throws Exception {
    for (String voter : List.of("b", "c")) {
      Member moved = new Member(voter, address, "", true, true);
      TestCluster.persistently(
          () -> {
            cluster.control("a").putMember(moved);
            return true;
          });
      await(
          "every voter has saved the move",
          () ->
              Stream.of("a", "b", "c")
                  .allMatch(
                      it ->
                          new RosterFiles(cluster.parts(it))
                              .fromDataFolder()
                              .filter(saved -> saved.member(voter).equals(moved))
                              .isPresent()));
    }
  }

  /** The last two offices share a deed, and so does a lone voter. */
  private void found(int offices, int voters) throws Exception {
    cluster = new TestCluster(folder, offices, voters).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    for (int office = 0; office < offices; office++) {
      int deed = voters == 1 || office >= offices - 2 ? 1 : 10 + office;
      cluster.write(Character.toString('a' + office), "1", deed);
    }
    cluster.completeRun("a");
  }

  /** As on a new machine, whose records were restored from a backup. */
  private void loseDataAndRoster(String office) throws Exception {
    Folders.delete(cluster.parts(office).data());
    Files.deleteIfExists(cluster.parts(office).mirror().resolve(ClusterCopies.ROSTER));
    Files.deleteIfExists(cluster.keyFolder(office).resolve(office + ".roster"));
  }

  private void restartWithoutRosters(List<String> voters) throws Exception {
    voters.forEach(cluster::stop);
    for (String voter : voters) {
      loseDataAndRoster(voter);
    }
    voters.forEach(cluster::start);
    operator.awaitReadyOrUnfounded(voters);
  }

  private void moveLost(List<String> voters, List<String> lost) throws Exception {
    Address moved = new Address("localhost", 2);
    voters.forEach(cluster::stop);
    for (String voter : lost) {
      loseDataAndRoster(voter);
      cluster.editFoundingFile(voter, moved);
    }
    startMoved(voters, lost, moved);
  }

  private void startMoved(List<String> voters, List<String> movers, Address moved)
      throws Exception {
    cluster.network.intercept(
        (caller, callee, route) ->
            movers.contains(callee)
                    && !caller.equals(callee)
                    && !Dials.reach(cluster.parts(caller).peers(), callee, moved)
                ? LOSE_REQUEST
                : DELIVER);
    boolean mostAreEmpty =
        2 * voters.stream().filter(it -> Files.notExists(cluster.parts(it).runLogFolder())).count()
            > voters.size();
    voters.forEach(cluster::start);
    if (movers.equals(voters)) {
      cluster.found(FoundingKind.ANEW);
    } else if (mostAreEmpty) {
      operator.trust(voters);
      persistently(() -> TestCluster.confirmMembers(cluster.control(voters.getLast())));
    }
    await(
        "the new addresses are logged",
        () ->
            operator.members(voters.getLast()).stream()
                .filter(member -> movers.contains(member.office()))
                .allMatch(member -> member.address().equals(moved.toString())));
  }

  @Test
  void aNewcomerThatIsLostBeforeItHasTheLogCanBeReplaced() throws Exception {
    found(6, 3);
    cluster.network.intercept(
        (_, callee, route) ->
            callee.equals("e") && route.phase().equals("run-log") ? LOSE_REQUEST : DELIVER);
    await(
        "e has a seat that it cannot take",
        () -> {
          assertFails(ErrorCode.NOT_READY, "", () -> cluster.control("a").addVoters("d", "e"));
          return operator.voters("a").contains("e");
        });
    cluster.stop("e");

    operator.replace("a", "e", "f");

    assertThat(operator.voters("a")).containsExactly("a", "b", "c", "d", "f");
  }

  private long seen(String office) {
    return new CutoffMemory(cluster.parts(office)).lastRun();
  }

  private void stall(String via, String leaving, String joining) throws Exception {
    cluster.network.intercept(
        (caller, callee, route) ->
            (caller.equals(joining) || callee.equals(joining))
                    && !caller.equals(callee)
                    && route.phase().equals("run-log")
                ? LOSE_REQUEST
                : DELIVER);
    await(
        joining + " has a seat that it cannot take",
        () -> {
          assertFails(
              ErrorCode.NOT_READY, "", () -> cluster.control(via).replaceVoter(leaving, joining));
          return operator.voters(via).contains(joining);
        });
  }
}
