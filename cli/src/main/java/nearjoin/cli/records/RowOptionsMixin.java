package nearjoin.cli.records;

import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.IdRule;
import nearjoin.records.rows.RowOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the rows of a file or a database become records. */
final class RowOptionsMixin {
  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description = "The column that holds the id. Repeat it where files differ. Default: id.")
  List<String> idColumns = List.of();

  @Option(
      names = "--key",
      paramLabel = "NAME",
      split = ListItem.SEPARATOR,
      splitSynopsisLabel = ",",
      converter = ListItem.class,
      description = "Instead of --id-column: the columns that together make the id.")
  List<String> key = List.of();

  @Option(
      names = "--id-prefix",
      paramLabel = "TEXT",
      description = "Put this before each id, to keep tables apart.")
  String idPrefix = "";

  @Option(
      names = "--exclude",
      paramLabel = "NAME",
      split = ListItem.SEPARATOR,
      splitSynopsisLabel = ",",
      converter = ListItem.class,
      description = "Columns to leave out.")
  List<String> excluded = List.of();

  @Option(
      names = "--null",
      paramLabel = "WORD",
      split = ListItem.OfCells.SEPARATOR_OF_CELLS,
      splitSynopsisLabel = ",",
      converter = ListItem.OfCells.class,
      description = "Cells that mean no value, such as NULL.")
  List<String> nulls = List.of();

  @Option(
      names = "--dates",
      paramLabel = "dmy|mdy",
      description = "Whether 03/04/2019 is in April or in March.")
  CellRules.@Nullable DateOrder dates;

  @Option(
      names = "--date-columns",
      paramLabel = "NAME",
      split = ListItem.SEPARATOR,
      splitSynopsisLabel = ",",
      converter = ListItem.class,
      description = "The columns to which --dates applies. It changes no other.")
  List<String> dateColumns = List.of();

  @Option(
      names = "--years-from",
      paramLabel = "YEAR",
      description =
          "For --dates, where two-digit years begin: from 1950, 49 is 2049 and 50 is 1950.")
  @Nullable Integer yearsFrom;

  @Option(
      names = "--dotted",
      paramLabel = "dates|times",
      description = "For --dates, what 10.11.12 is where neither its cell nor its column shows it.")
  CellRules.@Nullable Dotted dotted;

  @Option(
      names = "--booleans",
      paramLabel = "NAME",
      split = ListItem.SEPARATOR,
      splitSynopsisLabel = ",",
      converter = ListItem.class,
      description = "Columns in which t, y and yes are true, and f, n and no are false.")
  List<String> booleans = List.of();

  @Option(names = "--decimal-comma", description = "Read 1.250 as 1250, and 1,250 as 1.25.")
  boolean decimalComma;

  @Option(
      names = "--decimal-columns",
      paramLabel = "NAME",
      split = ListItem.SEPARATOR,
      splitSynopsisLabel = ",",
      converter = ListItem.class,
      description = "The columns to which --decimal-comma applies. Default: all.")
  List<String> decimalColumns = List.of();

  @Option(
      names = "--number-lists",
      paramLabel = "NAME",
      split = ListItem.SEPARATOR,
      splitSynopsisLabel = ",",
      converter = ListItem.class,
      description =
          "Columns whose long lists of decimal numbers count, since they are no outlines.")
  List<String> numberLists = List.of();

  @Option(
      names = "--strip-zeros",
      paramLabel = "NAME",
      split = ListItem.SEPARATOR,
      splitSynopsisLabel = ",",
      converter = ListItem.class,
      description = "Columns in which 06520 is 6520.")
  List<String> zerosStripped = List.of();

  RowOptions options(boolean numberRows) {
    if (Stream.of(numberRows, !key.isEmpty(), !idColumns.isEmpty()).filter(given -> given).count()
        > 1) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "Give only one of --id-column, --key and --row-numbers.");
    }
    if (dates == null && (!dateColumns.isEmpty() || yearsFrom != null || dotted != null)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "--date-columns, --years-from and --dotted need --dates.");
    }
    if (!decimalComma && !decimalColumns.isEmpty()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "--decimal-columns needs --decimal-comma.");
    }
    if (yearsFrom != null && (yearsFrom < 1500 || yearsFrom > 2100)) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "--years-from is a year from 1500 to 2100.");
    }
    List<List<String>> keys =
        numberRows || !key.isEmpty() ? List.of(key) : idColumns.stream().map(List::of).toList();
    return new RowOptions(
        new IdRule(keys.isEmpty() ? IdRule.DEFAULT.keys() : keys, idPrefix),
        excluded,
        new CellRules(
            nulls,
            dates,
            dateColumns,
            yearsFrom,
            dotted,
            decimalComma,
            zerosStripped,
            booleans,
            decimalColumns,
            numberLists));
  }
}
