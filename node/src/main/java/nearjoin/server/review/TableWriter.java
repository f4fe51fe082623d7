package nearjoin.server.review;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.json.Json;
import nearjoin.results.query.PairFormat;

/** Writes rows as CSV under one header line, or as JSON Lines. */
final class TableWriter {
  private final List<String> columns;
  private final PairFormat format;
  private final OutputStream out;
  private final boolean withRule;

  TableWriter(List<String> columns, PairFormat format, OutputStream out) throws IOException {
    this(columns, false, format, out);
  }

  /** For a table that has the last column {@code rule} only in a run with rules. */
  TableWriter(List<String> columns, boolean withRule, PairFormat format, OutputStream out)
      throws IOException {
    this.withRule = withRule;
    this.columns = withRule ? Stream.concat(columns.stream(), Stream.of("rule")).toList() : columns;
    this.format = format;
    this.out = out;
    if (format != PairFormat.JSONL) {
      row(this.columns);
    }
  }

  void row(List<?> cells, String rule) throws IOException {
    row(withRule ? Stream.concat(cells.stream(), Stream.of(rule)).toList() : cells);
  }

  void row(List<?> cells) throws IOException {
    if (format == PairFormat.JSONL) {
      Map<String, Object> object = new LinkedHashMap<>();
      for (int column = 0; column < columns.size(); column++) {
        object.put(columns.get(column), cells.get(column));
      }
      out.write(Json.bytes(object));
    } else {
      out.write(cells.stream().map(this::cell).collect(Collectors.joining(",")).getBytes(UTF_8));
    }
    out.write('\n');
  }

  private String cell(Object value) {
    return value instanceof Number || "".equals(value)
        ? value.toString()
        : format.quotedCell(value.toString());
  }
}
