package nearjoin.cli.records;

import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.command.ExitCode;
import nearjoin.cluster.erasure.TextSearch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EraseCommandTest {
  private static final String DEED = "{\"text\":\"lot one on the old mill road by the river %s\"}";

  @Test
  void anAdminErasesARecordAndTheTrailSaysSo(@TempDir Path folder) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder)) {
      cluster.run("record", "put", NORTH, "1", DEED.formatted("")).succeeded();
      cluster.run("record", "put", SOUTH, "a/7", DEED.formatted("quillfeather")).succeeded();
      cluster.run("run").succeeded();
      assertThat(cluster.run("pairs").out()).contains("a/7");
      String auditor = cluster.credential("ada", "--role=auditor");
      assertThat(cluster.run("erase", SOUTH, "a/7", auditor).exitCode())
          .isEqualTo(ExitCode.NOT_ALLOWED);
      assertThat(cluster.run("erase", "nowhere", "a/7").exitCode()).isEqualTo(ExitCode.NOT_FOUND);

      Path log = folder.resolve(TextSearch.filesWith("quillfeather", folder).getFirst());
      Path aside = Files.createDirectory(log.resolveSibling("set-aside-1"));
      String boss = cluster.credential("boss", "--role=admin");
      Cli.Outcome partial = cluster.run("erase", SOUTH, "a/7", boss);
      assertThat(partial.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
      assertThat(partial.out()).contains("NOT complete", SOUTH + ": ", "Kept runs rewritten: 1");

      Files.delete(aside);
      assertThat(cluster.run("erase", SOUTH, "a/7", boss).succeeded().out()).contains("No node's");
      assertThat(TextSearch.filesWith("quillfeather", folder)).isEmpty();
      assertThat(cluster.run("pairs").succeeded().out()).doesNotContain("a/7");
      cluster.run("audit").succeeded();
      assertThat(cluster.run("trail", "--by=boss").out())
          .containsSubsequence("/v1/erasures", "207", "/v1/erasures", "200")
          .contains("a/7");
    }
  }
}
