package nearjoin.join.signatures.messages;

import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Arrivals.Total;

/** The few offices whose messages took longest to reach an owner during the open runs. */
public record SlowSenders(Map<String, Total> byOffice) {
  public static final SlowSenders NONE = new SlowSenders(Map.of());

  private static final int MOST = 3;
  private static final Duration WORTH_TELLING = Duration.ofSeconds(5);

  /** From two readings of {@link nearjoin.net.transport.Transport#arrivals}. */
  public static SlowSenders between(
      Map<String, Total> before, Map<String, Total> now, Set<String> offices) {
    return new SlowSenders(
        now.entrySet().stream()
            .filter(it -> offices.contains(it.getKey()))
            .map(
                it ->
                    Map.entry(
                        it.getKey(),
                        it.getValue().minus(before.getOrDefault(it.getKey(), Total.NONE))))
            .filter(it -> it.getValue().time().compareTo(WORTH_TELLING) >= 0)
            .sorted(Map.Entry.comparingByValue(Comparator.comparing(Total::time).reversed()))
            .limit(MOST)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  void write(ByteWriter out) {
    out.list(
        new TreeMap<>(byOffice).entrySet(),
        it ->
            out.text(it.getKey())
                .number(it.getValue().bytes())
                .number(it.getValue().time().toMillis()));
  }

  static SlowSenders read(ByteReader in) {
    Map<String, Total> byOffice = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      byOffice.put(in.text(), new Total(in.number(), Duration.ofMillis(in.number())));
    }
    return new SlowSenders(byOffice);
  }
}
