package nearjoin.cli.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.api.AuditedCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TrialCommandTest {
  private AuditedCluster cluster;
  private Path folder;

  @BeforeAll
  void start(@TempDir Path scratch) throws Exception {
    folder = scratch;
    cluster = new AuditedCluster(folder);
    Files.writeString(
        folder.resolve("admin"), cluster.add(new Credential("root", Role.ADMIN, null)));
    Files.writeString(folder.resolve("auditor"), cluster.secret);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void anOptionThatEveryRuleOverridesIsRefused() throws Exception {
    Path rules =
        Files.writeString(
            folder.resolve("own.json"), "[{\"name\": \"all\", \"threshold\": \"0.9\"}]");

    assertThat(trial(rules.toString(), "--threshold=0.7").err()).contains("own 'threshold'");
    trial(rules.toString(), "--fields=text").succeeded();
  }

  @Test
  void anAuditTakesNoInterimResult() {
    assertThat(Cli.run("entities", "--help").out() + Cli.run("entities", "show", "--help").out())
        .contains("--run")
        .doesNotContain("--interim");
    assertThat(Cli.run("audit", "--interim", "--url=" + cluster.url).err()).contains("--interim");
  }

  @Test
  void aTrialChangesNothing() throws Exception {
    JsonNode before = cluster.get("summary");

    assertThat(trial("--threshold=0.9", "--json").succeeded().json().at("/pairs/expected").asInt())
        .isEqualTo(2);

    assertThat(cluster.get("summary")).isEqualTo(before);
    assertThat(cluster.get("settings").path("threshold").asText()).isEqualTo("0.8");
  }

  @Test
  void eachRuleHasItsPairsAndExamples() throws Exception {
    Path rules =
        Files.writeString(
            folder.resolve("rules.json"),
            """
            [{"name": "deeds", "where": {"kind": ["deed"]}, "fields": ["text"]},
             {"name": "parcels", "where": {"kind": ["parcel"]}},
             {"name": "mistyped", "fields": ["txet"]}]
            """);

    assertThat(trial(rules.toString()).succeeded().out())
        .containsSubsequence(
            "Rule deeds",
            "Drew 3 of its 3",
            "Pairs: 3.",
            "0.8462",
            "MILL ROAD",
            "Rule parcels",
            "all in one office",
            "Rule mistyped",
            "No record has tokens",
            "Nothing was changed");
  }

  @Test
  void aHugeForecastKeepsItsBoundsInOrder() throws Exception {
    JsonNode bytes =
        trial("--records=2400000000", "--offices=600", "--json")
            .succeeded()
            .json()
            .at("/night/bytes");

    assertThat(bytes.path("expected").asLong()).isBetween(1L, bytes.path("high").asLong());
  }

  @Test
  void refusesWhatItCannotTry() throws Exception {
    Path broken = Files.writeString(folder.resolve("broken.json"), "[{\"name\": ");
    assertThat(trial(broken.toString()).err()).contains("broken.json");
    assertThat(trial("--threshold=2").err()).contains("A threshold is above 0");
    assertThat(trial("--sample=10001").err()).contains("1 to 10000");
    assertThat(trial("--records=3").err()).contains("includes what is loaded: 6 records in 4");
    assertThat(trial("--offices=30").err()).contains("needs that of 'records'");
    assertThat(
            Cli.run("trial", "--url", cluster.url, "--credential-file", folder.resolve("auditor"))
                .err())
        .contains("(auditor) may not POST /v1/trials");
  }

  private Cli.Outcome trial(String... words) {
    Stream<Object> start =
        Stream.of("trial", "--url", cluster.url, "--credential-file", folder.resolve("admin"));
    return Cli.run(Stream.concat(start, Arrays.stream(words)).toArray());
  }
}
