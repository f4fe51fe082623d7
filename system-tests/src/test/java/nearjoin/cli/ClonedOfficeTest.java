package nearjoin.cli;

import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.cli.command.ExitCode;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.NodeConfig;
import nearjoin.config.Timing;
import nearjoin.faults.Clones;
import nearjoin.faults.Folders;
import nearjoin.lab.local.LocalCluster;
import nearjoin.server.node.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of an office's folders runs at another address, over real connections. */
@Timeout(120)
class ClonedOfficeTest {
  private static final String DEED = "{\"t\":\"one two three\"}";

  /** A node that reaches no voter waits out its patience before it answers a write. */
  private static final Timing SHORT_GRACE = new Timing(8_000, 1_000);

  @ParameterizedTest
  @ValueSource(strings = {SOUTH, NORTH})
  void theCloneIsNamedTakesNoWritesAndGivesNoCutoff(
      String office, @TempDir Path folder, @TempDir Path copy) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder)) {
      cluster.run("record", "put", office.equals(SOUTH) ? NORTH : SOUTH, "a", DEED).succeeded();
      NodeConfig real = NodeConfig.read(LocalCluster.open(folder).configFile(office));
      NodeConfig cloned = Clones.configure(real, copy);
      Folders.replace(cloned.data(), real.data());
      Folders.replace(cloned.mirror(), real.mirror());
      try (Node clone = Node.start(cloned)) {
        assertFails(ErrorCode.NOT_ALLOWED, "Another process answers", clone::requireWritable);
        cluster.run("record", "put", office, "b", DEED).succeeded();
        assertThat(cluster.run("run", "--json").succeeded().json().path("pairs").asInt()).isOne();

        await("the clone is named", () -> cluster.run("status").out().contains(copy.toString()));
        assertThat(cluster.run("status", "--check").exitCode()).isEqualTo(ExitCode.CHECK_FAILED);
      }
    }
  }

  @Test
  void aCloneOnTheSameMachineAndFoldersTakesNoWritesWhileTheOfficeIsDown(
      @TempDir Path folder, @TempDir Path copy) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder, SHORT_GRACE)) {
      cluster.run("record", "put", SOUTH, "a", DEED).succeeded();
    }
    LocalCluster local = LocalCluster.open(folder);
    NodeConfig real = NodeConfig.read(local.configFile(SOUTH));
    NodeConfig elsewhere =
        new NodeConfig(
            SOUTH,
            real.data(),
            real.mirror(),
            real.founding(),
            Clones.configure(real, copy).listen(),
            real.authority(),
            null,
            real.identity(),
            real.http(),
            null,
            real.credentials(),
            null,
            null,
            real.timeouts(),
            false);

    try (Node voter = Node.start(NodeConfig.read(local.configFile(NORTH)));
        Node clone = Node.start(elsewhere)) {
      await(
          "the clone is named",
          () ->
              voter.control().status().nodes().getFirst().warnings().stream()
                  .anyMatch(warning -> warning.contains("is not at its address")));
      assertFails(ErrorCode.NOT_READY, "find nobody at", clone::requireWritable);
    }
  }

  @Test
  void aCloneThatCanAskNobodyTakesNoWritesWhereTheOriginalDoes(
      @TempDir Path folder, @TempDir Path copy) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder, SHORT_GRACE)) {
      cluster.run("record", "put", SOUTH, "a", DEED).succeeded();
    }
    NodeConfig real = NodeConfig.read(LocalCluster.open(folder).configFile(SOUTH));
    NodeConfig cloned = Clones.configure(real, copy);
    Folders.replace(cloned.data(), real.data());
    Folders.replace(cloned.mirror(), real.mirror());

    try (Node clone = Node.start(cloned)) {
      clone.control().trustThisVoter();
      assertFails(ErrorCode.NOT_READY, "another machine or folder", clone::requireWritable);
    }
    try (Node original = Node.start(real)) {
      original.control().trustThisVoter();
      original.requireWritable();
    }
  }
}
