package nearjoin.server.review;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.cluster.verdicts.VerdictReader;
import nearjoin.common.json.Json;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.node.PinnedResult;

/**
 * A file for an auditor. Its first line names its run, cutoff time, threshold and offices. Its CSV
 * is always the kind in which no cell can become a formula.
 */
public final class Export {
  private final PinnedResult pinned;
  private final PairFormat format;

  public Export(PinnedResult pinned, PairFormat format) {
    this.pinned = pinned;
    this.format = format == PairFormat.CSV ? PairFormat.SPREADSHEET : format;
  }

  public String fileName(String content) {
    return "nearjoin-run-" + pinned.report().run() + "-" + content + "." + format.extension();
  }

  public void writePairs(PairListing listing, OutputStream out) throws IOException {
    writeHeading(listing.title(), out);
    listing.writeTo(out, format);
  }

  public void writeVerdicts(Verdicts verdicts, OutputStream out) throws IOException {
    writeHeading("verdicts", out);
    List<Map<String, Object>> rows = verdicts.all().map(this::row).toList();
    if (format != PairFormat.JSONL && !rows.isEmpty()) {
      writeCells(rows.getFirst().keySet(), out);
    }
    for (Map<String, Object> row : rows) {
      writeLine(row, row.values(), out);
    }
  }

  /** A pair names both its records, and a larger cluster only its first. */
  private Map<String, Object> row(VerdictReader.Applied applied) {
    ResultRecords records = pinned.result().records();
    int[] subject = applied.records();
    Verdict verdict = applied.verdict();
    Map<String, Object> row = new LinkedHashMap<>();
    row.put("cluster", pinned.result().clusters().numberOf(subject[0]).orElseThrow());
    row.put("records", subject.length);
    row.put("office_a", records.office(subject[0]));
    row.put("id_a", records.id(subject[0]));
    row.put("office_b", subject.length == 2 ? records.office(subject[1]) : "");
    row.put("id_b", subject.length == 2 ? records.id(subject[1]) : "");
    row.put("finding", String.valueOf(verdict.finding()).toLowerCase(Locale.ROOT));
    row.put("note", verdict.note());
    row.put("by", verdict.by());
    row.put("at", verdict.at());
    return row;
  }

  private void writeHeading(String content, OutputStream out) throws IOException {
    RunReport report = pinned.report();
    Map<String, Object> heading = new LinkedHashMap<>();
    heading.put("run", report.run());
    heading.put("cutoff_time", Instant.ofEpochMilli(report.requestedAtMillis()));
    heading.put("threshold", report.settings().threshold().toString());
    heading.put("content", content);
    heading.put("offices", report.cutoffs().keySet());
    if (format != PairFormat.JSONL) {
      // Without a byte order mark, spreadsheets guess a legacy encoding.
      out.write("\uFEFF".getBytes(UTF_8));
    }
    writeLine(
        heading,
        heading.entrySet().stream().map(it -> it.getKey() + ": " + it.getValue()).toList(),
        out);
  }

  private void writeLine(Map<String, Object> asJson, Collection<?> asCells, OutputStream out)
      throws IOException {
    if (format == PairFormat.JSONL) {
      out.write(Json.bytes(asJson));
      out.write('\n');
    } else {
      writeCells(asCells, out);
    }
  }

  private void writeCells(Collection<?> cells, OutputStream out) throws IOException {
    String line =
        cells.stream()
            .map(cell -> format.cell(cell.toString()))
            .collect(Collectors.joining(",", "", "\n"));
    out.write(line.getBytes(UTF_8));
  }
}
