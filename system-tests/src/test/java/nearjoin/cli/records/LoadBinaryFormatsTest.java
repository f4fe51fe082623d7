package nearjoin.cli.records;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.RowWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.workbook.Workbook;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workbooks and Parquet files, beside the same table in CSV. */
class LoadBinaryFormatsTest {
  private static final String OWNER = "Díaz,\t\"R\" \\n\r\nand son";
  private static final String CSV =
      "id,owner,zip,filed,price,deed\n007,\"%s\",06520,2019-04-03,1250.50,18446744073709551615\n8,,,,,\n"
          .formatted(OWNER.replace("\"", "\"\""));

  /** The styles 1, 2 and 3 are a ZIP code, a date and two decimals. */
  private static final String SHEET =
      row(1, text("Deeds of the north"))
          + row(3, text("id", "owner", "zip", "filed", "price", "deed"))
          + row(
              4,
              text("007")
                  + "<c t='s'><v>0</v></c><c s='1'><v>6520</v></c><c s='2'><v>43558</v></c>"
                  + "<c s='3'><f>2501/2</f><v>1250.5</v></c><c><v>18446744073709551615</v></c>")
          + row(5, "<c><v>8</v></c><c r='H5' s='1'/>")
          + row(7, text("Total") + "<c r='E7'><v>1250.5</v></c>");

  @TempDir Path home;
  @TempDir Path folder;
  private LoneOffice office;
  private String application = "Microsoft Excel";
  private boolean awaitsCalculation;
  private boolean calculated = true;
  private boolean hasStyles = true;

  @BeforeEach
  void start() throws IOException {
    office = new LoneOffice(home, "north");
  }

