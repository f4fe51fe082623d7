package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.issues.ExpectedToFail;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters whose logs lack what they acknowledged serve nothing until an operator trusts them. */
@SideBySide
class ShortLogsTest {
  private static final List<String> THREE = List.of("a", "b", "c");

  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaggingVoterDoesNotGoOnBesideTwoEmptyOrOldDataDisks(boolean empty) throws Exception {
    up(3, 3);
    Map<String, Path> old = Map.of("b", operator.snapshot("b"), "c", operator.snapshot("c"));
    cluster.stop("a");
    changeSettings("b");
    cluster.close();
    for (String voter : old.keySet()) {
      Folders.delete(cluster.parts(voter).data());
      if (!empty) {
        Files.move(old.get(voter).resolve("data"), cluster.parts(voter).data());
      }
    }
    THREE.forEach(cluster::start);

    assertServeOnlyIfTrusted(THREE, empty ? "most voters have lost" : "acknowledged as the leader");
  }

  @Test
  void anOnlyVoterWhoseLogIsShortStaysClosedAcrossRestarts() throws Exception {
    up(2, 1);
    Path old = operator.snapshot("a");
    changeSettings("a");
    cluster.stop("a");
    Folders.delete(cluster.parts("a").runLogFolder());
    Files.move(old.resolve("data/run-log"), cluster.parts("a").runLogFolder());
    cluster.start("a");
    operator.awaitProblem("a", "had acknowledged");
    cluster.stop("a");
    cluster.start("a");

    assertServeOnlyIfTrusted(List.of("a"), "had acknowledged");
  }

  @Test
  void anOnlyVoterThatStartsAloneWaitsForMostMembers() throws Exception {
    up(4, 1);
    cluster.close();
    cluster.start("a");
    cluster.start("b");

    assertServeOnlyIfTrusted(List.of("a"), "most members have not answered");
  }

  @Test
  @ExpectedToFail(bug = 2210)
  void anOnlyVoterWhoseMirrorWentBackTooServesNoOldRun() throws Exception {
    up(2, 1);
    long first = cluster.completeRun("a").run();
    Path old = operator.snapshot("a");
    cluster.completeRun("a");
    cluster.stop("a");
    cluster.putBack("a", old);

    assertThat(persistently(cluster.up().control("a")::latestComplete).orElseThrow().run())
        .isNotEqualTo(first);
  }

  @Test
  @ExpectedToFail(bug = 2018)
  void norDoesOneThatHasGivenWayAndReachesOnlyMembersThatMissedIt() throws Exception {
    up(3, 1);
    Path old = operator.snapshot("a");
    cluster.stop("c");
    operator.handOverByRestore("a", "b");
    cluster.close();
    cluster.putBack("a", old);
    Folders.delete(cluster.keyFolder("a"));
    cluster.start("c");
    cluster.start("a");

    assertThatThrownBy(() -> persistently(cluster.control("a")::settings))
        .isInstanceOf(NearjoinException.class);
  }

  @Test
  @ExpectedToFail(bug = 2025)
  void aVoterThatRestartsBesideADeadOneMakesAQuorum() throws Exception {
    up(3, 3);
    cluster.stop("c");
    cluster.stop("b");
    cluster.start("b");

    await(
        "b has decided",
        () -> cluster.node("b").problem().map(it -> it.contains("trust")).orElse(true));
    assertThat(cluster.node("b").problem()).isEmpty();
  }

  private void up(int offices, int voters) throws Exception {
    cluster = new TestCluster(folder, offices, voters).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
  }

  private void changeSettings(String via) throws Exception {
    persistently(() -> cluster.control(via).changeSettings(it -> it.withWitnesses(0)));
  }

  private void assertServeOnlyIfTrusted(List<String> voters, String problem) throws Exception {
    operator.awaitProblem("a", problem);
    assertFails(ErrorCode.NOT_READY, "", cluster.control("a")::settings);

    operator.trust(voters);
    assertThat(persistently(cluster.control("a")::settings).witnesses()).isNull();
    cluster.close();
    cluster.up();
  }
}
