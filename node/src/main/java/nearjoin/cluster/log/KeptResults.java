package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Which complete runs still have a result, and which results erasures have replaced. */
final class KeptResults {
  /** Oldest first. The last is the published one. */
  @JsonProperty("kept")
  private final List<Long> kept = new ArrayList<>();

  /**
   * The nights before the kept runs, where those are no longer kept. Nobody reads their results,
   * but an erasure needs them to count new and gone pairs again.
   */
  @JsonProperty("bases")
  private final SortedSet<Long> bases = new TreeSet<>();

  @JsonProperty("retention")
  private final Retention retention = new Retention();

  @JsonProperty("formerDigests")
  private final SortedMap<Long, SortedSet<String>> formerDigests = new TreeMap<>();

  /** Oldest first. */
  List<Long> runs() {
    return List.copyOf(kept);
  }

  /** Oldest first: all whose results the voters hold. */
  List<Long> held() {
    return Stream.concat(bases.stream(), kept.stream()).sorted().toList();
  }

  /** Takes the runs that have just made way. */
  void holdBases(List<Long> dropped, RunTable table) {
    bases.addAll(dropped);
    bases.retainAll(kept.stream().map(it -> table.report(it).base()).toList());
  }

  Optional<Long> latest() {
    return kept.isEmpty() ? Optional.empty() : Optional.of(kept.getLast());
  }

  Set<String> formerDigests(long run) {
    return Set.copyOf(formerDigests.getOrDefault(run, new TreeSet<>()));
  }

  Optional<Long> nightBefore(boolean rerun) {
    return retention.nights(kept).reversed().stream().skip(rerun ? 1 : 0).findFirst();
  }

  /** Returns the runs whose results make way for this one's. */
  List<Long> add(long run, boolean rerun, int keepNights) {
    return retention.add(kept, run, rerun, keepNights);
  }

  /**
   * Those of the replacements that are still to be made. Throws if any is of an outdated result.
   */
  List<ResultReplacement> due(List<ResultReplacement> replacements, RunTable table) {
    List<ResultReplacement> due =
        replacements.stream()
            .filter(it -> held().contains(it.run()))
            .filter(it -> !table.report(it.run()).facts().equals(it.facts()))
            .toList();
    if (due.stream().anyMatch(it -> !table.report(it.run()).facts().digest().equals(it.from()))) {
      throw new NearjoinException(
          ErrorCode.SUPERSEDED, "Another erasure has changed the results meanwhile.");
    }
    return due;
  }

  void replace(ResultReplacement replacement, RunTable table) {
    formerDigests.computeIfAbsent(replacement.run(), _ -> new TreeSet<>()).add(replacement.from());
    table.put(table.report(replacement.run()).with(replacement.facts()));
  }

  void forgetFormerDigestsExcept(Set<Long> runs) {
    formerDigests.keySet().retainAll(runs);
  }
}
