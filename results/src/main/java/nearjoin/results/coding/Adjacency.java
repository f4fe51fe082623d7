package nearjoin.results.coding;

import java.util.Arrays;
import nearjoin.results.PairTable;

/** Each record's pairs in a table, by rising partner. */
final class Adjacency {
  private final PairTable table;
  private final int[] starts;
  private final int[] pairs;

  Adjacency(PairTable table, int records) {
    this.table = table;
    starts = new int[records + 1];
    pairs = new int[Math.multiplyExact(2, table.size())];
    for (int pair = 0; pair < table.size(); pair++) {
      starts[table.first(pair)]++;
      starts[table.second(pair)]++;
    }
    Arrays.parallelPrefix(starts, Integer::sum);
    for (int pair = table.size() - 1; pair >= 0; pair--) {
      pairs[--starts[table.first(pair)]] = pair;
      pairs[--starts[table.second(pair)]] = pair;
    }
  }

  int count(int record) {
    return starts[record + 1] - starts[record];
  }

  int pair(int record, int nth) {
    return pairs[starts[record] + nth];
  }

  int partner(int record, int pair) {
    return table.first(pair) + table.second(pair) - record;
  }
}
