package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.net.transport.Arrivals.Total;

/** What the owners say of the offices' links, added up for each office. */
final class SlowLinks {
  /** A large office takes long on a sound link too, so a link is slow only below this. */
  private static final long SLOW_BITS_PER_SECOND = 500_000;

  private static final Duration WORTH_MENDING = Duration.ofSeconds(10);
  private static final int MOST_NAMED = 3;

  private final SortedMap<String, SortedMap<String, Total>> byOfficeAndOwner = new TreeMap<>();

  static SlowLinks of(List<RuleSession> rules) {
    SlowLinks links = new SlowLinks();
    for (RuleSession rule : rules) {
      for (int cell = 0; cell < rule.accounts.cells.size(); cell++) {
        links.add(
            rule.cells.layout().owner(cell), rule.accounts.cells.get(cell).slowSenders.byOffice());
      }
    }
    return links;
  }

  /** All cells of one owner report the same transfers. */
  void add(String owner, Map<String, Total> senders) {
    senders.forEach(
        (office, total) ->
            byOfficeAndOwner
                .computeIfAbsent(office, _ -> new TreeMap<>())
                .merge(owner, total, (one, other) -> one.bytes() > other.bytes() ? one : other));
  }

  /** How long each office sent. */
  Map<String, Duration> times() {
    return byOfficeAndOwner.keySet().stream()
        .collect(Collectors.toMap(it -> it, it -> totalOf(it).time()));
  }

  /** Two sentences for each of the worst. */
  Stream<String> advice() {
    return times().entrySet().stream()
        .filter(it -> it.getValue().compareTo(WORTH_MENDING) >= 0)
        .sorted(Map.Entry.<String, Duration>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .filter(office -> totalOf(office).bitsPerSecond() < SLOW_BITS_PER_SECOND)
        .limit(MOST_NAMED)
        .map(this::describe);
  }

  private String describe(String office) {
    Total total = totalOf(office);
    return "The link from %s to %s carried only %d kbit/s, for %s. Mend or widen it, or raise its `rate_cap`: more hubs would not help."
        .formatted(
            office,
            String.join(", ", ownersOf(office).keySet()),
            Math.ceilDiv(total.bitsPerSecond(), 1000),
            Timeline.spell(total.time()));
  }

  /** An office sends to all owners at once. */
  private Total totalOf(String office) {
    BinaryOperator<Duration> longer = BinaryOperator.maxBy(Duration::compareTo);
    return ownersOf(office).values().stream()
        .reduce(
            Total.NONE,
            (one, other) ->
                new Total(one.bytes() + other.bytes(), longer.apply(one.time(), other.time())));
  }

  private Map<String, Total> ownersOf(String office) {
    return byOfficeAndOwner.getOrDefault(office, new TreeMap<>());
  }
}
