package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.SmallHeap;
import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongWorklistTest {
  private static final int PAIRS = 500;
  private static final String OUTLINE = " ".repeat(150_000) + "end";

  @Test
  void aWorklistMayHaveMoreInItsFieldsThanTheHeapHolds(@TempDir Path folder) throws Exception {
    SmallHeap.run(128, getClass(), "export", folder);
  }

  static void export(Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      for (int pair = 0; pair < PAIRS; pair++) {
        for (String office : List.of("a", "b")) {
          Map<String, String> parcel =
              Map.of(
                  "id",
                  "p" + pair,
                  "kind",
                  "lot",
                  "text",
                  "lot" + pair,
                  "geom",
                  office + pair + OUTLINE,
                  "more",
                  words(pair));
          cluster.put(office, Json.bytes(parcel));
        }
      }
      cluster.nodes.completeRun("a");
      String link =
          cluster
              .call(cluster.secret, "POST exports?content=worklist&fields=geom&format=jsonl", "")
              .path("url")
              .asText();

      int rows = 0;
      try (BufferedReader file =
          new BufferedReader(
              new InputStreamReader(URI.create(cluster.url + link).toURL().openStream(), UTF_8))) {
        for (String line = file.readLine(); line != null; line = file.readLine()) {
          var row = Json.MAPPER.readTree(line);
          if (row.path("id_a").asText().startsWith("p")) {
            String number = row.path("id_a").asText().substring(1);
            assertThat(row.path("a_geom").asText()).isEqualTo("a" + number + OUTLINE);
            assertThat(row.path("b_geom").asText()).isEqualTo("b" + number + OUTLINE);
            rows++;
          }
        }
      }
      assertThat(rows).isEqualTo(PAIRS);
    }
  }

  private static String words(int pair) {
    return IntStream.range(0, 12)
        .mapToObj(at -> "w" + at + "x" + pair)
        .collect(Collectors.joining(" "));
  }
}
