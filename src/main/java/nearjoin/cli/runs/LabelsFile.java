package nearjoin.cli.runs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** A CSV file that says of pairs of records whether they are the same. */
final class LabelsFile {
  static final List<String> NAMES = List.of("office_a", "id_a", "office_b", "id_b");
  static final String SAME = "same";

  private static final int LONGEST_HEADER = 1000;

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
    try {
      read(EncodedFile.of(new PinnedFile(path), FileOptions.DEFAULT));
    } catch (UncheckedIOException e) {
      throw refusal(
          "", "This is not valid CSV. " + Objects.requireNonNull(e.getCause()).getMessage());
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
                        : label.path(it).asText())
            .toArray();
    boolean endsLine = new String(Files.readAllBytes(path), encoding).endsWith("\n");
    Files.writeString(
        path,
        (endsLine ? "" : "\n") + format.format(cells) + "\n",
        encoding,
        StandardOpenOption.APPEND);
  }

  private void read(EncodedFile file) throws IOException {
    encoding = file.encoding();
    String first = file.head(LONGEST_HEADER).lines().findFirst().orElse("");
    char delimiter =
        FileOptions.DEFAULT.csv().delimiters().stream()
            .filter(it -> first.indexOf(it) >= 0)
            .findFirst()
            .orElse(',');
    format = format.builder().setDelimiter(delimiter).get();
    try (CSVParser parser = format.parse(file.open())) {
      Iterator<CSVRecord> rows = parser.iterator();
      List<String> wanted = header;
      header = rows.hasNext() ? rows.next().stream().map(LabelsFile::plain).toList() : List.of();
      if (!header.containsAll(wanted)) {
        throw refusal(":1", "The header needs the columns " + String.join(",", wanted) + ".");
      }
      rows.forEachRemaining(row -> add(row, ":" + parser.getCurrentLineNumber()));
    }
  }

  /** A row without an answer is one that nobody has judged yet. */
  private void add(CSVRecord row, String line) {
    UnaryOperator<String> cell =
        name -> header.indexOf(name) < row.size() ? row.get(header.indexOf(name)) : "";
    String answer = plain(cell.apply(SAME));
    if (answer.isEmpty()) {
      return;
    } else if (!answer.matches("yes|no") || NAMES.stream().map(cell).anyMatch(String::isBlank)) {
      throw refusal(line, "A row has two offices, two ids, and 'yes' or 'no' under 'same'.");
    }
    ObjectNode label = Json.object().put(SAME, answer.equals("yes"));
    NAMES.forEach(name -> label.put(name, cell.apply(name)));
    labels.add(label);
  }

  private static String plain(String cell) {
    return cell.strip().toLowerCase(Locale.ROOT);
  }

  private NearjoinException refusal(String line, String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, path + line + ": " + message);
  }
}
