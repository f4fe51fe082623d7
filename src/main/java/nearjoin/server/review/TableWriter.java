package nearjoin.server.review;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import nearjoin.common.json.Json;
import nearjoin.results.query.PairFormat;

/** Writes rows as CSV under one header line, or as JSON Lines. */
final class TableWriter {
  private final List<String> columns;
  private final PairFormat format;
  private final OutputStream out;

  TableWriter(List<String> columns, PairFormat format, OutputStream out) throws IOException {
    this.columns = columns;
    this.format = format;
    this.out = out;
    if (format != PairFormat.JSONL) {
      row(columns);
    }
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
        : format.cell(value.toString());
  }
}
