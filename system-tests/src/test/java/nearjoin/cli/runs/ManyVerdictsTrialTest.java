package nearjoin.cli.runs;

import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.cli.InProcessCluster;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyVerdictsTrialTest {
  @Test
  void theVerdictsThatCountAreARandomSample(@TempDir Path folder) throws Exception {
    Path files = Files.createDirectory(folder.resolve("files"));
    for (String office : List.of(NORTH, SOUTH)) {
      Files.writeString(
          files.resolve(office + ".csv"),
          IntStream.range(0, 8000)
              .mapToObj(id -> id + ",owner" + id + "\n")
              .collect(Collectors.joining("", "id,name\n", "")));
    }
    try (var cluster = new InProcessCluster(folder);
        ClusterClient client = ClusterClient.of(folder)) {
      cluster.run("load", files).succeeded();
      cluster.run("run").succeeded();
      Target unjudged =
          Target.of("verdicts").with("run", "1").with("verdict", "none").with("limit", "4000");
      for (String finding : List.of("duplicate", "distinct")) {
        JsonNode saved = client.voters().send("POST", unjudged, Map.of("finding", finding));
        assertThat(saved.path("saved").asInt()).isEqualTo(4000);
      }

      JsonNode accuracy =
          cluster.run("trial", "--verdicts", "--json").succeeded().json().path("accuracy");

      assertThat(accuracy.path("labels_used").asInt()).isEqualTo(5000);
      assertThat(accuracy.at("/precision/expected").asDouble()).isBetween(0.47, 0.53);
    }
  }
}
