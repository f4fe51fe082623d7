package nearjoin.client.ingest.parquet;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.OutputFile;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FieldPath;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.StructBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.common.json.Json;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.IdRule;
import nearjoin.records.rows.RowOptions;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetReaderTest {
  private static final int LONG_ROWS = 60_000;

  @TempDir Path folder;
  private final FileSchema.Builder schema =
      FileSchema.builder("deeds").primitive("id", LogicalType.string(), OPTIONAL);

  /** Prints how many rows a file has, under whatever heap it is given. */
  public static final class Count {
    private Count() {}

    public static void main(String[] file) throws IOException {
      try (var rows = ParquetReader.open(new PinnedFile(Path.of(file[0])), RowOptions.DEFAULT)) {
        while (rows.next() != null) {}
        System.out.print("rows: " + (rows.line() - 1));
      }
    }
  }

  @Test
  void aMapKeepsEachEntryWhateverItsKeys() throws IOException {
    schema.map(
        "lots",
        OPTIONAL,
        key -> key.struct(it -> it.primitive("lot", PhysicalType.INT32, OPTIONAL)),
        value -> value.primitive(LogicalType.string(), OPTIONAL));
    Path file =
        write(
            Map.of(),
            row ->
                row.setMap(
                    "lots",
                    map ->
                        List.of(21, 22)
                            .forEach(
                                lot ->
                                    map.addStructKey(key -> key.setInt("lot", lot))
                                        .setStringValue("x"))));
    assertThat(Json.MAPPER.readTree(first(file).fields()).path("lots").fieldNames())
        .toIterable()
        .containsExactly("{\"lot\":21}", "{\"lot\":22}");
  }

  @ParameterizedTest
  @CsvSource({"legacyDateTime, ''", "version, 2.4.8", "sql.parquet.row.metadata, {}"})
  void onlyEarlyDaysOfSparksOldCalendarAreRefused(String key, String value) throws IOException {
    schema.primitive("granted", LogicalType.date(), OPTIONAL);
    Map<String, String> notes = Map.of("org.apache.spark." + key, value);
    Consumer<StructBuilder> early = it -> it.setDate("granted", LocalDate.of(1550, 6, 25));
    assertThatThrownBy(() -> first(write(notes, early)))
        .hasMessageContainingAll("'granted'", "calendar");
    assertThat(first(write(Map.of(), early)).fields()).asString(UTF_8).contains("1550-06-25");
    assertThat(
            first(write(notes, it -> it.setDate("granted", LocalDate.of(1582, 10, 15)))).fields())
        .asString(UTF_8)
        .contains("1582-10-15");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '»',
      quoteCharacter = '§',
      textBlock =
          """
          'lot' » 101 » 103 » 1  » id  »     » {'id':'a','lot':'101'}{'id':'b','lot':'102'} »
          'lot' » 9   » 3   » -5 » lot » id  » {'id':'9'}{'id':'4'}                         »
          'lot' » 1   » 3   » 1  » lot »     » {'id':'1','id (2)':'a'}{'id':'2','id (2)':'b'} » 'id (2)'
          'lot' » 101 » 103 » 1  » id  » lot » {'id':'a'}{'id':'b'}                         »
          null  » 0   » 2   » 1  » id  »     » {'id':'a'}{'id':'b'}                         »
          'id'  » 1   » 3   » 1  » id  »     » {'id':'a'}{'id':'b'}                         » index 'id'
          'lot' » 101 » 109 » 1  » id  »     » {'id':'a'}{'id':'b'}                         » index 'lot'
          """)
  void aNamedIndexThatPandasStoresAsARangeIsAColumn(
      String name,
      int start,
      int stop,
      int step,
      String key,
      @Nullable String excluded,
      String records,
      @Nullable String note)
      throws IOException {
    String pandas =
        "{'index_columns':[{'kind':'range','name':%s,'start':%s,'stop':%s,'step':%s}]}"
            .formatted(name, start, stop, step);
    Path file = folder.resolve("north.parquet");
    try (var writer = ParquetFileWriter.create(OutputFile.of(file), schema.build())) {
      writer.keyValueMetadata(Map.of("pandas", pandas.replace('\'', '"')));
      var rows = writer.rowWriter();
      rows.writeRow(it -> it.setString("id", "a"));
      rows.writeRow(it -> it.setString("id", "b"));
    }
    var options =
        new RowOptions(
            new IdRule(List.of(List.of(key)), ""),
            excluded == null ? List.of() : List.of(excluded),
            CellRules.NONE);
    try (var rows = ParquetReader.open(new PinnedFile(file), options)) {
      var read = new StringBuilder();
      for (var row = rows.next(); row != null; row = rows.next()) {
        read.append(new String(row.parser().get().toJson(), UTF_8));
      }
      assertThat(read).hasToString(records.replace('\'', '"'));
      if (note == null) {
        assertThat(rows.notes()).isEmpty();
      } else {
        assertThat(rows.notes()).singleElement().asString().contains(note);
      }
    }
  }

  @Test
  void theEndOfADayIsATime() throws IOException {
    assertThat(
            first(onePage(86_400_000_000L, 0, LogicalType.time(false, LogicalType.TimeUnit.MICROS)))
                .id())
        .isEqualTo("24:00:00");
  }

  @Test
  void pathsLeadIntoStructures() throws IOException {
    schema.struct(
        "parcel",
        OPTIONAL,
        it ->
            it.primitive("number", PhysicalType.INT32, OPTIONAL)
                .primitive("scan", PhysicalType.BYTE_ARRAY, OPTIONAL)
                .primitive("ward", PhysicalType.INT32, OPTIONAL));
    Path file =
        write(
            Map.of(),
            row ->
                row.setStruct(
                    "parcel",
                    it ->
                        it.setInt("number", 12)
                            .setBinary("scan", new byte[] {-1})
                            .setInt("ward", 3)));
    var options =
        new RowOptions(
            new IdRule(List.of(List.of("parcel.number")), ""),
            List.of("id", "parcel.scan"),
            CellRules.NONE);
    try (var rows = ParquetReader.open(new PinnedFile(file), options)) {
      assertThat(Objects.requireNonNull(rows.next()).parser().get().toJson())
          .asString(UTF_8)
          .isEqualTo("{\"id\":\"12\",\"parcel\":{\"ward\":3}}");
      assertThat(rows.lackingColumns()).isEmpty();
    }
  }

  @Test
  void anExcludedPathGoesInEveryLetterCase() throws IOException {
    List<String> names = List.of("owner", "Owner");
    List<String> members = List.of("phone", "Phone", "PHONE", "age");
    for (String name : names) {
      schema.struct(
          name,
          OPTIONAL,
          struct -> members.forEach(it -> struct.primitive(it, PhysicalType.INT32, OPTIONAL)));
    }
    Consumer<StructBuilder> owner = struct -> members.forEach(it -> struct.setInt(it, 5));
    Path file = write(Map.of(), row -> names.forEach(name -> row.setStruct(name, owner)));
    var options = new RowOptions(IdRule.DEFAULT, List.of("owner.phone"), CellRules.NONE);
    try (var rows = ParquetReader.open(new PinnedFile(file), options)) {
      assertThat(Objects.requireNonNull(rows.next()).parser().get().fields())
          .asString(UTF_8)
          .isEqualTo("{\"owner\":{\"age\":5},\"Owner\":{\"age\":5}}");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"deed.parish.code", "Deed.Parish.CODE", "deed.parish", "deed"})
  void anExcludedPartOfTheKeyStaysInTheId(String excluded) throws IOException {
    schema.struct(
        "deed",
        OPTIONAL,
        deed ->
            deed.struct(
                "parish", OPTIONAL, it -> it.primitive("code", PhysicalType.INT32, OPTIONAL)));
    schema.primitive("lot", PhysicalType.INT32, OPTIONAL);
    schema.primitive("area", PhysicalType.INT32, OPTIONAL);
    Consumer<StructBuilder> deed = it -> it.setStruct("parish", parish -> parish.setInt("code", 7));
    Path file =
        write(Map.of(), row -> row.setStruct("deed", deed).setInt("lot", 20).setInt("area", 5));
    var id = new IdRule(List.of(List.of("deed.parish.code", "lot")), "");
    var options = new RowOptions(id, List.of(excluded), CellRules.NONE);
    try (var rows = ParquetReader.open(new PinnedFile(file), options)) {
      var record = Objects.requireNonNull(rows.next()).parser().get();
      assertThat(record.id()).isEqualTo("7/20");
      assertThat(record.fields()).asString(UTF_8).contains("area").doesNotContain("code");
    }
  }

  @Test
  void periodsAreRefusedByName() throws IOException {
    schema.primitive("filed", PhysicalType.INT64, OPTIONAL);
    Path file =
        write(
            Map.of(
                "pandas",
                "{\"columns\":[{\"field_name\":\"filed\",\"numpy_type\":\"period[M]\"}]}"),
            it -> it.setLong("filed", 591));
    assertThatThrownBy(() -> first(file)).hasMessageContainingAll("'filed'", "periods");
  }

  @Test
  void theNotesOfPandasMayHoldNaN() throws IOException {
    schema.primitive("filed", PhysicalType.INT64, OPTIONAL);
    Path file =
        write(
            Map.of("pandas", "{\"columns\":[{\"name\":NaN}],\"attributes\":[Infinity,-Infinity]}"),
            it -> it.setLong("filed", 591));
    assertThat(first(file).fields()).asString(UTF_8).contains("591");
  }

  @Test
  void onlyEightZerosMayFollowAPagesValues() throws IOException {
    assertThat(first(onePage(7, 0, null)).id()).isEqualTo("7");
    assertThatThrownBy(() -> first(onePage(7, 8, null))).hasMessageContaining("cannot be read");
  }

  @Test
  void longTextsNeedNoLargeHeap() throws Exception {
    schema.primitive("legal", LogicalType.string(), OPTIONAL);
    Path file = folder.resolve("long.parquet");
    String clause = "All that piece of land. ".repeat(100);
    try (var writer = ParquetFileWriter.create(OutputFile.of(file), schema.build())) {
      var rows = writer.rowWriter();
      for (int row = 0; row < LONG_ROWS; row++) {
        String id = "d" + row;
        rows.writeRow(it -> it.setString("id", id).setString("legal", id + clause));
      }
    }
    Process count =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-cp",
                System.getProperty("java.class.path"),
                Count.class.getName(),
                file.toString())
            .redirectErrorStream(true)
            .start();
    assertThat(count.getInputStream()).asString(UTF_8).endsWith("rows: " + LONG_ROWS);
  }

  private Path write(Map<String, String> notes, Consumer<StructBuilder> row) throws IOException {
    Path file = Files.createTempDirectory(folder, "").resolve("north.parquet");
    try (var writer = ParquetFileWriter.create(OutputFile.of(file), schema.build())) {
      writer.keyValueMetadata(notes);
      writer.rowWriter().writeRow(it -> row.accept(it.setString("id", "7")));
    }
    return file;
  }

  /** A file of one id, whose page has eight more bytes. */
  private Path onePage(long id, long spare, @Nullable LogicalType type) throws IOException {
    byte[] body =
        ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN).putLong(id).putLong(spare).array();
    var checksum = new CRC32();
    checksum.update(body);
    var head = new ThriftCompactWriter();
    PageHeaderWriter.writeDataPageV1(
        head, 1, body.length, body.length, (int) checksum.getValue(), Encoding.PLAIN);
    int size = head.toByteArray().length + body.length;
    var chunk =
        new ColumnMetaData(
            PhysicalType.INT64,
            List.of(Encoding.PLAIN),
            FieldPath.of("id"),
            CompressionCodec.UNCOMPRESSED,
            1,
            size,
            size,
            Map.of(),
            4,
            null,
            null,
            null,
            null,
            null,
            List.of(),
            null);
    List<SchemaElement> columns =
        List.of(
            new SchemaElement("deeds", null, null, null, 1, null, null, null, null, null),
            new SchemaElement(
                "id",
                PhysicalType.INT64,
                null,
                RepetitionType.REQUIRED,
                null,
                null,
                null,
                null,
                null,
                type));
    var group =
        new RowGroup(List.of(new ColumnChunk(chunk, null, null, null, null, null)), size, 1);
    var footer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        footer, new FileMetaData(1, columns, 1, List.of(group), Map.of(), null, List.of()));
    byte[] magic = "PAR1".getBytes(UTF_8);
    ByteBuffer file = ByteBuffer.allocate(1000).order(ByteOrder.LITTLE_ENDIAN);
    file.put(magic).put(head.toByteArray()).put(body).put(footer.toByteArray());
    file.putInt(footer.toByteArray().length).put(magic);
    return Files.write(
        folder.resolve("padded.parquet"), Arrays.copyOf(file.array(), file.position()));
  }

  private static ValidRecord first(Path file) throws IOException {
    try (var rows = ParquetReader.open(new PinnedFile(file), RowOptions.DEFAULT)) {
      return Objects.requireNonNull(rows.next()).parser().get();
    }
  }
}
