package nearjoin.cli.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;

class TrailOutputTest {
  @Test
  void entriesComeBackWholeAndByTime() throws IOException {
    JsonNode printed = Json.MAPPER.readTree(printed(true, 3));
    assertThat(printed.path("entries")).containsExactly(entry(1), entry(2), entry(3));
    assertThat(printed.path("not_asked").toString()).isEqualTo("[\"west\"]");
  }

  @Test
  void aLongTableLosesNoRow() throws IOException {
    List<String> rows =
        printed(false, 10_001).lines().filter(it -> !it.startsWith("TIME")).toList();
    assertThat(rows).hasSize(10_001).isSorted();
    assertThat(rows.getFirst()).endsWith("read north é0, north é1, north é2, north é3 and 2 more");
  }

  private static String printed(boolean asJson, int entries) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Terminal terminal =
        new Terminal(InputStream.nullInputStream(), out, OutputStream.nullOutputStream());
    try (TrailOutput output = new TrailOutput(asJson)) {
      IntStream.range(0, entries).forEach(at -> output.add(entry(entries - at)));
      output.print(terminal, List.of("west"));
    }
    terminal.flush();
    return out.toString(StandardCharsets.UTF_8);
  }

  private static JsonNode entry(int second) {
    ObjectNode entry = Json.object().put("at", Instant.ofEpochSecond(second).toString());
    IntStream.range(0, 6)
        .forEach(id -> entry.withObject("/read").withArray("/north").add("é" + id));
    return entry;
  }
}
