package nearjoin.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.cli.Cli;
import nearjoin.cli.Cli.Outcome;
import nearjoin.cli.ExitCode;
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
    Cli.run("load", "--cluster", cluster, data.resolve("day-1")).succeeded();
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
  void refusesToGuessTheInput() {
    assertThat(Cli.run("verify", "--cluster", cluster).exitCode()).isEqualTo(ExitCode.BAD_INPUT);
  }
}
