package nearjoin.cli.admin;

import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.command.ExitCode;
import nearjoin.config.NodeConfig;
import nearjoin.lab.local.LocalCluster;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessCommandsTest {
  private static InProcessCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    cluster = new InProcessCluster(folder);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aCredentialIsAddedAndRevokedInOnePlace() throws IOException {
    String feed = cluster.credential("feed", "--role=writer", "--office=" + SOUTH);
    cluster.run("record", "put", SOUTH, "1", "{}", feed).succeeded();
    assertThat(cluster.run("credential", "list").out())
        .containsPattern("feed +writer +" + SOUTH + " +20");

    cluster.run("credential", "revoke", "feed").succeeded();
    assertThat(cluster.run("record", "put", SOUTH, "2", "{}", feed).exitCode())
        .isEqualTo(ExitCode.NOT_ALLOWED);
    assertThat(cluster.run("credential", "revoke", "fed").exitCode()).isEqualTo(ExitCode.NOT_FOUND);
  }

  @Test
  void statusNamesAFileOfCredentialsThatCannotBeRead(@TempDir Path folder) throws Exception {
    try (InProcessCluster own = new InProcessCluster(folder)) {
      String admin = own.credential("ada", "--role=admin");
      Path file = NodeConfig.read(LocalCluster.open(folder).configFile(SOUTH)).credentials();
      Files.writeString(file, "{");

      own.run("record", "put", SOUTH, "1", "{}", admin).succeeded();
      Cli.Outcome status = own.run("status", "--check", admin);
      assertThat(status.out()).contains(file + " is damaged");
      assertThat(status.exitCode()).isEqualTo(ExitCode.CHECK_FAILED);
    }
  }

  @Test
  void aCredentialExpires() throws Exception {
    String brief = cluster.credential("brief", "--role=monitor", "--expires=1s");
    TestCluster.await(
        "it expires", () -> cluster.run("runs", brief).err().contains("brief expired at"));
  }

  @Test
  void neitherAMonitorNorAnAuditorReadsARecordThatMatchedNothing() throws IOException {
    cluster.run("record", "put", NORTH, "private", "{}").succeeded();
    String monitor = cluster.credential("nagios", "--role=monitor");
    cluster.run("status", monitor).succeeded();
    assertThat(cluster.run("pairs", monitor).exitCode()).isEqualTo(ExitCode.NOT_ALLOWED);
    for (String credential : List.of(monitor, cluster.credential("ada", "--role=auditor"))) {
      assertThat(cluster.run("record", "get", NORTH, "private", credential).exitCode())
          .isEqualTo(ExitCode.NOT_ALLOWED);
    }
    assertThat(cluster.run("trail", "--by=ada").out()).contains("records/private", "403");
  }

  @Test
  void theTrailSaysWhoChangedWhatAndWhoReadWhichRecord() throws IOException {
    String boss = cluster.credential("boss", "--role=admin");
    cluster.run("settings", "--threshold=0.9", boss).succeeded();
    cluster.run("record", "put", SOUTH, "7", "{\"owner\":\"Byron\"}").succeeded();
    cluster.run("record", "get", SOUTH, "7", boss).succeeded();

    assertThat(cluster.run("trail").succeeded().out())
        .containsSubsequence(
            "PUT /v1/credentials/boss", "PATCH /v1/settings", "0.9", "read " + SOUTH + " 7")
        .doesNotContain("Byron");
    assertThat(
            cluster
                .run("trail", "--office", SOUTH, "--id=7", "--json")
                .json()
                .findValuesAsText("by"))
        .containsExactly("boss");
    assertThat(cluster.run("trail", "--office", SOUTH, "--id=07", "--json").json().path("entries"))
        .isEmpty();
  }
}
