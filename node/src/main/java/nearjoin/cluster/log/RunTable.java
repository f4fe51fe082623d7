package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The reports of recent runs, by number and by the key under which each was asked for. */
final class RunTable {
  private static final int REMEMBERED_RUNS = 1000;

  @JsonProperty("reports")
  private final NavigableMap<Long, RunReport> reports = new TreeMap<>();

  @JsonProperty("runsByKey")
  private final SortedMap<String, Long> runsByKey = new TreeMap<>();

  @JsonProperty("lastNumber")
  private long lastNumber;

  Optional<RunReport> find(long run) {
    return Optional.ofNullable(reports.get(run));
  }

  RunReport report(long run) {
    return find(run)
        .orElseThrow(
            () -> new NearjoinException(ErrorCode.NOT_FOUND, "There is no run " + run + "."));
  }

  Optional<RunReport> requestedAs(String key) {
    return Optional.ofNullable(runsByKey.get(key)).map(this::report);
  }

  Optional<String> keyStartingWith(String prefix) {
    return runsByKey.tailMap(prefix).keySet().stream()
        .findFirst()
        .filter(key -> key.startsWith(prefix));
  }

  LongStream requestedAs(Pattern keys) {
    return runsByKey.entrySet().stream()
        .filter(it -> keys.matcher(it.getKey()).matches())
        .mapToLong(Map.Entry::getValue);
  }

  List<RunReport> newest(int limit) {
    return reports.descendingMap().values().stream().limit(limit).toList();
  }

  /** Oldest first. */
  List<RunReport> matching(Predicate<RunReport> test) {
    return reports.values().stream().filter(test).toList();
  }

  /** Oldest first. */
  List<RunReport> after(long run) {
    return List.copyOf(reports.tailMap(run, false).values());
  }

  Set<Long> numbers() {
    return reports.keySet();
  }

  long lastNumber() {
    return lastNumber;
  }

  /** Gives the key the next run's number. The caller then puts that run's report. */
  long number(String key) {
    runsByKey.put(key, ++lastNumber);
    return lastNumber;
  }

  void skipNumbers(long upTo) {
    lastNumber = Math.max(lastNumber, upTo);
  }

  void put(RunReport report) {
    reports.put(report.run(), report);
  }

  void forgetOldExcept(Collection<Long> kept) {
    reports
        .headMap(lastNumber - REMEMBERED_RUNS, true)
        .values()
        .removeIf(old -> old.finished() && !kept.contains(old.run()));
    runsByKey.values().retainAll(reports.keySet());
  }
}
