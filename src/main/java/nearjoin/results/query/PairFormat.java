package nearjoin.results.query;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import nearjoin.results.Score;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/**
 * How a pair becomes a line of text. A line is made of pieces that {@link PairWriter} can reuse:
 * the start, the first record, the middle, the second record and the score.
 */
public enum PairFormat {
  /** Exact values, for programs. */
  CSV("text/csv", "csv"),
  JSONL("application/jsonl", "jsonl"),
  /**
   * As {@link #CSV}, but an apostrophe precedes an id that a spreadsheet would run as a formula.
   */
  GUARDED("text/csv", "csv"),
  /** CSV in which an apostrophe precedes any text that a spreadsheet might take for a formula. */
  SPREADSHEET("text/csv", "csv");

  private static final CSVFormat QUOTE_ALL =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();

  /**
   * Starts like a formula, with full-width signs too. After a sign other than {@code =}, a name or
   * a number alone can call nothing, and real ids such as {@code -Xk2_9} look so. Apostrophes in
   * front count, so that no two ids become one.
   */
  private static final Pattern FORMULA =
      Pattern.compile(
          "'*[\\s\\p{Z}\\p{Cf}]*([=\uFF1D]|[-+@\uFF0B\uFF0D\uFF20](?![\\p{L}\\p{N}_.-]*$))");

  private final String mediaType;
  private final String extension;

  PairFormat(String mediaType, String extension) {
    this.mediaType = mediaType;
    this.extension = extension;
  }

  public String mediaType() {
    return mediaType + "; charset=utf-8";
  }

  public String extension() {
    return extension;
  }

  /** Text as one cell, or as the inside of a JSON string. */
  public String cell(String text) {
    return switch (this) {
      case CSV -> csvCell(CSVFormat.RFC4180, text);
      case GUARDED ->
          FORMULA.matcher(text).lookingAt() ? csvCell(QUOTE_ALL, "'" + text) : CSV.cell(text);
      case JSONL -> new String(JsonStringEncoder.getInstance().quoteAsString(text));
      case SPREADSHEET -> csvCell(QUOTE_ALL, startsPlainly(text) ? text : "'" + text);
    };
  }

  /** Whether some UTF-8 is its own {@link #cell}, as most ids are. It may say no when in doubt. */
  boolean isOwnCell(byte[] text, int from, int to) {
    if (this == SPREADSHEET
        || (this == GUARDED && from < to && !Character.isLetterOrDigit(text[from]))) {
      return false;
    }
    for (int at = from; at < to; at++) {
      if (Byte.toUnsignedInt(text[at]) <= ',' || text[at] == '\\') {
        return false;
      }
    }
    return from < to;
  }

  String header(boolean withRule) {
    return this == JSONL
        ? ""
        : "office_a,id_a,office_b,id_b,overlap,union,jaccard" + (withRule ? ",rule\n" : "\n");
  }

  String beforeFirstOffice() {
    return this == JSONL ? "{\"office_a\":\"" : "";
  }

  String beforeSecondOffice() {
    return this == JSONL ? "\",\"office_b\":\"" : ",";
  }

  String beforeId(char side) {
    return this == JSONL ? "\",\"id_" + side + "\":\"" : ",";
  }

  String ending(Score score) {
    return this == JSONL
        ? "\",\"overlap\":"
            + score.overlap()
            + ",\"union\":"
            + score.union()
            + ",\"jaccard\":"
            + score.jaccard()
        : "," + score.overlap() + "," + score.union() + "," + score.jaccard();
  }

  /** What follows the score. The rule is null where lines have none. */
  String afterScore(@Nullable String rule) {
    if (this == JSONL) {
      return rule == null ? "}\n" : ",\"rule\":\"" + cell(rule) + "\"}\n";
    }
    return rule == null ? "\n" : "," + cell(rule) + "\n";
  }

  /** Naming what is safe covers the blanks and full-width signs that lists of dangers forget. */
  private static boolean startsPlainly(String text) {
    return text.isEmpty() || Character.isLetterOrDigit(text.codePointAt(0));
  }

  private static String csvCell(CSVFormat format, String text) {
    StringBuilder cell = new StringBuilder(text.length() + 2);
    try {
      format.print(text, cell, true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return cell.toString();
  }
}
