package nearjoin.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import nearjoin.cli.Cli;
import nearjoin.lab.bench.Namespace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BenchCommandTest {
  private static final int TCP_IP_HEADER_BYTES = 52;
  private static final int UDP_IP_HEADER_BYTES = 28;

  @TempDir Path folder;

  @Test
  void checksEachRunAndCountsItsBytesFromOutside() throws Exception {
    JsonNode report =
        Cli.run(
                "bench",
                "--records=4000",
                "--offices=2",
                "--days=1",
                "--probe",
                "--json",
                "--in",
                folder)
            .succeeded()
            .json();

    assertThat(report.path("exact").asBoolean()).isTrue();
    assertThat(report.at("/runs/1/check/found/pairs").asLong()).isGreaterThan(20);
    assertThat(report.at("/runs/1/changes_under_zstd/bytes").asLong()).isPositive();
    assertThat(report.at("/alternative/smallest_bytes").asLong()).isPositive();
    assertThat(report.at("/runs/0/measured/records").asLong()).isEqualTo(4000);
    assertThat(report.at("/runs/0/measured/disturbances/0").asText()).contains("single write");
    assertThat(report.at("/restart/seconds").asDouble()).isPositive();
    assertThat(folder).isEmptyDirectory();

    assumeTrue(Namespace.obstacle().isEmpty(), "no network namespace can be made here");
    assertThat(report.at("/runs/1/measured/outside/bytes_with_the_day").asLong()).isPositive();
    JsonNode first = report.at("/runs/0/measured");
    long datagrams = first.at("/outside/datagrams").asLong();
    long headers =
        TCP_IP_HEADER_BYTES * (first.at("/outside/packets").asLong() - datagrams)
            + UDP_IP_HEADER_BYTES * datagrams;
    assertThat(first.at("/outside/bytes").asLong() - headers)
        .isCloseTo(first.at("/own/bytes").asLong(), withinPercentage(10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"single", "batches", "sync"})
  void aWorkingDayLeavesTheRecordsThatABulkLoadWould(String manner) throws Exception {
    JsonNode report =
        Cli.run(
                "bench",
                "--records=4000",
                "--offices=2",
                "--days=1",
                "--working-day=" + manner,
                "--write-rate=100",
                "--no-baselines",
                "--json",
                "--in",
                folder)
            .succeeded()
            .json();

    assertThat(report.path("exact").asBoolean()).isTrue();
    long requests = report.at("/runs/1/writes/requests").asLong();
    assertThat(requests > 30).isEqualTo(manner.equals("single"));

    assumeTrue(Namespace.obstacle().isEmpty(), "no network namespace can be made here");
    assertThat(report.at("/runs/1/measured/outside/bytes_before").asLong()).isPositive();
  }

  @Test
  void checksThePairsOfEveryRule(@TempDir Path files) throws Exception {
    Path rules = TwoRules.writeRules(files);

    JsonNode report =
        Cli.run(
                "bench",
                TwoRules.writeRecords(files, "Mill Lane"),
                "--rules",
                rules,
                "--hubs=1",
                "--json",
                "--in",
                folder)
            .succeeded()
            .json();

    assertThat(report.path("exact").asBoolean()).isTrue();
    assertThat(report.at("/runs/0/check/found/pairs").asLong()).isEqualTo(3);
  }
}
