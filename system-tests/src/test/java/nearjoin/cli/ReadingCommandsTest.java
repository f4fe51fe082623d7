package nearjoin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.cli.command.ExitCode;
import org.apache.commons.csv.CSVFormat;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadingCommandsTest {
  private static final List<String> FORMULAS =
      List.of("=1+1", " =A1", "@SUM(1)", "-2+3", "'=1+1", "＝1");
  private static final List<String> PLAIN = List.of("-Xk2_9", "+4930", "007", "(old)", "'a");

  @TempDir static Path folder;
  private static InProcessCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new InProcessCluster(folder);
    int number = 0;
    for (String id : Stream.concat(FORMULAS.stream(), PLAIN.stream()).toList()) {
      String fields = "{\"owner\":\"name" + number + "\"}";
      cluster.run("record", "put", "--", NORTH, id, fields).succeeded();
      cluster.run("record", "put", SOUTH, "s" + number++, fields).succeeded();
    }
    cluster.run("run").succeeded();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aPipeGetsExactIdsAndAFileGetsNoFormula() throws IOException {
    String exact = cluster.run("pairs").succeeded().out();
    assertThat(ids(exact)).containsAll(FORMULAS).containsAll(PLAIN);

    Cli.Outcome saved = pairsIntoFile();
    assertThat(ids(saved.out()))
        .containsAll(PLAIN)
        .containsAll(FORMULAS.stream().map(id -> "'" + id.replace(" =", " '=")).toList());
    assertThat(saved.err()).contains("--format csv");
    assertThat(pairsIntoFile("--format=csv").out()).isEqualTo(exact);
  }

  @Test
  void aRecordCanBeReadAsARunSawIt() {
    cluster.run("record", "put", SOUTH, "s0", "{\"owner\":\"later\"}").succeeded();
    assertThat(cluster.run("record", "get", SOUTH, "s0").out()).contains("later");
    assertThat(cluster.run("record", "get", SOUTH, "s0", "--run=1").out()).contains("name0");
    assertThat(cluster.run("record", "get", SOUTH, "s0", "--run=7").exitCode())
        .isEqualTo(ExitCode.NOT_FOUND);
  }

  @Test
  void anUnknownOfficeOrIdIsNotFound() {
    assertThat(cluster.run("partners", NORTH, "7").exitCode()).isEqualTo(ExitCode.NOT_FOUND);
    assertThat(cluster.run("partners", "north", "007").exitCode()).isEqualTo(ExitCode.NOT_FOUND);
    assertThat(cluster.run("pairs", "--office=OFFICE-0000").exitCode())
        .isEqualTo(ExitCode.NOT_FOUND);
  }

  @Test
  void recordsAreComparedListedAndExported() {
    assertThat(cluster.run("compare", NORTH, "007", SOUTH, "s1").succeeded().out())
        .containsSubsequence(
            "No pair in run 1", "0 of 2 tokens", "007: NAME8", "s1: NAME1", "held both");
    assertThat(cluster.run("clusters", "--members=2", "--max-size=2").out().lines())
        .hasSize(1 + 22);
    assertThat(cluster.run("export", "worklist", "--fields=owner").succeeded().out())
        .contains("\"name8\",\"name8\"");
  }

  private static Cli.Outcome pairsIntoFile(String... options) throws IOException {
    Path file = folder.resolve("pairs.csv");
    ByteArrayOutputStream err = new ByteArrayOutputStream();
    String[] command =
        Stream.concat(Stream.of("pairs", "--cluster=" + folder), Stream.of(options))
            .toArray(String[]::new);
    try (FileOutputStream out = new FileOutputStream(file.toFile())) {
      int exitCode = Main.run(InputStream.nullInputStream(), out, err, command);
      return new Cli.Outcome(exitCode, Files.readString(file), err.toString(UTF_8)).succeeded();
    }
  }

  private static List<String> ids(String csv) throws IOException {
    return CSVFormat.RFC4180.parse(new StringReader(csv)).stream().map(row -> row.get(1)).toList();
  }
}
