package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import nearjoin.client.ingest.files.CsvOptions;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.ChangeSink;
import nearjoin.records.rows.IdRule;
import nearjoin.records.rows.RowOptions;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamagedFilesTest {
  private static final FileOptions DEFAULT = FileOptions.DEFAULT;

  @TempDir Path folder;

  @Test
  void gzipThatIsCutOrDamagedWhereAMemberBeginsIsRefusedByName() throws Exception {
    byte[] first = gzip("id,a\n1,x\n");
    byte[] whole = join(first, gzip("2,y\n"));
    assertThat(check(whole, DEFAULT).records()).isEqualTo(2);
    for (int zeros : List.of(1, 20_000)) {
      assertThat(check(join(whole, new byte[zeros]), DEFAULT).faults().lines())
          .singleElement()
          .asString()
          .contains("add --zero-padded");
      var accepting =
          new FileOptions(DEFAULT.rows(), DEFAULT.csv(), UTF_8, true, false, false, null, true);
      FileCheck.Result padded = check(join(whole, new byte[zeros]), accepting);
      assertThat(padded.records()).isEqualTo(2);
      assertThat(padded.faults().lines()).isEmpty();
    }

    List<byte[]> damaged = new ArrayList<>();
    IntStream.range(2, whole.length)
        .filter(length -> length != first.length)
        .forEach(length -> damaged.add(Arrays.copyOf(whole, length)));
    damaged.add(join(join(first, new byte[20]), gzip("2,y\n")));
    damaged.add(join(first, "2,y\n".getBytes(UTF_8)));
    for (byte[] bytes : damaged) {
      assertThat(check(bytes, DEFAULT).faults().lines())
          .singleElement()
          .asString()
          .contains("a.csv", "cut short or damaged");
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 1, windows-1252", "1, 20, windows-1252", "20, 1, GBK"})
  void aFileThatIsUtf8InPartIsRefused(int inUtf8, int inOther, String name) throws Exception {
    Charset other = Charset.forName(name);
    byte[] mixed =
        join(
            ("id,a\n" + rows(0, inUtf8, "Renée")).getBytes(UTF_8),
            rows(inUtf8, inUtf8 + inOther, "José").getBytes(other));
    assertThat(check(mixed, in(other)).faults().lines())
        .singleElement()
        .asString()
        .contains("Line 2 has UTF-8 text, but line " + (inUtf8 + 2));
  }

  @ParameterizedTest
  @CsvSource({"„Fuß“ Müller Díaz, windows-1252", "Рівне Рига, windows-1251", "联通 信义 中山, GBK"})
  void bytesThatAreUtf8ByChanceAreNot(String text, String name) throws Exception {
    Charset other = Charset.forName(name);
    List<ValidRecord> read = new ArrayList<>();
    write(("id,a\n" + rows(0, 1, text)).getBytes(other)).read(in(other), into(read));
    assertThat(read.getFirst().fields()).asString(UTF_8).contains(text);
  }

  @ParameterizedTest
  @CsvSource({
    "d’Arc, windows-1252, ISO-8859-1",
    "€ 40, windows-1252, ISO-8859-15",
    "Šťastný, windows-1250, ISO-8859-2"
  })
  void aWindowsFileIsNotReadAsControlCharacters(String text, String real, String stated)
      throws Exception {
    byte[] file = ("id,a\n1," + text + "\n").getBytes(Charset.forName(real));
    assertThat(check(file, in(Charset.forName(stated))).faults().lines())
        .singleElement()
        .asString()
        .contains("a.csv:2", "--encoding " + real);
    assertThat(check(file, in(Charset.forName(real))).records()).isEqualTo(1);
  }

  @Test
  void aFileOfZerosIsNoEmptyTable() throws Exception {
    assertThat(check(new byte[4096], DEFAULT).faults().lines().getFirst()).contains("zero bytes");
  }

  @Test
  void aWordThatLooksLikeUtf8IsReadAsItsUserSays() throws Exception {
    Charset slovak = Charset.forName("windows-1250");
    byte[] file = "id,a\n1,Kováč\n2,PÄŤ\n".getBytes(slovak);
    assertThat(check(file, in(slovak)).faults().lines().getFirst()).contains("--no-utf8");

    List<ValidRecord> read = new ArrayList<>();
    var told =
        new FileOptions(
            RowOptions.DEFAULT, CsvOptions.DEFAULT, slovak, false, false, false, null, false);
    write(file).read(told, into(read));
    assertThat(read.getLast().fields()).asString(UTF_8).contains("PÄŤ");
  }

  @Test
  void aShortFileThatFitsBothEncodingsIsRefused() throws Exception {
    Charset gbk = Charset.forName("GBK");
    assertThat(check("id,a\n1,谢伟\n2,叶莹\n".getBytes(gbk), in(gbk)).faults().lines())
        .singleElement()
        .asString()
        .contains("may be UTF-8 or GBK");
  }

  @Test
  void aFileThatChangesAfterItsCheckGivesNothingUnchecked() throws Exception {
    String whole = "id,price\n" + rows(0, 20_000, "250000");
    Path file = folder.resolve("a.csv");
    for (String later :
        List.of(
            whole.substring(0, whole.indexOf("15000,250000") + 8),
            whole.substring(0, 1 << 16),
            whole.replace("19000,250000", "19000,999999"),
            whole + "20000,1\n")) {
      OfficeInput input = write(whole.getBytes(UTF_8)).pin(DEFAULT);
      Files.move(Files.writeString(folder.resolve("next"), later), file, ATOMIC_MOVE);

      List<ValidRecord> read = new ArrayList<>();
      assertThatThrownBy(() -> input.read(into(read))).hasMessageContaining("changed while");
      assertThat(read).allMatch(it -> new String(it.fields(), UTF_8).contains("250000"));
    }
  }

  @Test
  void jsonKeepsItsOwnIdsIfAnotherFileHasTheIdColumn() throws Exception {
    var byPin = new RowOptions(new IdRule(List.of(List.of("pin")), ""), List.of(), CellRules.NONE);
    var options = new FileOptions(byPin, DEFAULT.csv(), UTF_8, false);
    Files.writeString(folder.resolve("b.jsonl"), "{\"id\":1}");
    for (String header : List.of("pin", "parcel")) {
      write((header + ",a\n1,x\n").getBytes(UTF_8));
      RecordFolder both = RecordFolder.scan(folder);
      OfficeFiles json = both.offices().get("b");
      FileCheck.Result found = FileCheck.of(json.pin(options), new LongAdder());
      assertThat(found.keptOwnIds()).isTrue();

      new NamedIdColumn(both, options).explainLackIn(json, found);
      assertThat(found.faults().count()).isEqualTo(header.equals("pin") ? 0 : 1);
    }
  }

  private static String rows(int from, int to, String value) {
    return IntStream.range(from, to).mapToObj(id -> id + "," + value + "\n").collect(joining());
  }

  private static FileOptions in(Charset encoding) {
    return new FileOptions(DEFAULT.rows(), DEFAULT.csv(), encoding, false);
  }

  private static ChangeSink into(List<ValidRecord> records) {
    return new ChangeSink() {
      @Override
      public void put(ValidRecord record) {
        records.add(record);
      }

      @Override
      public void delete(String id) {
        throw new AssertionError(id);
      }
    };
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static byte[] join(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  private OfficeFiles write(byte[] bytes) throws IOException {
    return new OfficeFiles(Files.write(folder.resolve("a.csv"), bytes), null);
  }

  private FileCheck.Result check(byte[] bytes, FileOptions options) throws Exception {
    return FileCheck.of(write(bytes).pin(options), new LongAdder());
  }
}
