package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.Member;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.transport.Address;
import nearjoin.server.node.Control;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.membership.NetworkCards;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An only voter stays where it is. Its way out is a backup, restored into a new founding. */
@SideBySide
class OnlyVoterTest {
  private static final Address ELSEWHERE = new Address("localhost", 2);

  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void itIsNeitherReplacedNorGivenAnotherAddress() throws Exception {
    up(3);

    assertFails(ErrorCode.NOT_ALLOWED, "only voter", () -> operator.replace("a", "a", "b"));
    Member moved = new Member("a", ELSEWHERE.toString(), "", true, true);
    assertFails(ErrorCode.NOT_ALLOWED, "only voter", () -> cluster.control("a").putMember(moved));

    assertThat(operator.voters("a")).containsExactly("a");
  }

  @Test
  void underANewAddressItServesNothingUntilItIsRestored() throws Exception {
    up(2);
    operator.backUp("a");
    cluster.stop("a");
    cluster.editFoundingFile("a", ELSEWHERE);
    cluster.start("a");

    awaitProblem("a new address");
    assertThat(cluster.node("a").runLog()).isEmpty();
    assertFails(ErrorCode.NOT_ALLOWED, "only voter", cluster.control("a")::trustThisVoter);

    operator.emptyDataDisks(List.of("a"));
    operator.restore("a");

    assertThat(operator.runAtMostTwice("a").run()).isGreaterThan(1);
    assertThat(cluster.parts("b").peers().address("a")).contains(ELSEWHERE);
  }

  @Test
  void itsFormerMachineStopsOnceAMemberKnowsItAtTheNewAddress() throws Exception {
    up(2);
    operator.backUp("a");
    cluster.stop("a");
    Path old = cluster.copy("a");
    cluster.editFoundingFile("a", ELSEWHERE);
    Folders.delete(cluster.parts("a").runLogFolder());
    cluster.start("a");
    operator.restore("a");
    operator.runAtMostTwice("a");
    cluster.stop("a");
    cluster.putBack("a", old);
    cluster.editFoundingFile("a", new Address("localhost", 1));

    cluster.start("a");

    awaitProblem("the voters are now a at " + ELSEWHERE);
    assertThat(cluster.node("a").runLog()).isEmpty();
  }

  @Test
  void aCopyOnAnotherMachineOpensItsLogOnlyIfTrusted() throws Exception {
    cluster = new TestCluster(folder, 2, 1);
    // Only a name: the network is in memory.
    cluster.editFoundingFile("a", new Address("a.example", 1));
    cluster.up();
    KnownRoster roster = (KnownRoster) cluster.node("a").peering().roster();
    cluster.stop("a");
    NetworkCards other = new NetworkCards(List.of("00000000beef"), Set.of("00000000beef"));
    new OnlyVoterCheck(cluster.parts("a"), roster, other).trust();

    cluster.start("a");

    awaitProblem("other network cards");
    assertThat(cluster.node("a").runLog()).isEmpty();
    cluster.control("a").trustThisVoter();
    cluster.up().stop("a");
    cluster.up().completeRun("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "a,b,c", "b,c,d"})
  void itsBackupIsRestoredIntoOtherVotersWhichEveryOfficeFinds(String names) throws Exception {
    up(6);
    List<String> voters = List.of(names.split(",", -1));
    cluster.stop("f");

    operator.handOverByRestore("a", voters.toArray(String[]::new));

    cluster.up();
    assertThat(operator.voters("f")).isEqualTo(voters);
    assertThat(persistently(() -> cluster.control("e").latestComplete())).isPresent();
    assertThat(operator.runAtMostTwice("f").facts().pairs()).isEqualTo(1);
  }

  @Test
  void noOtherVotersAreNamedWhileItOrOneOfThemHasALog() throws Exception {
    up(3);
    Control a = cluster.control("a");
    assertFails(ErrorCode.NOT_ALLOWED, "is founded", () -> a.found(FoundingKind.RESTORE, "b"));

    Files.createDirectory(cluster.parts("b").runLogFolder());
    operator.emptyDataDisks(List.of("a"));

    Control emptied = cluster.control("a");
    assertFails(
        ErrorCode.NOT_ALLOWED, "b has a run log", () -> emptied.found(FoundingKind.RESTORE, "b"));
    assertFails(
        ErrorCode.BAD_INPUT, "1, 3 or 5", () -> emptied.found(FoundingKind.RESTORE, "a", "c"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsMachineFromAFormerFoundingStopsOnceAMemberThatKnowsAnswers(boolean cutOff)
      throws Exception {
    up(3);
    cluster.stop("a");
    Path old = cluster.copy("a");
    cluster.up();
    operator.handOverByRestore("a", "b");
    cluster.stop("a");
    cluster.putBack("a", old);
    Folders.delete(cluster.keyFolder("a"));
    if (cutOff) {
      cluster.network.partition(List.of("a"), List.of("b", "c"));
    }
    cluster.start("a");
    if (cutOff) {
      awaitProblem("most members have not answered");
      assertFails(ErrorCode.NOT_READY, "disks may be old", cluster.control("a")::latestComplete);
      cluster.network.heal();
    }

    awaitProblem("the voters are now b");
    assertFails(ErrorCode.NOT_READY, "the voters are now b", () -> cluster.write("a", "2", 2));

    cluster.stop("a");
    Folders.delete(cluster.parts("a").runLogFolder());
    assertThat(cluster.up().completeRun("a").facts().pairs()).isEqualTo(1);
  }

  @Test
  void alsoIfAnOfficeThatMissedTheFoundingHasAnsweredFirstAndItsLostWriteIsSeen() throws Exception {
    up(3);
    cluster.stop("a");
    Path old = cluster.copy("a");
    cluster.up().write("a", "2", 2);
    cluster.completeRun("a");
    cluster.stop("c");
    operator.handOverOnTrust("a", "b");
    cluster.stop("a");
    cluster.stop("b");
    cluster.putBack("a", old);
    Folders.delete(cluster.keyFolder("a"));
    cluster.start("c");
    cluster.start("a");
    operator.members("a");
    cluster.network.cut("b", "c");
    cluster.network.cut("c", "b");

    cluster.start("b");

    awaitProblem("the voters are now b");
    cluster.network.heal();
    cluster.stop("a");
    Folders.delete(cluster.parts("a").runLogFolder());
    cluster.start("a");
    awaitProblem("before write 2");
  }

  private void up(int offices) throws Exception {
    cluster = new TestCluster(folder, offices, 1).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    cluster.write("a", "1", 1);
    cluster.write("b", "1", 1);
    cluster.completeRun("a");
  }

  private void awaitProblem(String words) throws Exception {
    new Operator(cluster, folder.resolve("voters.zip")).awaitProblem("a", words);
  }
}
