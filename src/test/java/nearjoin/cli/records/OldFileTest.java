package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import nearjoin.client.ClusterClient;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OldFileTest {
  @TempDir Path home;

  @ParameterizedTest
  @CsvSource({"--json, --null=N/A", "--null=N/A, --json", "--exclude=note, --null=N/A"})
  void sortedAndUnderOtherOptionsItUndoesNothing(String first, String second) throws Exception {
    try (LoneOffice office = new LoneOffice(home, "north");
        ClusterClient client = office.client()) {
      load(office, "3,Cy,N/A\n2,Bo,x\n1,Ada,y\n", first).succeeded();
      client.office("north").put("1", "{\"owner\":\"Ann\"}".getBytes(UTF_8));
      client.office("north").delete(List.of("2"));

      assertThat(load(office, "1,Ada,y\n2,Bo,x\n3,Cy,N/A\n", second).exitCode())
          .isEqualTo(ExitCode.OVER_LIMIT);
      assertThat(office.records())
          .containsOnlyKeys("1", "3")
          .containsEntry("1", "{\"owner\":\"Ann\"}");
    }
  }

  private Cli.Outcome load(LoneOffice office, String rows, String option) throws IOException {
    Path folder = Files.createDirectories(home.resolve("files"));
    Files.writeString(folder.resolve("north.csv"), "id,owner,note\n" + rows);
    return Cli.run(
        Stream.concat(Stream.of("load", folder, option), office.options().stream()).toArray());
  }
}
