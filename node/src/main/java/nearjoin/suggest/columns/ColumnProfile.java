package nearjoin.suggest.columns;

import java.util.List;
import java.util.Map;

/**
 * What an office tells of one column, from a sample of its records.
 *
 * @param values how many records of the sample have a value that is no placeholder
 * @param filled their share of the sample
 * @param shapes the share of the values that has each
 * @param distinct how many of the values differ
 * @param usualLength the share of the values that have the most common length
 * @param rising the share of the values that follow the one before, as a row's number does
 * @param year the median of its dates, or 0
 * @param determinedBy for other columns, how far a value of theirs foretells this one's, up to 1
 * @param words the hashes of the most common words that recur, each with its count
 * @param codes the lowest hashes of its long codes, in all records
 * @param placeholders stock phrases, and well-known words, codes and days that suspiciously many
 *     records share
 */
public record ColumnProfile(
    String name,
    int values,
    double filled,
    Map<Shape, Double> shapes,
    int distinct,
    double wordsInAValue,
    double usualLength,
    double rising,
    int year,
    Map<String, Double> determinedBy,
    Map<Integer, Integer> words,
    List<Long> codes,
    List<String> placeholders) {

  static final int MOST_CODES = 1024;
  static final int CODE_HASH_BITS = 44;

  /** The hash up to which {@link #codes} has all. */
  long reachOfCodes() {
    return codes.size() < MOST_CODES ? 1L << CODE_HASH_BITS : codes.getLast();
  }

  double share(Shape shape) {
    return shapes.getOrDefault(shape, 0.0);
  }

  boolean isMostly(Shape shape) {
    return share(shape) > 0.5;
  }

  double variety() {
    return (double) distinct / Math.max(1, values);
  }
}
