package nearjoin.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import nearjoin.cli.Cli;
import nearjoin.cli.Cli.Outcome;
import nearjoin.cli.command.ExitCode;
import nearjoin.config.ClusterAccess;
import nearjoin.faults.Folders;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real node processes. */
@Timeout(300)
class ClusterCommandTest {
  private static final String VOTER = "office-0000";
  private static final String OTHER = "office-0001";

  @TempDir Path folder;

  @AfterEach
  void stop() {
    Cli.run("cluster", "down", folder);
  }

  @Test
  void upRestartsOnlyTheDeadAndARevokedOfficeReturnsWithANewCertificate() throws Exception {
    Cli.run("cluster", "up", folder, "--offices", 2, "--threshold", "0.5", "--link", "10mbit/5ms")
        .succeeded();
    Cli.run("record", "put", "--cluster", folder, VOTER, "a", "{\"t\":\"one two three\"}")
        .succeeded();
    Cli.run("record", "put", "--cluster", folder, OTHER, "b", "{\"t\":\"one two four\"}")
        .succeeded();
    LocalCluster cluster = LocalCluster.open(folder);
    long voterPid = cluster.pid(VOTER).orElseThrow();

    Path authority = folder.resolve("_config/authority");
    Cli.run("authority", "revoke", authority, OTHER, "--cluster", folder).succeeded();
    assertThat(Cli.run("run", "--cluster", folder, "--deadline", "2s").exitCode())
        .isEqualTo(ExitCode.RUN_FAILED);

    ProcessHandle other = ProcessHandle.of(cluster.pid(OTHER).orElseThrow()).orElseThrow();
    other.destroyForcibly();
    other.onExit().join();
    PathUtils.deleteDirectory(folder.resolve(OTHER));
    Cli.run("authority", "renew", authority, cluster.configFile(OTHER).getParent()).succeeded();
    Cli.run("cluster", "up", folder).succeeded();

    assertThat(cluster.pid(VOTER)).hasValue(voterPid);
    assertThat(
            Cli.run("run", "--cluster", folder, "--json").succeeded().json().path("pairs").asInt())
        .isOne();
    assertThat(Cli.run("cluster", "down", folder, "--json").json().path("stopped").asInt())
        .isEqualTo(2);
    assertThat(cluster.pid(VOTER)).isEmpty();

    PathUtils.deleteDirectory(folder.resolve(OTHER));
    PathUtils.deleteDirectory(folder.resolve("mirror").resolve(OTHER));
    assertThat(Cli.run("cluster", "up", folder).err()).contains("All nodes are up.", OTHER);
  }

  @Test
  void upFoundsOnceEvenWithoutAWaitAndNeverFoundsEmptiedVoters() throws Exception {
    Cli.run("cluster", "up", folder, "--offices", 1, "--no-wait").succeeded();
    assertThat(Cli.run("voter", "found", "--cluster", folder).succeeded().out())
        .contains("founded already");
    Cli.run("cluster", "down", folder).succeeded();
    PathUtils.deleteDirectory(folder.resolve(VOTER));

    assertThat(Cli.run("cluster", "up", folder).err()).contains("All nodes are up.", "no run log");

    assertThat(Cli.run("voter", "found", "--anew", "--cluster", folder).succeeded().out())
        .contains("Founded the cluster");
    Cli.run("cluster", "up", folder).succeeded();
  }

  @Test
  void theFolderFollowsAReplacedVoterAndBothCommandsNameTheReviewPage() throws Exception {
    Outcome up = Cli.run("cluster", "up", folder, "--offices", 3, "--voters", 3).succeeded();
    String page = ClusterAccess.read(folder).nodes().get(VOTER) + "/review";
    assertThat(up.out()).contains(page);
    assertThat(Cli.run("status", "--cluster", folder).succeeded().out()).contains(page);
    Cli.run("office", "join", "late", "--cluster", folder).succeeded();

    Cli.run("voter", "replace", VOTER, "late", "--cluster", folder).succeeded();
    Cli.run("office", "retire", VOTER, "--cluster", folder).succeeded();

    assertThat(ClusterAccess.read(folder).voters()).containsExactly("late", OTHER, "office-0002");
  }

  @Test
  void aCopyOfARunningClusterDoesNotPassForUpAndNoOtherUserReadsEither(@TempDir Path copy)
      throws IOException {
    Cli.run("cluster", "up", folder, "--offices", 1).succeeded();
    for (String part : List.of(VOTER, "mirror/" + VOTER, "_logs")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(part))))
          .isEqualTo("rwx------");
    }
    Folders.replace(copy, folder);
    Outcome up = Cli.run("cluster", "up", copy);
    assertThat(up.exitCode()).isNotZero();
    assertThat(up.err()).contains("Another node answers", "copy of a running cluster");
  }

  @Test
  void aNodeThatCannotStartIsNamedWithItsReason() throws IOException {
    int port = LocalCluster.create(folder, LocalPlan.of(1)).ports().base();
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      Outcome up = Cli.run("cluster", "up", folder);
      assertThat(up.exitCode()).isNotZero();
      assertThat(up.err()).contains(VOTER + " stopped", "Cannot listen on 127.0.0.1:" + port);
    }
  }

  @Test
  void downSparesAProcessThatMerelyHasANodesOldPid() throws IOException {
    LocalCluster.create(folder, LocalPlan.of(1));
    Process bystander = new ProcessBuilder(List.of("sleep", "60")).start();
    try {
      Files.writeString(
          Files.createDirectory(folder.resolve("_run")).resolve(VOTER + ".pid"),
          "" + bystander.pid());
      assertThat(Cli.run("cluster", "down", folder, "--json").json().path("stopped").asInt())
          .isZero();
      assertThat(bystander.isAlive()).isTrue();
    } finally {
      bystander.destroy();
    }
  }
}
