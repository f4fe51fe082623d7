package nearjoin.join.postings;

import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Decides when to start again with a new token order.
 *
 * <p>A token that has become common since the order was made still ranks as rare, so it enters
 * prefixes, and its list grows long. That costs few bytes, but comparisons grow with the square of
 * a list. A new order costs a first run, so it waits until the old one has wasted as much work.
 *
 * @param firstRecords how many records the order was planned for
 * @param firstPairs that run's pairs of postings with one key and two offices
 * @param indexed the versions that have had postings under this order, dead or alive
 * @param pairs the latest run's pairs of postings, each of which some run has had to rule on
 */
record OrderAge(long firstRecords, long firstPairs, long indexed, long pairs) {
  /** Reading, indexing and sending a record take about as long as this many pairs of postings. */
  private static final double PAIRS_PER_RECORD = 200_000;

  static OrderAge ofNew(long records, long pairs) {
    return new OrderAge(records, pairs, records, pairs);
  }

  /** An office that retires or starts afresh takes its postings along, the dead ones too. */
  OrderAge keeping(long keptRecords, long ofRecords) {
    double share = keptRecords == ofRecords ? 1 : (double) keptRecords / ofRecords;
    return new OrderAge(
        firstRecords, firstPairs, (long) (indexed * share), (long) (pairs * share * share));
  }

  OrderAge afterNight(long newVersions, long pairsNow) {
    return new OrderAge(firstRecords, firstPairs, indexed + newVersions, pairsNow);
  }

  Optional<String> reasonToRenew(long records, long newVersions) {
    if (records > 2 * firstRecords) {
      return Optional.of("the data has doubled since the order was made");
    }
    // Dead postings are shed on the way, but hosts keep dead guests, and owners wide sketches.
    if (indexed + newVersions > 2 * records) {
      return Optional.of("as many versions have died under the order as are alive");
    }
    double growth = (double) Math.max(records, indexed) / Math.max(1, firstRecords);
    double pairsIfFresh = firstPairs * growth * growth;
    if (pairs - pairsIfFresh > pairsIfFresh + PAIRS_PER_RECORD * records) {
      return Optional.of("the stale order has cost as much as a new one");
    }
    return Optional.empty();
  }

  void write(ByteWriter out) {
    out.number(firstRecords).number(firstPairs).number(indexed).number(pairs);
  }

  static OrderAge read(ByteReader in) {
    return new OrderAge(in.number(), in.number(), in.number(), in.number());
  }
}
