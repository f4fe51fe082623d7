package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.cli.command.ExitCode;
import nearjoin.config.ClusterAccess;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.Oracle;
import nearjoin.lab.oracle.Pair;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job as a user does it: commands, files, and one real process a node. */
class EndToEndTest {
  private static final int RECORDS = 8_000;
  private static final int OFFICES = 4;
  private static final long SEED = 11;

  private final Workload workload =
      new Workload(
          WorkloadSpec.of(RECORDS, OFFICES, Profile.REGIONAL, SEED)
              .withDays(List.of(DayKind.ORDINARY)));

  @TempDir Path folder;
  private Path cluster;
  private Path data;

  @BeforeEach
  void generateAndStart() {
    cluster = folder.resolve("cluster");
    data = folder.resolve("data");
    Cli.run(
            "generate",
            data,
            "--records",
            RECORDS,
            "--offices",
            OFFICES,
            "--seed",
            SEED,
            "--days",
            1)
        .succeeded();
    Cli.run("cluster", "up", cluster, "--offices-from", data.resolve("day-0")).succeeded();
  }

  @AfterEach
  void stop() {
    Cli.run("cluster", "down", cluster).succeeded();
  }

  @Test
  void everyCompleteRunHasExactlyTheOraclesPairs() throws Exception {
    assertThat(call("pairs").exitCode()).isEqualTo(ExitCode.NOT_FOUND);
    loadAndRun(0);
    loadAndRun(1);
    assertThat(pairs("--run", 1)).containsExactlyInAnyOrderElementsOf(expected(0));

    Pair broken = expected(1).getFirst();
    String record = call("record", "get", broken.officeA(), broken.idA()).succeeded().out();
    call("record", "delete", broken.officeA(), broken.idA()).succeeded();
    assertThat(call("record", "get", broken.officeA(), broken.idA()).exitCode())
        .isEqualTo(ExitCode.NOT_FOUND);
    failARunWhileAnOfficeIsDown();
    assertThat(pairs()).containsExactlyInAnyOrderElementsOf(expected(1));

    Cli.run("cluster", "up", cluster).succeeded();
    call("run").succeeded();
    assertThat(pairs()).isSubsetOf(expected(1)).doesNotContain(broken);
    call("record", "put", broken.officeA(), broken.idA(), record).succeeded();
    JsonNode run = call("run", "--key", "mine", "--json").succeeded().json();
    assertThat(pairs()).containsExactlyInAnyOrderElementsOf(expected(1));
    assertThat(call("run", "--key", "mine", "--json").json().path("run"))
        .isEqualTo(run.path("run"));
  }

  private void loadAndRun(int day) throws IOException {
    loadKnowingOneVoter(data.resolve("day-" + day));
    JsonNode run = call("run", "--json").succeeded().json();
    List<Pair> expected = expected(day);
    assertThat(pairs()).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected);
    assertThat(run.path("state").asText()).isEqualTo("complete");
    assertThat(run.path("pairs").asInt()).isEqualTo(expected.size());
    assertThat(run.path("records").asInt()).isEqualTo(oracle(day).records());
    assertThat(run.path("cutoff").fieldNames())
        .toIterable()
        .containsExactlyElementsOf(workload.offices());
    for (String field : List.of("run", "data_bytes", "bytes_moved", "seconds")) {
      assertThat(run.path(field).asDouble()).as(field).isPositive();
    }
  }

  /** As the admin of a deployed cluster does, who has no list of the offices' addresses. */
  private void loadKnowingOneVoter(Path day) {
    ClusterAccess access = ClusterAccess.read(cluster);
    URI voter = access.offices().get(access.voters().getFirst());
    Cli.run("load", day, "--url", voter, "--credential-file", access.tokenFile()).succeeded();
  }

  private void failARunWhileAnOfficeIsDown() throws Exception {
    JsonNode victim = lastNode();
    assertThat(victim.path("up").asBoolean()).isTrue();
    ProcessHandle process = ProcessHandle.of(victim.path("pid").asLong()).orElseThrow();
    process.destroyForcibly();
    process.onExit().get();

    Cli.Outcome failed = call("run", "--deadline", "2s", "--json");
    assertThat(failed.exitCode()).isEqualTo(ExitCode.RUN_FAILED);
    assertThat(failed.json().path("state").asText()).isEqualTo("failed");
    assertThat(failed.json().path("failure").asText()).contains(victim.path("office").asText());
    assertThat(lastNode().path("up").asBoolean()).isFalse();
    Cli.Outcome status = call("status", "--check");
    assertThat(status.exitCode()).isEqualTo(ExitCode.CHECK_FAILED);
    assertThat(status.out())
        .contains("DOWN", "Start or reconnect " + victim.path("office").asText());
  }

  private JsonNode lastNode() throws IOException {
    return call("status", "--json").succeeded().json().path("nodes").get(OFFICES - 1);
  }

  private Oracle oracle(int day) {
    return new Oracle(Batch.of(workload, day), MatchSettings.DEFAULT);
  }

  private List<Pair> expected(int day) {
    return oracle(day).select(_ -> true);
  }

  private List<Pair> pairs(Object... options) {
    return Listings.parse(
        call(Stream.concat(Stream.of("pairs"), Stream.of(options)).toArray()).succeeded().out());
  }

  private Cli.Outcome call(Object... words) {
    return Cli.run(Stream.concat(Stream.of(words), Stream.of("--cluster", cluster)).toArray());
  }
}
