package nearjoin.client.ingest.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.RowOptions;
import org.jspecify.annotations.Nullable;

/**
 * What a user can say about files.
 *
 * @param encoding of files that have no byte order mark and are not UTF-8
 * @param mayBeUtf8 false if the user says that what looks like UTF-8 does so by chance
 * @param lastRepeatWins whether an id may occur twice in a file
 * @param optionalColumns whether the options may name columns that no file has
 * @param sheet of each workbook, or null for its only one
 * @param zeroPadded whether zeros at the end of a file are padding, and no sign of a cut
 */
public record FileOptions(
    RowOptions rows,
    CsvOptions csv,
    Charset encoding,
    boolean mayBeUtf8,
    boolean lastRepeatWins,
    boolean optionalColumns,
    @Nullable String sheet,
    boolean zeroPadded) {
  public static final FileOptions DEFAULT =
      new FileOptions(RowOptions.DEFAULT, CsvOptions.DEFAULT, UTF_8, false);

  public FileOptions(RowOptions rows, CsvOptions csv, Charset encoding, boolean lastRepeatWins) {
    this(rows, csv, encoding, true, lastRepeatWins, false, null, false);
  }

  public FileOptions with(CellRules cells) {
    return with(new RowOptions(rows.id(), rows.excluded(), cells));
  }

  public FileOptions with(RowOptions other) {
    return new FileOptions(
        other, csv, encoding, mayBeUtf8, lastRepeatWins, optionalColumns, sheet, zeroPadded);
  }

  public FileOptions with(CsvOptions other) {
    return new FileOptions(
        rows, other, encoding, mayBeUtf8, lastRepeatWins, optionalColumns, sheet, zeroPadded);
  }

  /** Went into the digests under which release 0.4.0 noted its loads, so it must never change. */
  public String digestText() {
    CellRules cells = rows.cells();
    return """
        FileOptions[rows=RowOptions[id=IdRule[keys=%s, prefix=%s], excluded=%s, \
        cells=CellRules[nulls=%s, dates=%s, decimalComma=%s, zerosStripped=%s]], \
        csv=CsvOptions[delimiters=%s, columns=%s, quotes=%s, escapes=%s], \
        encoding=%s, lastRepeatWins=%s]"""
        .formatted(
            rows.id().keys(),
            rows.id().prefix(),
            rows.excluded(),
            cells.nulls(),
            cells.dates(),
            cells.decimalComma(),
            cells.zerosStripped(),
            csv.delimiters(),
            csv.columns(),
            csv.quotes(),
            csv.escapes(),
            encoding,
            lastRepeatWins);
  }
}
