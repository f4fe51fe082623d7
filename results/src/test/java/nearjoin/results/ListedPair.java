package nearjoin.results;

import java.util.List;
import java.util.stream.Stream;

/** A pair as a test writes it down. */
public record ListedPair(RecordRef a, RecordRef b, int overlap, int union) {
  public static ListedPairs inColumns(List<ListedPair> pairs) {
    RecordTable records = RecordTable.naming(pairs.stream().flatMap(it -> Stream.of(it.a, it.b)));
    ListedPairs.Builder columns = new ListedPairs.Builder(records);
    for (ListedPair pair : pairs) {
      columns.add(
          records.find(pair.a.office(), pair.a.sequence()),
          records.find(pair.b.office(), pair.b.sequence()),
          pair.overlap,
          pair.union);
    }
    return columns.build();
  }
}
