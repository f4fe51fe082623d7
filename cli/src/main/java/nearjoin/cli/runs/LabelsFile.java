package nearjoin.cli.runs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nearjoin.client.ingest.csv.CsvTable;
import nearjoin.client.ingest.files.Advice;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.results.query.FormulaGuard;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.csv.CSVFormat;

/** A CSV file that says of pairs of records whether they are the same. */
final class LabelsFile {
  static final List<String> NAMES = List.of("office_a", "id_a", "office_b", "id_b");
  static final String SAME = "same";

  private final Path path;
  private final List<ObjectNode> labels = new ArrayList<>();
  private List<String> header = Stream.concat(NAMES.stream(), Stream.of(SAME)).toList();
  private CSVFormat format = CSVFormat.DEFAULT;
  private Charset encoding = UTF_8;

  /** With {@code create}, a missing file is begun. */
  LabelsFile(Path path, boolean create) throws IOException {
    this.path = path;
    if (create && Files.notExists(path)) {
      Files.writeString(path, format.format(header.toArray()) + "\n");
    }
    var pinned = new PinnedFile(path);
    if (create && pinned.size() > 1 && GzipCompressorInputStream.matches(pinned.read(0, 2), 2)) {
      throw refusal(path + ": Answers cannot be added to a compressed file. Unpack it first.");
    }
    CsvTable table = tableIn(pinned);
    header = table.header().names().stream().map(LabelsFile::plain).toList();
    format = format.builder().setDelimiter(table.header().delimiter()).get();
    try {
      table.forEachRow(this::add);
    } catch (NearjoinException e) {
      throw new NearjoinException(e.code(), path + ":" + Advice.without("--", e), e);
    }
  }

  /** As the API takes them. */
  List<ObjectNode> labels() {
    return labels;
  }

  /** Saves it at once, in the file's own layout, so that no answer is lost to a later failure. */
  void append(JsonNode label) throws IOException {
    Object[] cells =
        header.stream()
            .map(
                it ->
                    it.equals(SAME)
                        ? (label.path(SAME).asBoolean() ? "yes" : "no")
                        : FormulaGuard.sparingly(label.path(it).asText()))
            .toArray();
    boolean endsLine = new String(Files.readAllBytes(path), encoding).endsWith("\n");
    Files.writeString(
        path,
        (endsLine ? "" : "\n") + format.format(cells) + "\n",
        encoding,
        StandardOpenOption.APPEND);
  }

  private CsvTable tableIn(PinnedFile pinned) throws IOException {
    String cause = "The file is empty.";
    try {
      EncodedFile file = EncodedFile.of(pinned, FileOptions.DEFAULT);
      encoding = file.encoding();
      Optional<CsvTable> table = CsvTable.of(file, header);
      if (table.isPresent()) {
        return table.get();
      }
    } catch (NearjoinException e) {
      cause = Advice.without("--", e);
    }
    throw refusal(
        "%s: The header needs the columns %s. %s".formatted(path, String.join(",", header), cause));
  }

  /** A pair without an answer is one that nobody has judged yet, and its row may end early. */
  private void add(List<String> row, List<String> asWritten) {
    UnaryOperator<String> cell =
        name -> header.indexOf(name) < row.size() ? row.get(header.indexOf(name)) : "";
    String answer = plain(cell.apply(SAME));
    boolean misplaced =
        row.size() <= header.indexOf(SAME) && plain(row.getLast()).matches("yes|no");
    if (row.size() > header.size() || misplaced) {
      throw refusal(
          "The row has %d cells, but the header has %d.".formatted(row.size(), header.size()));
    } else if (!answer.matches("yes|no|") || NAMES.stream().map(cell).anyMatch(String::isBlank)) {
      throw refusal("A row has two offices, two ids, and 'yes' or 'no' under 'same'.");
    } else if (!answer.isEmpty()) {
      ObjectNode label = Json.object().put(SAME, answer.equals("yes"));
      // An id may begin or end with a space, which its quotes keep.
      NAMES.forEach(
          name -> {
            String text =
                name.startsWith("id") ? asWritten.get(header.indexOf(name)) : cell.apply(name);
            label.put(name, FormulaGuard.undone(text));
          });
      labels.add(label);
    }
  }

  private static String plain(String cell) {
    return cell.toLowerCase(Locale.ROOT);
  }

  private static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
