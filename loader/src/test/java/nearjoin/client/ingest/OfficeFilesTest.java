package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.ChangeSink;
import nearjoin.records.rows.IdRule;
import nearjoin.records.rows.RowOptions;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class OfficeFilesTest {
  private static final FileOptions DEFAULT = FileOptions.DEFAULT;
  private static final List<String> TWO_RECORDS =
      List.of(
          "{\"id\":\"007\",\"owner\":\"Díaz, R;\\t\\\"Ren\\\"\",\"lot\":\"1\\n2\"}",
          "{\"id\":\"7\",\"owner\":\"Ada\"}");
  private static final String DIAZ = "\"Díaz, R;\t\"\"Ren\"\"\"";
  private static final String CSV = "id,owner,lot\n007," + DIAZ + ",\"1\n2\"\n7,Ada,\n";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        CSV,
        "\ufeff" + CSV,
        "id;owner;lot\r\n007;" + DIAZ + ";\"1\n2\"\r\n7;Ada;",
        "id\towner\tlot\r007\t" + DIAZ + "\t\"1\n2\"\r7\tAda\t\r",
        "id\towner\tlot\n007\t" + DIAZ + "\t\"1\n2\"\n7\tAda\t\n",
        "Parcels; spring 2019,,\n\n,,\n" + CSV + ",,\n \n",
        "owner, ID , lot\n" + DIAZ + ", 007, \"1\n2\"\nAda, 7, \n",
        "\"id\",\"owner\",\"lot\"\n007," + DIAZ + ",\"1\n2\"\nid,owner,lot\n7,Ada,\n",
      })
  void readsCsvAsPeopleSaveIt(String text) throws Exception {
    assertThat(read("a.csv", text.getBytes(UTF_8), DEFAULT)).isEqualTo(TWO_RECORDS);
  }

  @Test
  void takesTheEncodingFromTheMarkOrTheOption() throws Exception {
    var latin = new FileOptions(DEFAULT.rows(), DEFAULT.csv(), ISO_8859_1, false);
    assertThat(read("a.csv", CSV.getBytes(ISO_8859_1), latin)).isEqualTo(TWO_RECORDS);
    assertThat(read("a.csv", ("\ufeff" + CSV).getBytes(UTF_16LE), latin)).isEqualTo(TWO_RECORDS);
  }

  @Test
  void keepsEveryColumnWhenNamesAreMissingOrTaken() throws Exception {
    var id = new IdRule(List.of(List.of("parcel"), List.of("PIN #")), "");
    var byPin =
        new FileOptions(new RowOptions(id, List.of(), CellRules.NONE), DEFAULT.csv(), UTF_8, false);
    assertThat(read("a.CSV", "id|Pin #||x|x\n1|2|3|4|5\n".getBytes(UTF_8), byPin))
        .containsExactly(
            "{\"id\":\"2\",\"id (2)\":\"1\",\"column 3\":\"3\",\"x\":\"4\",\"x (2)\":\"5\"}");
  }

  @Test
  void readsJsonLinesAndThenDeletions() throws Exception {
    Files.writeString(folder.resolve("a.deletes"), "\ufeff007\r\n\r\nx y");
    String lines = "\ufeff" + String.join("\r\n\r\n", TWO_RECORDS);
    assertThat(read("a.jsonl", lines.getBytes(UTF_8), DEFAULT))
        .containsExactly(TWO_RECORDS.get(0), TWO_RECORDS.get(1), "-007", "-x y");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.jsonl", "a.deletes"})
  void filesMayBeEmpty(String name) throws Exception {
    assertThat(read(name, new byte[0], DEFAULT)).isEmpty();
  }

  static Stream<Arguments> faults() {
    String farDown = "id,a\n" + "\n".repeat(20_000);
    return Stream.of(
        Arguments.of("a.csv", farDown + "1,Díaz\n", "a.csv:20002: These bytes are not UTF-8"),
        Arguments.of("a.csv", "Año,id\n", "a.csv: Line 1: These bytes are not UTF-8"),
        Arguments.of("a.csv", "id,a\n1,\"x\ny\"\n2,b,c\n", "a.csv:4: The row has 3 cells"),
        Arguments.of("a.csv", "id,a\n1\n", "a.csv:2: The row has 1 cells"),
        Arguments.of("a.csv", "id,a\n,Ada\n", "a.csv:2: The id is empty"),
        Arguments.of("a.csv", "id,a\n1,b\n2,\"open\n3,c\n", "a.csv:3: A quoted cell has no"),
        Arguments.of("a.csv", "id,a\n1,\"" + "x\n".repeat(2_000_000), "a.csv:2: The record is far"),
        Arguments.of("a.csv", "Title\nParcel;Owner\n", "--id-column. Line 2 has 'Parcel', 'Owner'"),
        Arguments.of("a.csv", "id^a\n1^b\n", "--delimiter"),
        Arguments.of("a.csv", "id,a;id\n", "under two delimiters"),
        Arguments.of("a.csv", "pin,state\n1,ID\n2,WI\n", "line 1 may be the header"),
        Arguments.of("a.csv", "Id,ID\n1,2\n", "Exactly one column"),
        Arguments.of("a.csv", "id,a\n1,b\n2,c\n1,d\n", "a.csv:4: The id '1' is on line 2 too"),
        Arguments.of("a.jsonl", "{\"id\":1}\n\n{\"id\":\"é\"}", "a.jsonl:3: These bytes are not"),
        Arguments.of("a.jsonl", "{\"id\":1}\n{\"id\":2", "a.jsonl:2: The record ends before"),
        Arguments.of("a.deletes", "1\n2\t3\n", "a.deletes:2: The id has"));
  }

  @ParameterizedTest(name = "{2}")
  @MethodSource("faults")
  void namesTheLineAndTheCause(String name, String latin1, String message) throws Exception {
    assertThat(check(name, latin1.getBytes(ISO_8859_1)).faults().lines())
        .singleElement()
        .asString()
        .contains(message);
  }

  @Test
  void reportsSeveralFaultsAtOnceAndNotesATitle() throws Exception {
    FileCheck.Result found = check("a.csv", ("Title\nid,a\n" + "1\n".repeat(12)).getBytes(UTF_8));
    assertThat(found.faults().lines()).hasSize(11).endsWith("... and 2 more.");
    assertThat(found.notes().lines()).singleElement().asString().contains("header on line 2");
  }

  @Test
  void notesARowOfTotals() throws Exception {
    assertThat(check("a.csv", "id,a\n1,2\nTotal,2\n".getBytes(UTF_8)).notes().lines())
        .singleElement()
        .asString()
        .contains("Line 3 is a footer");
  }

  @Test
  void damagedCsvGivesRecordsOrFaultsAndNeverAnException() throws Exception {
    Random random = new Random(1);
    for (int round = 0; round < 1_000; round++) {
      byte[] bytes = CSV.getBytes(UTF_8);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      bytes[random.nextInt(bytes.length)] = bytes[random.nextInt(bytes.length)];
      FileCheck.Result found = check("a.csv", bytes);
      assertThat(found.records() + found.faults().count()).isPositive();
    }
  }

  @Test
  void refusesFoldersThatAreUnclear() throws Exception {
    Files.createDirectory(folder.resolve("day-0"));
    assertThatThrownBy(() -> RecordFolder.scan(folder)).hasMessageContaining("day-0");

    for (String name : List.of("a.csv", "b.xls", "manifest.json", ".hidden.csv", "~$a.csv")) {
      Files.createFile(folder.resolve(name));
    }
    RecordFolder found = RecordFolder.scan(folder);
    assertThat(found.offices()).containsOnlyKeys("a");
    assertThatThrownBy(() -> found.requireNoneLeftOut(List.of("a", "b")))
        .hasMessageContaining("b.xls");

    Files.createFile(folder.resolve("a.jsonl"));
    assertThatThrownBy(() -> RecordFolder.scan(folder)).hasMessageContaining("same office");
  }

  private OfficeFiles write(String name, byte[] bytes) throws Exception {
    Files.write(folder.resolve(name), bytes);
    return RecordFolder.scan(folder).offices().get("a");
  }

  private FileCheck.Result check(String name, byte[] bytes) throws Exception {
    return FileCheck.of(write(name, bytes).pin(DEFAULT), new LongAdder());
  }

  private List<String> read(String name, byte[] bytes, FileOptions options) throws Exception {
    List<String> changes = new ArrayList<>();
    write(name, bytes)
        .read(
            options,
            new ChangeSink() {
              @Override
              public void put(ValidRecord record) {
                changes.add(new String(record.toJson(), UTF_8));
              }

              @Override
              public void delete(String id) {
                changes.add("-" + id);
              }
            });
    return changes;
  }
}
