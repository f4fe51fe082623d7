package nearjoin.join.signatures.plan;

import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Learns the order from the offices' counts. Tokens are ranked by how common they are
 * <em>abroad</em>, in other offices than the record's own, since only those can share them.
 */
final class OrderLearner {
  /** A token in fewer of the records than this is as good as any rare one. */
  private static final double RAREST_LISTED = 1e-3;

  /** For each record of an average office. Each office gets the list, at 1.4 bytes an entry. */
  private static final double MOST_ENTRIES = 0.5;

  /** A local word is at most this common abroad, as a share of a rank's tokens. */
  private static final double MOST_ABROAD = 0.25;

  /** And it is so common at home that each use saves this much. */
  private static final double LEAST_BITS_SAVED = 1.5;

  /** Twice an entry's bits, since about half of a local word's saving comes without listing it. */
  private static final double BITS_TO_REPAY = 24;

  /** The local area has at least two to the power of this many ranks for each office. */
  private static final int SPARE_LOCAL_BITS = 7;

  /** Fewer sampled records than this, outside the largest office, cannot show what is local. */
  private static final int LEAST_RECORDS_ABROAD = 64;

  private record Entry(int key, int level, double rate) {}

  private final List<OfficeSample> offices;
  private final int keyBits;
  private final int resolution;
  private final double recordsPerOffice;
  private final boolean seesAbroad;

  OrderLearner(Survey.Counts counts, int resolution, long recordsPerOffice) {
    offices = counts.offices();
    keyBits = counts.keyBits();
    this.resolution = resolution;
    this.recordsPerOffice = (double) recordsPerOffice;
    IntSummaryStatistics sampled =
        offices.stream().mapToInt(office -> office.counts().records()).summaryStatistics();
    seesAbroad = sampled.getSum() - sampled.getMax() >= LEAST_RECORDS_ABROAD;
  }

  RankOrder learn(int officeCount, long records) {
    StemLearner.Learnt stems =
        StemLearner.learn(seesAbroad ? offices : List.of(), resolution, records);
    List<Entry> entries = entries();
    double size =
        offices.stream().mapToDouble(it -> it.weight() * it.rate(it.counts().tokens())).sum();
    double unlisted = size - stems.rate() - entries.stream().mapToDouble(Entry::rate).sum();
    long hashedRanks = Math.round(Math.max(unlisted, Math.max(2, size / 16)) * resolution);
    return new RankOrder(
        stems.stems(),
        list(entries),
        Math.min(
            RankOrder.MOST_LOCAL_BITS,
            Integer.SIZE - Integer.numberOfLeadingZeros(officeCount) + SPARE_LOCAL_BITS),
        (int) Math.min(hashedRanks, RankOrder.MOST_HASHED_RANKS),
        resolution);
  }

  /** Every office gets every entry, so small offices can afford only the most common tokens. */
  private List<Entry> entries() {
    Map<Integer, Spread> spreadByKey = new TreeMap<>();
    for (OfficeSample office : offices) {
      office
          .counts()
          .countByKey()
          .forEach(
              (key, count) ->
                  spreadByKey
                      .computeIfAbsent(key, _ -> new Spread())
                      .add(office.weight(), office.rate(count), resolution));
    }
    return spreadByKey.entrySet().stream()
        .flatMap(token -> entry(token.getKey(), token.getValue()).stream())
        .sorted(Comparator.comparingDouble(Entry::rate).reversed())
        .limit((long) Math.min(ListedTokens.MOST, recordsPerOffice * MOST_ENTRIES))
        .toList();
  }

  private Optional<Entry> entry(int key, Spread token) {
    double abroad = seesAbroad ? token.rateAbroad() : token.rate();
    boolean pays = token.bitsSaved() * recordsPerOffice > BITS_TO_REPAY;
    boolean cheap = token.bitsSaved() > LEAST_BITS_SAVED * token.rate();
    if (abroad * resolution < MOST_ABROAD && cheap && pays) {
      return Optional.of(new Entry(key, ListedTokens.LOCAL, token.rate()));
    }
    return abroad < RAREST_LISTED
        ? Optional.empty()
        : Optional.of(new Entry(key, ListedTokens.levelOf(abroad), token.rate()));
  }

  /** Of two tokens that share a slot, the more common sets its level. */
  private ListedTokens list(List<Entry> commonestFirst) {
    int slotBits = Math.min(keyBits, ListedTokens.slotBitsFor(commonestFirst.size()));
    SortedMap<Integer, Integer> levelBySlot = new TreeMap<>();
    for (Entry entry : commonestFirst) {
      levelBySlot.putIfAbsent(entry.key() >>> (keyBits - slotBits), entry.level());
    }
    return new ListedTokens(slotBits, levelBySlot);
  }
}
