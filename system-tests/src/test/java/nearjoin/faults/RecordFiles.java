package nearjoin.faults;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.RowWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import nearjoin.history.Edit;

/** Writes records as the files that {@code load} takes. */
final class RecordFiles {
  private static final List<String> HEADER =
      Stream.concat(Stream.of("id"), Edit.COLUMNS.stream()).toList();

  private RecordFiles() {}

  /** The file's ending chooses the format. */
  static void write(Path file, List<Edit> records) throws IOException {
    if (file.toString().endsWith(".xlsx")) {
      writeWorkbook(file, records);
    } else if (file.toString().endsWith(".parquet")) {
      writeParquet(file, records);
    } else {
      Files.write(file, records.stream().map(Edit::json).toList());
    }
  }

  private static void writeParquet(Path file, List<Edit> records) throws IOException {
    FileSchema.Builder schema = FileSchema.builder("deeds");
    HEADER.forEach(it -> schema.primitive(it, LogicalType.string(), OPTIONAL));
    try (var writer = ParquetFileWriter.create(OutputFile.of(file), schema.build())) {
      RowWriter rows = writer.rowWriter();
      for (Edit record : records) {
        List<String> cells = record.cells();
        rows.writeRow(
            row ->
                IntStream.range(0, cells.size()).forEach(at -> row.setString(at, cells.get(at))));
      }
    }
  }

  private static void writeWorkbook(Path file, List<Edit> records) throws IOException {
    StringBuilder sheet = new StringBuilder(row(1, HEADER));
    for (int at = 0; at < records.size(); at++) {
      sheet.append(row(at + 2, records.get(at).cells()));
    }
    Map<String, String> parts =
        Map.of(
            "[Content_Types].xml",
            "<Types><Override PartName='/xl/styles.xml' ContentType='application/vnd.openxmlformats-officedocument.spreadsheetml.styles+xml'/></Types>",
            "xl/styles.xml",
            "<styleSheet><cellXfs><xf numFmtId='0'/></cellXfs></styleSheet>",
            "xl/workbook.xml",
            "<workbook xmlns:r='http://schemas.openxmlformats.org/officeDocument/2006/relationships'><sheets><sheet name='Deeds' r:id='r1'/></sheets></workbook>",
            "xl/_rels/workbook.xml.rels",
            "<Relationships><Relationship Id='r1' Target='deeds.xml'/></Relationships>",
            "xl/deeds.xml",
            "<worksheet><sheetData>" + sheet + "</sheetData></worksheet>");
    try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
      for (Map.Entry<String, String> part : new TreeMap<>(parts).entrySet()) {
        zip.putNextEntry(new ZipEntry(part.getKey()));
        zip.write(part.getValue().getBytes(UTF_8));
      }
    }
  }

  /** The records' words need no escaping. */
  private static String row(int number, List<String> cells) {
    return cells.stream()
        .map("<c t='inlineStr'><is><t>%s</t></is></c>"::formatted)
        .collect(Collectors.joining("", "<row r='" + number + "'>", "</row>"));
  }
}
