package nearjoin.cli.records;

import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.command.ExitCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckCommandTest {
  private static final String HEADER = "id,office,partner,overlap,union,jaccard";
  private static final String DRAFT = "{\"id\": \"a,1\", \"text\": \"Ada Byron Mill Lane\"}\r\n";

  @Test
  void anIdKeepsItsDirectionMarks(@TempDir Path folder) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder.resolve("cluster"))) {
      String id = Character.toString(0x202a) + "12/345" + Character.toString(0x202c);
      cluster.run("record", "put", SOUTH, id, "{\"t\": \"Ada Byron Mill Lane\"}").succeeded();
      cluster.run("run").succeeded();
      Path file = Files.writeString(folder.resolve("drafts.jsonl"), DRAFT);

      assertThat(cluster.run("check", NORTH, file).succeeded().out()).contains(id);
    }
  }

  @Test
  void itPrintsEachPartnerAndExitsZeroOnlyIfAllAnswersAreWhole(@TempDir Path folder)
      throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder.resolve("cluster"))) {
      Path file = Files.writeString(folder.resolve("drafts.jsonl"), "\uFEFF" + DRAFT);
      String desk = cluster.credential("desk", "--role=checker", "--office=" + NORTH);
      assertThat(cluster.run("check", NORTH, file).exitCode()).isEqualTo(ExitCode.NOT_FOUND);
      cluster
          .run("record", "put", SOUTH, "007", "{\"t\": \"Ada Byron Old Mill Lane\"}")
          .succeeded();
      cluster.run("run").succeeded();
      cluster.run("record", "put", NORTH, "today", "{\"t\": \"Ada Byron Mill Lane\"}").succeeded();

      Cli.Outcome whole = cluster.run("check", desk, NORTH, file).succeeded();
      assertThat(whole.out().lines())
          .containsExactly(
              HEADER, "\"a,1\",office-0000,today,4,4,1.0000", "\"a,1\",office-0001,007,4,5,0.8000");
      assertThat(whole.err()).contains("Whole, as of run 1 (complete).");
      assertThat(cluster.run("check", desk, SOUTH, file).exitCode())
          .isEqualTo(ExitCode.NOT_ALLOWED);
      assertThat(cluster.run("check", NORTH, "-").succeeded().out()).isEqualTo(HEADER + "\n");
      assertThat(cluster.run("trail", "--office", SOUTH, "--id", "007").succeeded().out())
          .contains("desk");
      assertThat(cluster.run("trail").succeeded().out()).contains("checked, and saw no partner");

      cluster.run("erase", SOUTH, "007").succeeded();
      Cli.Outcome lacking = cluster.run("check", NORTH, file);
      assertThat(lacking.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
      assertThat(lacking.out()).contains("today").doesNotContain("007");
      assertThat(lacking.err()).contains("NOT WHOLE", "Partners in office-0001 may be missing");

      cluster
          .run("rules", Files.writeString(folder.resolve("rules.json"), "[{\"name\": \"all\"}]"))
          .succeeded();
      cluster.run("run").succeeded();
      // More than the rate limit lets through at once.
      Files.writeString(file, DRAFT.repeat(1300));
      assertThat(cluster.run("check", NORTH, file).succeeded().out().lines())
          .hasSize(1301)
          .startsWith(HEADER + ",rule", "\"a,1\",office-0000,today,4,4,1.0000,all");

      Files.writeString(file, DRAFT + "{\"id\": \"blank\", \"text\": \"?\"}\n");
      Cli.Outcome uncompared = cluster.run("check", NORTH, file);
      assertThat(uncompared.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
      assertThat(uncompared.out()).contains("today");
      assertThat(uncompared.err())
          .contains(
              "NOT WHOLE",
              "For blank: No rule could compare",
              "Under all: The record has no word.");

      Files.writeString(file, DRAFT + "{\"text\": \"no id\"}\n");
      Cli.Outcome refused = cluster.run("check", NORTH, file);
      assertThat(refused.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
      assertThat(refused.out()).isEmpty();
      assertThat(refused.err()).contains("drafts.jsonl:2");
    }
  }
}
