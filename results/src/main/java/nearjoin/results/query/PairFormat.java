package nearjoin.results.query;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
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
  /** The same values as {@link #GUARDED}, with all text in quotes. */
  SPREADSHEET("text/csv", "csv");

  private static final CSVFormat QUOTE_ALL =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();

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
      case GUARDED -> {
        String guarded = FormulaGuard.sparingly(text);
        yield guarded.equals(text) ? CSV.cell(text) : csvCell(QUOTE_ALL, guarded);
      }
      case JSONL -> new String(JsonStringEncoder.getInstance().quoteAsString(text));
      case SPREADSHEET -> quotedCell(text);
    };
  }

  /** The value of {@link #cell} in quotes, for any format but {@link #JSONL}. */
  public String quotedCell(String text) {
    return csvCell(QUOTE_ALL, this == CSV ? text : FormulaGuard.sparingly(text));
  }

  /** Whether some UTF-8 is its own {@link #cell}, as most ids are. It may say no when in doubt. */
  boolean isOwnCell(byte[] text, int from, int to) {
    if (this == SPREADSHEET
        || (this == GUARDED && from < to && !Character.isLetterOrDigit(text[from]))) {
      return false;
    }
    for (int at = from; at < to; at++) {
      if (Byte.toUnsignedInt(text[at]) <= ','
          || text[at] == '\\'
          || (this == GUARDED && FormulaGuard.isSeparatingMark(text[at]))) {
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
