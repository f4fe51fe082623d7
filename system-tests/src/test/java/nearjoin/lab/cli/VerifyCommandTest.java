package nearjoin.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.Cli.Outcome;
import nearjoin.cli.command.ExitCode;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One run of real node processes, on two days of generated files, at another threshold. */
class VerifyCommandTest {
  @TempDir static Path data;
  @TempDir static Path cluster;

  @BeforeAll
  static void publishRun() {
    Cli.run("generate", data, "--records=2000", "--offices=2", "--days=1").succeeded();
    Cli.run("cluster", "up", cluster, "--offices=2", "--threshold=0.9").succeeded();
    Cli.run("load", "--cluster", cluster, data.resolve("day-0")).succeeded();
    for (String office : List.of("office-0000", "office-0001")) {
      Cli.run(
              "feed",
              "--cluster",
              cluster,
              "--records=2000",
              "--offices=2",
              "--days=1",
              "--day=1",
              "--office",
              office)
          .succeeded();
    }
    Cli.run("run", "--cluster", cluster).succeeded();
  }

  @AfterAll
  static void stopNodes() {
    Cli.run("cluster", "down", cluster).succeeded();
  }

  @Test
  void passesWithTheFoldersThatWereLoaded() {
    Outcome outcome =
        Cli.run("verify", "--cluster", cluster, data.resolve("day-0"), data.resolve("day-1"));

    assertThat(outcome.succeeded().out()).matches("Exact: [1-9].*\n");
  }

  @Test
  void passesWithTheGeneratorsOptions() {
    Outcome outcome =
        Cli.run("verify", "--cluster", cluster, "--records=2000", "--offices=2", "--days=1");

    assertThat(outcome.succeeded().out()).startsWith("Exact");
  }

  @Test
  void namesThePairsThatDifferFromOtherRecords() {
    Outcome outcome = Cli.run("verify", "--cluster", cluster, "--records=1500", "--offices=2");

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.CHECK_FAILED);
    assertThat(outcome.out()).contains("WRONG", "missing: office-0000", "false:   office-0000");
    assertThat(outcome.err()).contains("this input has 1,500");
  }

  @Test
  void findsThePlantedPairsOfItsOwnWorkloadOnly() {
    List<String> check =
        List.of(
            "verify",
            "--planted",
            "--cluster=" + cluster,
            "--records=2000",
            "--offices=2",
            "--days=1");

    assertThat(Cli.run(check.toArray()).succeeded().out()).matches("Complete: [1-9].*\n");
    Outcome other = Cli.run(Stream.concat(check.stream(), Stream.of("--seed=2")).toArray());
    assertThat(other.exitCode()).isEqualTo(ExitCode.CHECK_FAILED);
    assertThat(other.out()).contains("WRONG", "missing: office-000");
  }

  @Test
  void anAuditOfEveryRecordComparesEachPairFromBothEnds() throws Exception {
    long pairs = Cli.run("runs", "--cluster", cluster, "--json").json().findValue("pairs").asLong();

    JsonNode report =
        Cli.run("audit", "--cluster", cluster, "--sample=5000", "--json").succeeded().json();

    assertThat(report.path("pairs_compared").asLong()).isPositive().isEqualTo(2 * pairs);
    assertThat(report.path("bytes_moved").asLong()).isPositive();
    assertThat(Cli.run("audit", "--cluster", cluster).succeeded().out()).contains("agrees", "95%");
    assertThat(Cli.run("audit", "--cluster", cluster, "--sample=0").exitCode())
        .isEqualTo(ExitCode.BAD_INPUT);
    assertThat(Cli.run("audit", "--cluster", cluster, "--run=9").exitCode())
        .isEqualTo(ExitCode.NOT_FOUND);
  }

  @Test
  void tellsAPairUnderOneRuleFromTheSameRecordsUnderAnother(@TempDir Path files) throws Exception {
    Path records = TwoRules.writeRecords(files, "Mill Lane");
    Path ruled = files.resolve("cluster");
    Cli.run("cluster", "up", ruled, "--offices-from", records).succeeded();
    try {
      Cli.run("load", "--cluster", ruled, records).succeeded();
      Cli.run("rules", "--cluster", ruled, TwoRules.writeRules(files)).succeeded();
      Cli.run("run", "--cluster", ruled).succeeded();

      assertThat(Cli.run("verify", "--cluster", ruled, records).succeeded().out())
          .startsWith("Exact: 3 ");
      Outcome other =
          Cli.run("verify", "--cluster", ruled, TwoRules.writeRecords(files, "Elm Row"));
      assertThat(other.exitCode()).isEqualTo(ExitCode.CHECK_FAILED);
      assertThat(other.out()).contains("false:", "parcels").doesNotContain("missing:", "people");
    } finally {
      Cli.run("cluster", "down", ruled).succeeded();
    }
  }

  @Test
  void refusesToGuessTheInput() {
    assertThat(Cli.run("verify", "--cluster", cluster).exitCode()).isEqualTo(ExitCode.BAD_INPUT);
  }
}
