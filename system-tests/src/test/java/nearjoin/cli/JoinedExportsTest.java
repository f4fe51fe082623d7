package nearjoin.cli;

import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JoinedExportsTest {
  private static final List<String> IDS = List.of("-5", "+1", "#7", "(a)", "a,b", "=1+1", "7;=2");

  @Test
  void pairsAndEntitiesWriteEachIdAlike(@TempDir Path folder) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder.resolve("cluster"))) {
      for (String id : IDS) {
        Path line = folder.resolve("line.jsonl");
        Files.writeString(
            line, "{\"id\": \"%s\", \"t\": \"word%d\"}".formatted(id, IDS.indexOf(id)));
        cluster.run("load", line, "--office", NORTH).succeeded();
        cluster.run("load", line, "--office", SOUTH).succeeded();
      }
      cluster.run("run").succeeded();

      assertThat(column("id", cluster.run("export", "entities"))).hasSameElementsAs(IDS);
      for (String format : List.of("csv", "guarded", "spreadsheet")) {
        List<String> ofPairs = column("id_a", cluster.run("pairs", "--format", format));
        assertThat(ofPairs)
            .hasSameSizeAs(IDS)
            .contains("-5", format.equals("csv") ? "=1+1" : "'=1+1");
        assertThat(column("id", cluster.run("export", "entities", "--format", format)))
            .hasSameElementsAs(ofPairs);
      }
      assertThat(column("id_a", cluster.run("export", "worklist")))
          .hasSameElementsAs(column("id_a", cluster.run("pairs", "--format", "guarded")));
    }
  }

  private static List<String> column(String name, Cli.Outcome table) throws IOException {
    String text = table.succeeded().out().replace("\uFEFF", "");
    return CSVParser.parse(text, CSVFormat.RFC4180.builder().setHeader().get()).stream()
        .map(row -> row.get(name))
        .toList();
  }
}
