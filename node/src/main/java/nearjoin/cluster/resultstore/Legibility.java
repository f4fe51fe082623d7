package nearjoin.cluster.resultstore;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * What a run's rules can read of one record.
 *
 * @param sequence 0 if there is no such record
 */
public record Legibility(long sequence, Columns columns) {
  /**
   * Names of columns are in lower case. They are all left out if no rule names any.
   *
   * @param comparedUnder the rules under which the record has tokens
   * @param read the columns that rules name, and that give words
   * @param lacking the others that rules name, but for those that are only empty
   * @param broken those of the lacking whose value cannot be read, or that the whole office lacks
   * @param unnamed the record's columns that no rule names
   */
  public record Columns(
      Set<String> comparedUnder,
      Set<String> read,
      Set<String> lacking,
      Set<String> broken,
      Set<String> unnamed) {
    static final Columns NONE = new Columns(Set.of(), Set.of(), Set.of(), Set.of(), Set.of());

    static Columns read(ByteReader in) {
      Supplier<Set<String>> names = () -> Set.copyOf(in.list(in::text));
      return new Columns(names.get(), names.get(), names.get(), names.get(), names.get());
    }

    void write(ByteWriter out) {
      List.of(comparedUnder, read, lacking, broken, unnamed).forEach(it -> out.list(it, out::text));
    }
  }

  public boolean exists() {
    return sequence > 0;
  }

  /**
   * The columns that were renamed, dropped or spoilt since an earlier text. A value that someone
   * has merely emptied is an edit like any other.
   *
   * @param read that text's columns that gave words
   * @param unnamed its other columns
   */
  public Stream<String> columnsLostSince(Set<String> read, Set<String> unnamed) {
    boolean renamed = !unnamed.containsAll(columns.unnamed());
    return columns.lacking().stream()
        .filter(it -> read.contains(it) && (renamed || columns.broken().contains(it)))
        .sorted();
  }

  public static String nameOf(String column) {
    return column.toLowerCase(Locale.ROOT);
  }
}
