package nearjoin.server.review;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import nearjoin.results.PairSink;
import nearjoin.results.Score;
import nearjoin.results.query.ResultRecords;

/**
 * An auditor's filter. It takes a pair or cluster that has a record of that office and kind, and a
 * score of at least that percent.
 */
public record Selection(Optional<String> office, Optional<String> kind, int leastPercent) {
  private static final String EVERYTHING = "none";

  IntPredicate wanted(ResultRecords records) {
    return record ->
        (office.isEmpty() || office.get().equals(records.office(record)))
            && (kind.isEmpty() || kind.get().equals(records.kind(record)));
  }

  /** Passes the selected pairs on. */
  PairSink narrow(ResultRecords records, PairSink sink) {
    if (office.isEmpty() && kind.isEmpty() && leastPercent == 0) {
      return sink;
    }
    IntPredicate wanted = wanted(records);
    return (a, b, overlap, union) -> {
      if ((wanted.test(a) || wanted.test(b)) && Score.percent(overlap, union) >= leastPercent) {
        sink.accept(a, b, overlap, union);
      }
    };
  }

  String describe() {
    List<String> parts = new ArrayList<>();
    office.ifPresent(name -> parts.add("office " + name));
    kind.ifPresent(name -> parts.add("kind " + name));
    if (leastPercent > 0) {
      parts.add("score from " + leastPercent + "%");
    }
    return parts.isEmpty() ? EVERYTHING : String.join("; ", parts);
  }
}
