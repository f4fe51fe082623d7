package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.cluster.erasure.ErasureReceipt;
import nearjoin.cluster.log.Member;
import nearjoin.common.disk.Folders;
import nearjoin.config.Timing;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only voter's data disk goes back to before b had its role for a while, and b is away. */
@SideBySide
class ForgottenVoterTest {
  /** Slack for a busy machine, since a node that seems away makes a receipt incomplete. */
  private static final Timing TIMING = Timing.of(Duration.ofSeconds(2), Duration.ofSeconds(4));

  private static final List<String> OFFICES = List.of("a", "b", "c", "d");

  @TempDir Path folder;
  private TestCluster cluster;

  private void forgetAVoter(@Nullable Integer witnesses) throws Exception {
    cluster = new TestCluster(folder, 4, 1).withTiming(TIMING).withWitnesses(witnesses);
    Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
    // An owner is asked in any case.
    List<Member> members =
        OFFICES.stream()
            .map(
                it ->
                    new Member(
                        it, "localhost:1", "http://localhost:1", it.equals("a"), it.equals("a")))
            .toList();
    OFFICES.forEach(it -> cluster.giveFoundingFile(it, members));
    GivenUpCallTest.startUpgraded(cluster);
    cluster.write("c", "id", 1);
    cluster.write("d", "id", 1);
    cluster.completeRun("a");
    cluster.stop("a");
    Path old = cluster.copy("a").resolve("data");
    cluster.up();
    operator.handOverByRestore("a", "b");
    await("a has left", () -> votersKnownTo("a").equals(List.of("b")));
    cluster.completeRun("b");
    operator.handOverByRestore("b", "a");
    for (String office : OFFICES) {
      await(office + " knows", () -> votersKnownTo(office).equals(List.of("a")));
    }

    cluster.stop("b");
    cluster.stop("a");
    Folders.delete(cluster.parts("a").data());
    Files.move(old, cluster.parts("a").data());
    cluster.start("a");
    // Its mirror shows the loss only if the later log had grown beyond the old one.
    await(
        "a is ready, or asks for trust",
        () -> cluster.node("a").problem().map(it -> it.contains("trust this voter")).orElse(true));
    if (cluster.node("a").isReady()) {
      // The witnesses show it in any case.
      cluster.acceptLoss("a");
    } else {
      operator.trust(List.of("a"));
    }
    operator.awaitReady(List.of("a"));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anErasureNamesItOnceARunHasFoundThatTheLogWentBack() throws Exception {
    // The run would otherwise wait for b, if a lost roster names it as a witness.
    forgetAVoter(0);
    cluster.confirmOfficesOnceAsked("a");
    long run = cluster.startRun("a", Duration.ofMinutes(5));
    assertThat(cluster.awaitEnd("a", run).failure()).contains("has gone back");

    assertThat(erase().notReached()).containsKey("b");
  }

  @Test
  void andBeforeThat() throws Exception {
    forgetAVoter(null);

    assertThat(erase().notReached()).containsKey("b");
  }

  @Test
  void alsoIfTheOfficeDoesNotDeleteTheRecord() throws Exception {
    forgetAVoter(null);
    cluster.stop("c");

    assertThat(erase().notReached()).containsKeys("b", "c");
  }

  private ErasureReceipt erase() throws Exception {
    return persistently(() -> cluster.control("a").eraser().erase("c", "id", "ada"));
  }

  private List<String> votersKnownTo(String office) {
    return cluster.node(office).peering().roster().get().voters();
  }
}