  @AfterEach
  void stop() {
    office.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"xlsx", "UNCOMPRESSED", "SNAPPY", "GZIP", "ZSTD", "LZ4_RAW"})
  void aTableGivesTheRecordsOfItsCsvUnderAnyName(String kind) throws Exception {
    Path file = table(kind);
    load(folder).succeeded();
    Map<String, String> loaded = office.records();
    Path renamed = Files.move(file, folder.resolve("download"));
    assertThat(load(renamed, "--office=north").succeeded().out()).contains("2 records (0 new");

    load(Files.writeString(folder.resolve("north.csv"), CSV), "--force").succeeded();
    assertThat(loaded).containsOnlyKeys("007", "8").isEqualTo(office.records());
  }

  @ParameterizedTest
  @ValueSource(strings = {"xlsx", "SNAPPY"})
  void optionsApplyButLeaveTypedNumbersAlone(String kind) throws Exception {
    load(table(kind), "--decimal-comma", "--strip-zeros=zip", "--exclude=owner,deed,filed")
        .succeeded();
    assertThat(office.records()).containsEntry("007", "{\"zip\":\"6520\",\"price\":\"1250.50\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"xlsx", "SNAPPY"})
  void aDamagedFileIsRefusedAndNeverCrashesTheLoad(String kind) throws Exception {
    Path file = table(kind);
    byte[] whole = Files.readAllBytes(file);
    var random = new Random(48);
    for (int length = 0; length < whole.length; length += 1 + random.nextInt(300)) {
      assertThat(load(Files.write(file, Arrays.copyOf(whole, length))).err())
          .contains("cannot be read as");
    }
    assertThat(office.records()).isEmpty();
    for (int round = 0; round < 40; round++) {
      byte[] damaged = whole.clone();
      damaged[random.nextInt(whole.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Cli.Outcome outcome = load(Files.write(file, damaged), "--force");
      assertThat(outcome.exitCode()).as(outcome.err()).isIn(ExitCode.OK, ExitCode.BAD_INPUT);
    }
  }

  @Test
  void severalSheetsNeedAChoiceAndEachIsAFileOfItsOwn() throws Exception {
    Path file = workbook(SHEET, "", row(1, text("id", "owner")) + row(2, text("8", "Ada")));
    assertThat(load(file).err()).contains("sheets 'S0', 'S2'. Choose one with --sheet");
    assertThat(load(file, "--sheet=S9").err()).contains("no sheet 'S9'");
    load(file, "--sheet=s0").succeeded();
    load(file, "--sheet=S2").succeeded();
    assertThat(office.records()).containsKey("007").containsEntry("8", "{\"owner\":\"Ada\"}");
  }

  @Test
  void aFaultNamesItsRowOrCell() throws Exception {
    assertThat(load(workbook(SHEET.replace("<c><v>8</v></c>", text("007")))).err())
        .contains("north.xlsx:5: The id '007' is on line 4 too");
    assertThat(load(workbook(row(1, text("id") + "<c r='B1'><f>1+1</f><v/></c>"))).err())
        .contains("The formula in B1 has no saved result");
  }

  @Test
  void everyCellOfAnArrayFormulaNeedsItsResult() throws Exception {
    awaitsCalculation = true;
    String rows =
        sheetWith("<c><f t='array' ref='B2:B3'>C2:C3</f><v>42</v></c>")
            + row(3, text("8") + "<c><v>0</v></c>");
    assertThat(load(workbook(rows)).err()).contains("The 0 in B3 may stand for");
    assertThat(office.records()).isEmpty();
    load(workbook(rows.replace("B2:B3", "B2"))).succeeded();
    assertThat(office.records()).containsEntry("8", "{\"value\":\"0\"}");
  }

  @Test
  void noResultCountsInAWorkbookThatWasSavedBeforeItsCalculation() throws Exception {
    calculated = false;
    for (String cell : List.of("<c><f>6*7</f><v>41</v></c>", "<c t='str'><f>A2</f><v>x</v></c>")) {
      assertThat(load(workbook(sheetWith(cell))).err()).contains("B2 may be out of date");
    }
    assertThat(office.records()).isEmpty();
    load(workbook(sheetWith("<c><v>41</v></c>"))).succeeded();
  }

  @Test
  void aZeroIsNoResultInAWorkbookThatAwaitsCalculation() throws Exception {
    String zero = sheetWith("<c><f>SUM(C:C)</f><v>0</v></c>");
    load(workbook(zero)).succeeded();
    awaitsCalculation = true;
    assertThat(load(workbook(zero), "--force").err()).contains("The 0 in B2 may stand for");
    load(workbook(sheetWith("<c><f>6*7</f><v>42</v></c>")), "--force").succeeded();
  }

  @ParameterizedTest
  @CsvSource({
    "false,<c><f>6*7</f></c>,The formula in B2 has no saved result",
    "false,<c t='str'><f>A2</f></c>,The formula in B2 has no saved result",
    "false,<c><f>6*7</f><v/></c>,The formula in B2 has no saved result",
    "true,<c><f>6*7</f><v>0</v></c>,The 0 in B2 may stand for"
  })
  void oneFormulaWithoutAResultIsRefusedAmongOthers(boolean awaits, String cell, String message)
      throws Exception {
    awaitsCalculation = awaits;
    String calculated = row(3, text("8") + "<c><f>6*7</f><v>42</v></c>");
    assertThat(load(workbook(sheetWith(cell) + calculated)).err()).contains(message);
    assertThat(office.records()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyTextAndFalseAreResults(boolean awaits) throws Exception {
    awaitsCalculation = awaits;
    String empty = sheetWith("<c t='str'><f>TRIM(C2)</f><v></v></c>");
    load(workbook(empty)).succeeded();
    load(workbook(empty + row(3, text("8") + "<c t='b'><f>1=2</f><v>0</v></c>"))).succeeded();
    assertThat(office.records()).isEqualTo(Map.of("7", "{}", "8", "{\"value\":\"FALSE\"}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          <c s='2'><v>43558</v></c>                      | 2019-04-03
          <c s=''><v>1.234567890123456e+16</v></c>       | 12345678901234560
          <c><v>1.2345678901234499E+17</v></c>           | 123456789012345000
          <c t='d'><v>2019-04-03T00:00:00</v></c>        | 2019-04-03
          <c t='d'><v>2019-04-03T11:15:00+01:00</v></c>  | 2019-04-03 10:15:00
          <c t='b'><v>false</v></c>                      | FALSE
          <c t='e'><f>1/0</f><v>#NUM!</v></c>            | #NUM!
          <c><f t='shared' si='0'/><v>5</v></c>          | 5
          <c t='inlineStr'><is><t>横浜</t><rPh><t>ヨコハマ</t></rPh></is></c> | 横浜
          <c t='inlineStr'><is> <r> <t>North</t> </r> <r><t>am</t></r></is></c> | Northam
          """)
  void eachFormOfACellGivesItsValue(String cell, String value) throws Exception {
    load(workbook(sheetWith(cell))).succeeded();
    assertThat(office.records()).isEqualTo(Map.of("7", "{\"value\":\"" + value + "\"}"));
  }

  @Test
  void rowsWithoutNumbersCountFromOne() throws Exception {
    String rows =
        Stream.of(
                text("Deeds"),
                "",
                text("street", "town"),
                text("Elm Street", "Ely"),
                text("Mill Lane", "Rye"))
            .map("<row>%s</row>"::formatted)
            .collect(joining());
    load(workbook(rows), "--row-numbers", "--header-line=3").succeeded();
    assertThat(office.records())
        .hasSize(2)
        .containsEntry("1", "{\"street\":\"Elm Street\",\"town\":\"Ely\"}");
  }

  @Test
  void aDecimalCommaChangesOnlyTextOutsideTheId() throws Exception {
    String rows =
        row(1, text("id", "area"))
            + row(2, "<c><v>12.1</v></c>" + text("1.250,5"))
            + row(3, text("12,2") + "<c><v>1.125</v></c>");
    load(workbook(rows), "--decimal-comma").succeeded();
    assertThat(office.records())
        .isEqualTo(Map.of("12.1", "{\"area\":\"1250.5\"}", "12,2", "{\"area\":\"1.125\"}"));
  }

  @Test
  void aDoubtfulCellThatIsNotLoadedStopsNothing() throws Exception {
    load(workbook(sheetWith("<c><f>6*7</f></c>")), "--exclude=value").succeeded();
    assertThat(office.records()).isEqualTo(Map.of("7", "{}"));
  }

  @Test
  void aWholeFileOfAnotherKindIsNotCalledDamaged() throws Exception {
    Path file =
        Files.write(folder.resolve("north.xlsx"), HexFormat.of().parseHex("d0cf11e0a1b11ae1"));
    assertThat(load(file).err()).contains("encrypted");
    try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
      zip.putNextEntry(new ZipEntry("north.csv"));
    }
    assertThat(load(file).err()).contains("unpack it");
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest.json", "north.json"})
  void aManifestBesideParquetIsSkipped(String name) throws Exception {
    table("SNAPPY");
    Files.writeString(folder.resolve(name), "{\"rows\": 2}");
    load(folder).succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "8");
  }

  @Test
  void anOfficesFolderOfPartsIsNotPassedOver() throws Exception {
    Files.createDirectory(folder.resolve("north.parquet"));
    Files.writeString(folder.resolve("north.deletes"), "7\n");
    assertThat(load(folder).err()).contains("north.parquet is named for an office");
  }

  @Test
  void aSheetMayEscapeAnyNumberOfCharacters() throws Exception {
    String formula = "C2&amp;".repeat(110_000) + "C2";
    load(workbook(sheetWith("<c t='str'><f>" + formula + "</f><v/></c>"))).succeeded();
    assertThat(office.records()).containsOnlyKeys("7");
  }

  @Test
  void aSheetOfFormulasWithoutResultsIsNoSpareSheet() throws Exception {
    assertThat(load(workbook(SHEET, row(1, "<c><f>S0!A3</f><v/></c>"))).err())
        .contains("Choose one with --sheet");
  }

  @Test
  void aWorkbookNeedsStylesOnlyIfANumberHasOne() throws Exception {
    hasStyles = false;
    assertThat(load(workbook(sheetWith("<c s='2'><v>43558</v></c>"))).err())
        .contains("The number in B2 has a style");
    load(workbook(sheetWith("<c s='0'><v>43558</v></c>"))).succeeded();
    assertThat(office.records()).isEqualTo(Map.of("7", "{\"value\":\"43558\"}"));
  }

  @ParameterizedTest
  @CsvSource({
    "Microsoft Excel,-364,1,1900-01-01",
    "Microsoft Macintosh Excel,60,59,1900-02-28",
    "LibreOffice/7.4,2,61,1900-03-01"
  })
  void aDayThatProgramsCountDifferentlyIsRefused(String writer, int doubtful, int sure, String day)
      throws Exception {
    application = writer;
    assertThat(load(workbook(sheetWith("<c s='2'><v>" + doubtful + "</v></c>"))).err())
        .contains("The date in B2 is in doubt");
    load(workbook(sheetWith("<c s='2'><v>" + sure + "</v></c>"))).succeeded();
    assertThat(office.records()).containsEntry("7", "{\"value\":\"" + day + "\"}");
  }

  @Test
  void manyDifferentImpossibleDaysShowCodes() throws Exception {
    var codes = new StringBuilder(row(1, text("id", "entry")));
    IntStream.rangeClosed(1, 40)
        .forEach(n -> codes.append(row(n + 1, text("d" + n, n + "/7/2019"))));
    assertThat(load(workbook(codes.toString()), "--dates=dmy").err())
        .contains(
            "'entry' has 1/7/2019", "Add --date-columns 'entry', without any that hold codes");
    assertThat(office.records()).isEmpty();
    String withPlaceholders = codes.toString().replaceAll("(3[2-9]|40)/7/2019", "31/12/9999");
    load(workbook(withPlaceholders), "--dates=dmy", "--date-columns=entry").succeeded();
  }

  @Test
  void aWorkbookThatExpandsTooFarIsRefusedWhateverItStates() throws Exception {
    assertThat(load(statingPartsOf(Integer.MAX_VALUE)).err()).contains("expands to over 4 GiB");
    assertThat(load(statingPartsOf(10)).err()).contains("is damaged");
    assertThat(load(workbook(SHEET + row(99_999, "<c r='XFD99999'><v>1</v></c>"))).err())
        .contains("column 16384");
    assertThat(office.records()).isEmpty();
  }

  /** In this thread's processor time, which other work on the machine hardly changes. */
  @Test
  void arrayFormulasCostAboutAsMuchAsPlainOnes() throws Exception {
    long plain = nanosToRead("<f>B%d</f>");
    assertThat(nanosToRead("<f t='array' ref='A%d'>B1</f>")).isLessThan(10 * plain);
  }

  private long nanosToRead(String formula) throws IOException {
    Path file =
        workbook(
            IntStream.rangeClosed(1, 100_000)
                .mapToObj(at -> row(at, "<c>" + formula.formatted(at) + "<v>7</v></c>"))
                .collect(Collectors.joining()));
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    assertThat(new Workbook(new PinnedFile(file)).text(FileOptions.DEFAULT).head(8)).contains("7");
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }

  @Test
  void aWorkbookBesideItsExportOrUnderAnotherNameIsSkipped() throws Exception {
    Files.copy(workbook(SHEET), folder.resolve("notes.xlsx"));
    Files.writeString(folder.resolve("north.csv"), "id,owner\n1,Ada\n");
    assertThat(load(folder).succeeded().err()).contains("north.xlsx is no", "notes.xlsx is no");
    assertThat(office.records()).containsOnlyKeys("1");
    assertThat(load(folder, "--sheet=S0").err()).contains("--sheet is for workbooks");
  }

  @Test
  void nestedValuesBecomeJsonAndBytesMustBeLeftOut() throws Exception {
    FileSchema schema =
        FileSchema.builder("parcels")
            .primitive("id", PhysicalType.DOUBLE, OPTIONAL)
            .primitive("shape", PhysicalType.BYTE_ARRAY, OPTIONAL)
            .struct("size", OPTIONAL, it -> it.primitive("acres", PhysicalType.FLOAT, OPTIONAL))
            .build();
    Path file = folder.resolve("north.parquet");
    try (var writer = ParquetFileWriter.create(OutputFile.of(file), schema)) {
      writer
          .rowWriter()
          .writeRow(
              it ->
                  it.setDouble("id", 12_000_000)
                      .setBinary("shape", new byte[] {1, 0, -1})
                      .setStruct("size", size -> size.setFloat("acres", 0.1f)));
    }
    assertThat(load(file).err()).contains("'shape' has bytes", "--exclude");
    load(file, "--exclude=shape").succeeded();
    assertThat(office.records()).isEqualTo(Map.of("12000000", "{\"size\":{\"acres\":0.1}}"));
  }

  @Test
  void anOpenEndIsNoDay() throws Exception {
    FileSchema schema =
        FileSchema.builder("leases")
            .primitive("id", LogicalType.string(), OPTIONAL)
            .primitive("from", LogicalType.date(), OPTIONAL)
            .primitive(
                "until",
                new LogicalType.TimestampType(false, LogicalType.TimeUnit.MICROS),
                OPTIONAL)
            .build();
    Path file = folder.resolve("north.parquet");
    try (var writer = ParquetFileWriter.create(OutputFile.of(file), schema)) {
      writer
          .rowWriter()
          .writeRow(
              it ->
                  it.setString("id", "7")
                      .setInt("from", -Integer.MAX_VALUE)
                      .setLong("until", Long.MAX_VALUE));
    }
    load(file).succeeded();
    assertThat(office.records())
        .containsEntry("7", "{\"from\":\"-infinity\",\"until\":\"infinity\"}");
  }

  private Path table(String kind) throws IOException {
    return kind.equals("xlsx") ? workbook(SHEET) : parquet(CompressionCodec.valueOf(kind));
  }

  private Path parquet(CompressionCodec codec) throws IOException {
    FileSchema schema =
        FileSchema.builder("deeds")
            .primitive("id", LogicalType.string(), OPTIONAL)
            .primitive("owner", LogicalType.string(), OPTIONAL)
            .primitive("zip", LogicalType.string(), OPTIONAL)
            .primitive("filed", LogicalType.date(), OPTIONAL)
            .primitive("price", LogicalType.decimal(9, 2), OPTIONAL)
            .primitive("deed", new LogicalType.IntType(64, false), OPTIONAL)
            .build();
    Path file = folder.resolve("north.parquet");
    WriterConfig config = WriterConfig.builder().compression(Compression.of(codec)).build();
    try (var writer = ParquetFileWriter.create(OutputFile.of(file), schema, config)) {
      RowWriter rows = writer.rowWriter();
      rows.writeRow(
          it ->
              it.setString("id", "007")
                  .setString("owner", OWNER + "  ")
                  .setString("zip", "06520")
                  .setDate("filed", LocalDate.of(2019, 4, 3))
                  .setDecimal("price", new BigDecimal("1250.50"))
                  .setLong("deed", -1));
      rows.writeRow(it -> it.setString("id", "8").setString("owner", ""));
    }
    return file;
  }

  private Path statingPartsOf(int size) throws IOException {
    Path file = workbook(SHEET);
    ByteBuffer zip = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    int sizeInDirectoryEntry = 24;
    Pattern.compile("PK\1\2")
        .matcher(new String(zip.array(), ISO_8859_1))
        .results()
        .forEach(it -> zip.putInt(it.start() + sizeInDirectoryEntry, size));
    return Files.write(file, zip.array());
  }

  private Path workbook(String... sheets) throws IOException {
    Map<String, String> parts = new TreeMap<>();
    var listed = new StringBuilder();
    var related = new StringBuilder();
    for (int at = 0; at < sheets.length; at++) {
      parts.put(
          "xl/s" + at + ".xml", "<worksheet><sheetData>" + sheets[at] + "</sheetData></worksheet>");
      listed.append("<sheet name='S%d' r:id='r%<d'/>".formatted(at));
      related.append("<Relationship Id='r%d' Target='s%<d.xml'/>".formatted(at));
    }
    String type =
        "<Override PartName='/xl/%s.xml' ContentType='application/vnd.openxmlformats-officedocument.spreadsheetml.%<s+xml'/>";
    String styles = hasStyles ? type.formatted("styles") : "";
    parts.put(
        "[Content_Types].xml", "<Types>" + styles + type.formatted("sharedStrings") + "</Types>");
    parts.put(
        "xl/workbook.xml",
        "<workbook xmlns:r='http://schemas.openxmlformats.org/officeDocument/2006/relationships'><sheets>%s</sheets><calcPr fullCalcOnLoad='%s' calcCompleted='%s'/></workbook>"
            .formatted(listed, awaitsCalculation, calculated ? 1 : 0));
    parts.put(
        "docProps/app.xml",
        "<Properties><Application>" + application + "</Application></Properties>");
    parts.put("xl/_rels/workbook.xml.rels", "<Relationships>" + related + "</Relationships>");
    parts.put(
        "xl/sharedStrings.xml",
        "<sst><si><t>" + OWNER.replace("\r", "_x000D_") + "</t></si></sst>");
    parts.put(
        "xl/styles.xml",
        "<styleSheet><numFmts><numFmt numFmtId='164' formatCode='00000'/></numFmts><cellXfs><xf numFmtId='0'/>"
            + "<xf numFmtId='164'/><xf numFmtId='14'/><xf numFmtId='4'/></cellXfs>"
            + "<dxfs><dxf><numFmt numFmtId='14' formatCode='0.00%'/></dxf></dxfs></styleSheet>");
    Path file = folder.resolve("north.xlsx");
    try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
      for (Map.Entry<String, String> part : parts.entrySet()) {
        zip.putNextEntry(new ZipEntry(part.getKey()));
        zip.write(part.getValue().getBytes(UTF_8));
      }
    }
    return file;
  }

  private static String sheetWith(String cell) {
    return row(1, text("id", "value")) + row(2, text("7") + cell.replace("<c", "<c r='B2'"));
  }

  private static String row(int number, String cells) {
    return "<row r='%d'>%s</row>".formatted(number, cells);
  }

  private static String text(String... cells) {
    return String.join(
        "", Stream.of(cells).map("<c t='inlineStr'><is><t>%s</t></is></c>"::formatted).toList());
  }

  private Cli.Outcome load(Path path, String... more) {
    return Cli.run(
        Stream.of(Stream.of("load", path), office.options().stream(), Stream.of(more))
            .flatMap(part -> part)
            .toArray());
  }
}
