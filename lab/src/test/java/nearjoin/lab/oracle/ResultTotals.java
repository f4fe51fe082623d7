package nearjoin.lab.oracle;

import java.util.concurrent.atomic.LongAdder;
import nearjoin.results.query.Result;

/** Sums a result up as the oracle does its own pairs. */
public final class ResultTotals {
  private ResultTotals() {}

  public static Exactness.Total of(Result result) {
    var records = result.records();
    LongAdder pairs = new LongAdder();
    LongAdder checksum = new LongAdder();
    result.forEachPair(
        (a, b, overlap, union) -> {
          pairs.increment();
          checksum.add(
              new Pair(
                      records.office(a),
                      records.id(a),
                      records.office(b),
                      records.id(b),
                      overlap,
                      union)
                  .hash());
        });
    return Exactness.Total.of(pairs.sum(), checksum.sum());
  }
}
