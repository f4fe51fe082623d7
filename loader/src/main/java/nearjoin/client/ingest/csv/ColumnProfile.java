package nearjoin.client.ingest.csv;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import nearjoin.client.ingest.csv.Decoration.Kind;

/** What a table's records so far have in common. It shows a total or a header in any language. */
final class ColumnProfile {
  /** Such an id may lack a digit by chance. */
  private static final Pattern RANDOM_ID = Pattern.compile("[-a-f]+|[-A-F]+|[-\\w]{16,}");

  private static final int ROWS_OF_A_SUM = 3;

  private final List<Integer> key;
  private final BitSet alwaysDigits = new BitSet();

  /** In hundredths, or negative for a column that has held anything else. */
  private final long[] sums;

  private long records;

  ColumnProfile(int width, List<Integer> key) {
    this.key = key;
    sums = new long[width];
    alwaysDigits.set(0, width);
  }

  void add(List<String> record) {
    records++;
    for (int at = alwaysDigits.nextSetBit(0); at >= 0; at = alwaysDigits.nextSetBit(at + 1)) {
      long amount = sums[at] < 0 ? -1 : hundredths(record.get(at));
      sums[at] = amount < 0 ? -1 : sums[at] + amount;
      alwaysDigits.set(at, amount > 0 || Decoration.hasDigit(record.get(at)));
    }
  }

  /** For a row of the table's width, whose words show it as nothing but a record. */
  Kind of(List<String> row, boolean afterBlankLine) {
    int label = key.isEmpty() ? 0 : key.getFirst();
    if (records < 2 || row.get(label).isEmpty() || Decoration.hasDigit(row.get(label))) {
      return Kind.RECORD;
    }
    boolean oddId =
        !key.isEmpty()
            && alwaysDigits.get(label)
            && !RANDOM_ID.matcher(row.get(label)).matches()
            && key.stream().map(row::get).noneMatch(Decoration::hasDigit);
    if (row.stream().noneMatch(Decoration::hasDigit)) {
      boolean unlike =
          afterBlankLine ? !alwaysDigits.isEmpty() : oddId && alwaysDigits.cardinality() > 1;
      return unlike
              && CsvHeader.filled(row) > 1
              && alwaysDigits.stream().noneMatch(at -> row.get(at).isEmpty())
          ? Kind.OTHER_HEADER
          : Kind.RECORD;
    }
    int[] others =
        IntStream.range(0, row.size())
            .filter(at -> at != label && !row.get(at).isEmpty())
            .toArray();
    if (!IntStream.of(others).mapToObj(row::get).allMatch(Decoration::isFigure)) {
      return Kind.RECORD;
    } else if (oddId) {
      return Kind.UNCLEAR;
    }
    boolean addsUp =
        IntStream.of(others).anyMatch(at -> sums[at] > 0 && sums[at] == hundredths(row.get(at)));
    return addsUp && records >= ROWS_OF_A_SUM ? Kind.UNCLEAR_IF_LAST : Kind.RECORD;
  }

  /** Takes a mark before the last one or two digits for the decimal one. Negative for text. */
  private static long hundredths(String cell) {
    long digits = 0;
    int afterMark = Integer.MIN_VALUE;
    for (int at = 0; at < cell.length(); at++) {
      char next = cell.charAt(at);
      if (Character.isDigit(next)) {
        digits = 10 * digits + Character.digit(next, 10);
        afterMark++;
      } else if (next == '.' || next == ',') {
        afterMark = 0;
      } else if (Character.isLetter(next)) {
        return -1;
      }
    }
    return digits * (afterMark == 2 ? 1 : afterMark == 1 ? 10 : 100);
  }
}
