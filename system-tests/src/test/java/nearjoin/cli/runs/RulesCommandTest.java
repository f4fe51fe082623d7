package nearjoin.cli.runs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.command.ExitCode;
import nearjoin.common.json.Json;
import nearjoin.server.node.SideBySide;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class RulesCommandTest {
  private static final String RULES =
      """
      [{"name": "names", "where": {"kind": ["owner"]}, "fields": ["name"], "tokeniser": "qgram:3", "threshold": "0.5"},
       {"name": "streets", "except": {"kind": ["lien"]}, "fields": ["street"]}]
      """;

  private Path folder;
  private InProcessCluster cluster;

  @BeforeEach
  void start(@TempDir Path temporary) throws Exception {
    folder = temporary;
    cluster = new InProcessCluster(folder);
    put(NORTH, "o1", "owner", "Hargreaves", "Mill Road");
    put(SOUTH, "o2", "owner", "Hargreave", "mill road");
    put(SOUTH, "d1", "deed", "Hargreaves", "Mill Road");
    put(SOUTH, "l1", "lien", "Hargreaves", "Mill Road");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void twoRecordsAreComparedUnderEachRuleThatCoversBoth() throws IOException {
    cluster.run("rules", file(RULES.getBytes(UTF_8))).succeeded();

    cluster.run("run").succeeded();
    assertThat(cluster.run("pairs").out().lines())
        .startsWith("office_a,id_a,office_b,id_b,overlap,union,jaccard,rule")
        .map(line -> line.replaceAll("office-\\d+,|,\\d+,\\d+,[\\d.]+", ""))
        .hasSize(4)
        .contains("o1,o2,names", "o1,o2,streets", "o1,d1,streets");
    assertThat(cluster.run("pairs", "--rule=names", "--json").json().path("rule").asText())
        .isEqualTo("names");
    assertThat(cluster.run("clusters", "--json").json().path("items").valueStream())
        .map(it -> it.path("rule").asText() + " " + it.path("records"))
        .containsExactly("streets 3", "names 2");
    assertThat(cluster.run("partners", SOUTH, "o2").out().lines())
        .map(line -> line.substring(line.lastIndexOf(' ') + 1))
        .containsExactly("RULE", "streets");
    assertThat(cluster.run("partners", SOUTH, "o2", "--rule=names").out().lines())
        .map(line -> line.substring(line.lastIndexOf(' ') + 1))
        .containsExactly("RULE", "names");
    assertThat(cluster.run("pairs", "--rule=Names").exitCode()).isEqualTo(ExitCode.NOT_FOUND);
    JsonNode audit = cluster.run("audit", "--json").succeeded().json();
    assertThat(audit.path("pairs_compared").asInt()).isEqualTo(6);
    assertThat(audit.path("sampled_with_partners").asInt()).isEqualTo(3);

    cluster.run("rules", file("[]".getBytes(UTF_8))).succeeded();
    assertThat(cluster.run("run", "--json").json().path("gone_pairs").asInt()).isEqualTo(3);
    assertThat(cluster.run("pairs").out())
        .startsWith("office_a,id_a,office_b,id_b,overlap,union,jaccard\n");
    assertThat(cluster.run("pairs", "--gone").out()).contains(",names\n", ",streets\n");
  }

  @Test
  void theFileIsReadAsEditorsSaveItAndABadOneChangesNothing() throws IOException {
    String shown = cluster.run("rules", file(("\uFEFF" + RULES).getBytes(UTF_8))).succeeded().out();
    assertThat(
            cluster.run("rules", file(RULES.getBytes(StandardCharsets.UTF_16))).succeeded().out())
        .isEqualTo(shown);
    assertThat(Json.MAPPER.readTree(shown)).isEqualTo(Json.MAPPER.readTree(RULES));

    assertRefused("", "JSON list");
    assertRefused("[{\"name\": \"a\"},\n]", "rules.json:2: This is not valid JSON");
    assertRefused("[{\"name\": \"a\", \"name\": \"b\"}]", "Duplicate field");
    assertRefused("[{\"name\": \"a\", \"threshold\": 80}]", "Rule 1 (\"a\"): A threshold");
    assertThat(cluster.run("settings", "--protocol=postings").err()).contains("Rules need");
    cluster.run("settings", "--threshold=0.9").succeeded();
    assertThat(cluster.run("rules").out()).isEqualTo(shown);
  }

  @Test
  void aRunNamesMisspeltFieldsAndCountsWhatNoRuleCovers() throws IOException {
    cluster
        .run(
            "rules",
            file(RULES.replace("\"kind\": [\"owner\"]", "\"knid\": [\"owner\"]").getBytes(UTF_8)))
        .succeeded();

    JsonNode run = cluster.run("run", "--json").json();

    assertThat(run.path("fields_in_no_record")).hasToString("[\"knid\"]");
    assertThat(run.path("records_without_tokens")).hasToString("{\"" + SOUTH + "\":1}");
  }

  private void assertRefused(String json, String cause) throws IOException {
    Cli.Outcome outcome = cluster.run("rules", file(json.getBytes(UTF_8)));
    assertThat(outcome.err()).contains(cause);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
  }

  private Path file(byte[] content) throws IOException {
    return Files.write(folder.resolve("rules.json"), content);
  }

  private void put(String office, String id, String kind, String name, String street) {
    cluster
        .run(
            "record",
            "put",
            office,
            id,
            Json.object().put("kind", kind).put("name", name).put("street", street))
        .succeeded();
  }
}
