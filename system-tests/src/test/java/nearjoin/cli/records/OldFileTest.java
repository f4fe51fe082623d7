package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import nearjoin.client.ClusterClient;
import nearjoin.client.Guard;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"--escapes", "--quotes=none", "--strip-zeros=id"})
  void packedSortedAndReadAsOtherTextItUndoesNothing(String option) throws Exception {
    try (LoneOffice office = new LoneOffice(home, "north");
        ClusterClient client = office.client()) {
      load(office, "03,Cy,\\N\n2,\"Bo\",x\n", "--json").succeeded();
      client.office("north").delete(List.of("2"));

      Path packed = home.resolve("north.csv.gz");
      try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
        out.write("id,owner,note\r\n2,\"Bo\",x\r\n03,Cy,\\N\r\n".getBytes(UTF_8));
      }
      assertThat(load(office, packed, option).exitCode()).isEqualTo(ExitCode.OVER_LIMIT);
      assertThat(office.records()).doesNotContainKey("2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--json", "--null=x", "--escapes"})
  void aLoadUnderOtherIdsDoesNotMakeItNew(String option) throws Exception {
    try (LoneOffice office = new LoneOffice(home, "north");
        ClusterClient client = office.client()) {
      String rows = "02,Bo,x\n01,Ada,\\N\n";
      load(office, rows, "--json").succeeded();
      client.office("north").put("01", "{\"owner\":\"Ann\"}".getBytes(UTF_8));
      load(office, rows, "--strip-zeros=id").succeeded();

      assertThat(load(office, "01,Ada,\\N\n02,Bo,x\n", option).exitCode())
          .isEqualTo(ExitCode.OVER_LIMIT);
      assertThat(office.records()).containsEntry("01", "{\"owner\":\"Ann\"}");
    }
  }

  @Test
  void indentedJsonWhoseRecordsExchangeValuesIsNew() throws Exception {
    try (LoneOffice office = new LoneOffice(home, "north")) {
      for (String states : List.of("ab", "cc", "ba")) {
        String json =
            "[{\n\"id\":1,\"at\":\"1 Old Mill Lane\",\n\"state\":\"%c\"\n},{\n\"id\":2,\"at\":\"2 Long Elm Road\",\n\"state\":\"%c\"\n}]"
                .formatted(states.charAt(0), states.charAt(1));
        load(office, Files.writeString(home.resolve("north.json"), json), "--json").succeeded();
      }
      assertThat(office.records().get("1")).contains("\"state\":\"b\"");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--json", "--exclude=note"})
  void aRecordThatItsOwnDeletionsWithdrewStaysAway(String first) throws Exception {
    try (LoneOffice office = new LoneOffice(home, "north")) {
      String rows = "1,Ada,y\n2,Bo,x\n";
      load(office, rows, first).succeeded();
      Path deletions = Files.writeString(home.resolve("files/north.deletes"), "2\n");
      load(office, rows, first).succeeded();
      office.beforeEachCall(
          call -> {
            if (call.matches("POST .*/deletions")) {
              throw new NearjoinException(ErrorCode.DISK_FAILED, "The load breaks off.");
            }
          });
      assertThat(load(office, rows, first).err()).contains("breaks off");

      Files.delete(deletions);
      assertThat(load(office, rows, "--null=y").exitCode()).isEqualTo(ExitCode.OVER_LIMIT);
      assertThat(office.records()).containsOnlyKeys("1");
    }
  }

  @Test
  void eachLoadOfDeletionsStopsAWriteThatLookedBeforeIt() throws Exception {
    try (LoneOffice office = new LoneOffice(home, "north");
        ClusterClient client = office.client()) {
      load(office, "1,Ada,y\n", "--json").succeeded();
      Path deletions = Files.writeString(home.resolve("north.deletes"), "1\n");
      for (int night = 0; night < 4; night++) {
        Guard guard = Guard.after(client.office("north").size());
        load(office, deletions, "--json").succeeded();
        client
            .office("north")
            .under(guard)
            .write("{\"id\":\"1\",\"owner\":\"Ada\"}\n".getBytes(UTF_8));
        assertThat(office.records()).isEmpty();
      }
    }
  }

  private Cli.Outcome load(LoneOffice office, String rows, String option) throws IOException {
    Path folder = Files.createDirectories(home.resolve("files"));
    Files.writeString(folder.resolve("north.csv"), "id,owner,note\n" + rows);
    return load(office, folder, option);
  }

  private static Cli.Outcome load(LoneOffice office, Path path, String option) throws IOException {
    return Cli.run(
        Stream.concat(Stream.of("load", path, option), office.options().stream()).toArray());
  }
}
