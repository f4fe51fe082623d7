package nearjoin.history;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The right answer, from comparing every record with every record of every later office. */
public final class BruteForce {
  private static final int SCALE = 10_000;

  private record Entry(String office, String name, int[] tokens) {}

  private final List<Entry> entries = new ArrayList<>();
  private final long scaledThreshold;
  private final String rule;

  private BruteForce(
      Map<String, Map<String, Edit>> liveByOffice, ModelRule rule, BigDecimal usual) {
    this.rule = rule.name();
    BigDecimal threshold = rule.threshold() == null ? usual : new BigDecimal(rule.threshold());
    scaledThreshold = threshold.multiply(BigDecimal.valueOf(SCALE)).longValueExact();
    Map<String, Integer> numbers = new HashMap<>();
    for (var office : new TreeMap<>(liveByOffice).entrySet()) {
      for (Edit edit : office.getValue().values().stream().filter(rule::covers).toList()) {
        // Later words get lower numbers. They are rarer, so a comparison ends sooner.
        int[] tokens =
            rule.tokensAt(office.getKey(), edit).stream()
                .mapToInt(token -> numbers.computeIfAbsent(token, _ -> -numbers.size()))
                .sorted()
                .toArray();
        entries.add(new Entry(office.getKey(), Pair.name(office.getKey(), edit.id()), tokens));
      }
    }
  }

  public static List<Pair> pairs(
      Map<String, Map<String, Edit>> liveByOffice, BigDecimal threshold) {
    return pairs(liveByOffice, new History.Request(Map.of(), Set.of(), threshold, List.of()));
  }

  static List<Pair> pairs(Map<String, Map<String, Edit>> liveByOffice, History.Request request) {
    return (request.rules().isEmpty() ? List.of(ModelRule.NONE) : request.rules())
        .stream()
            .flatMap(
                rule -> new BruteForce(liveByOffice, rule, request.threshold()).pairs().stream())
            .sorted(Pair.ORDER)
            .toList();
  }

  private List<Pair> pairs() {
    return IntStream.range(0, entries.size())
        .parallel()
        .mapToObj(this::laterPartners)
        .flatMap(List::stream)
        .toList();
  }

  private List<Pair> laterPartners(int index) {
    Entry a = entries.get(index);
    List<Pair> pairs = new ArrayList<>();
    for (Entry b : entries.subList(index + 1, entries.size())) {
      int overlap = a.office.equals(b.office) ? 0 : overlapIfMatch(a.tokens, b.tokens);
      if (overlap > 0) {
        pairs.add(
            new Pair(a.name, b.name, overlap, a.tokens.length + b.tokens.length - overlap, rule));
      }
    }
    return pairs;
  }

  /** Gives up, with 0, once even a perfect remainder could not reach the threshold. */
  private int overlapIfMatch(int[] a, int[] b) {
    int overlap = 0;
    for (int i = 0, j = 0; ; ) {
      int best = overlap + Math.min(a.length - i, b.length - j);
      if ((long) best * SCALE < scaledThreshold * (a.length + b.length - best)) {
        return 0;
      }
      if (best == overlap) {
        return overlap;
      }
      int order = Integer.compare(a[i], b[j]);
      overlap += order == 0 ? 1 : 0;
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
  }
}
