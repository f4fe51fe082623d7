package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import nearjoin.records.rows.TableLayouts;
import org.jspecify.annotations.Nullable;

/**
 * What a register knows of its sources since release 0.7.0, by their names.
 *
 * @param clashes how many rows the last pass skipped for others' records, if any
 * @param wholeAtMillis when the last whole reading began, if unverified passes have followed it
 * @param forgotten the {@link Source#readAtMillis} that each source had when it was dropped
 * @param layouts of its loaded files too
 */
record SourceNotes(
    @JsonProperty("clashes") Map<String, Long> clashes,
    @JsonProperty("whole_at_millis") Map<String, Long> wholeAtMillis,
    @JsonProperty("forgotten") Map<String, Long> forgotten,
    @JsonProperty("layouts") TableLayouts layouts) {
  static final SourceNotes NONE = new SourceNotes(Map.of(), Map.of(), Map.of(), TableLayouts.NONE);

  private static final int REMEMBERED = 1_000;

  /** With the time from which its age counts. */
  Source aged(Source source) {
    return source.readAt(wholeAtMillis.getOrDefault(source.name(), source.readAtMillis()));
  }

  /** Whether it is as a source was when it was dropped, or before. */
  boolean hasForgotten(Source source) {
    return source.readAtMillis() <= forgotten.getOrDefault(source.name(), Long.MIN_VALUE);
  }

  /** {@code before} is the source as it was. */
  SourceNotes after(GoodPass pass, Source before) {
    long skipped = Objects.requireNonNullElse(pass.clashes(), 0L);
    boolean unverified = Boolean.TRUE.equals(pass.unverified());
    return new SourceNotes(
        with(clashes, before.name(), skipped > 0 ? skipped : null),
        with(wholeAtMillis, before.name(), unverified ? aged(before).readAtMillis() : null),
        forgotten,
        layouts);
  }

  /** For a register whose sources change from the first list to the second. */
  SourceNotes following(List<Source> before, List<Source> after) {
    List<String> names = after.stream().map(Source::name).toList();
    Map<String, Long> gone = new TreeMap<>(forgotten);
    before.forEach(source -> gone.put(source.name(), source.readAtMillis()));
    names.forEach(gone::remove);
    List<String> newest =
        gone.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(REMEMBERED)
            .map(Map.Entry::getKey)
            .toList();
    return new SourceNotes(
        only(clashes, names), only(wholeAtMillis, names), only(gone, newest), layouts);
  }

  /** With what only the other has. */
  SourceNotes plus(SourceNotes other) {
    return new SourceNotes(
        union(clashes, other.clashes),
        union(wholeAtMillis, other.wholeAtMillis),
        union(forgotten, other.forgotten),
        layouts.plus(other.layouts));
  }

  SourceNotes withLayouts(TableLayouts others) {
    return new SourceNotes(clashes, wholeAtMillis, forgotten, others);
  }

  private static Map<String, Long> with(Map<String, Long> map, String name, @Nullable Long value) {
    Map<String, Long> changed = new TreeMap<>(map);
    changed.compute(name, (_, _) -> value);
    return changed;
  }

  private static Map<String, Long> only(Map<String, Long> map, List<String> names) {
    Map<String, Long> some = new TreeMap<>(map);
    some.keySet().retainAll(Set.copyOf(names));
    return some;
  }

  private static Map<String, Long> union(Map<String, Long> first, Map<String, Long> second) {
    Map<String, Long> all = new TreeMap<>(second);
    all.putAll(first);
    return all;
  }
}
