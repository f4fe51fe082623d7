package nearjoin.server.review;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import org.jspecify.annotations.Nullable;

/** The chosen fields of a worklist's records. An office that fails once is not waited for again. */
public final class WorklistFields {
  private static final int MAX_FIELDS = 50;

  private final Review review;
  private final List<String> names;
  private final ReadListener trail;
  private final Map<String, HeldRecords> failed = new ConcurrentHashMap<>();

  /** An office, as of the cutoff at which the result has a pair. */
  private record Home(String office, Position cutoff) {}

  /** The fields of some records. */
  final class Batch {
    private final Map<Home, HeldRecords> byHome;

    private Batch(Map<Home, HeldRecords> byHome) {
      this.byHome = byHome;
    }

    /** In the order of {@link #columns}. */
    List<String> cells(int a, int b) {
      if (names.isEmpty()) {
        return List.of();
      }
      List<Map<String, List<String>>> sides = List.of(values(a, b), values(b, a));
      List<String> cells = new ArrayList<>();
      names.forEach(
          name ->
              sides.forEach(
                  side -> cells.add(String.join("\n", side.getOrDefault(name, List.of())))));
      cells.add(
          Stream.of(whyMissing(a, b), whyMissing(b, a))
              .filter(Objects::nonNull)
              .collect(Collectors.joining(" ")));
      return cells;
    }

    private @Nullable String whyMissing(int record, int partner) {
      HeldRecords home = held(record, partner);
      String id = review.records().id(record);
      return home.failure() != null || home.versions().containsKey(id)
          ? home.failure()
          : "%s no longer has its record '%s'.".formatted(review.records().office(record), id);
    }

    private Map<String, List<String>> values(int record, int partner) {
      Version version = held(record, partner).versions().get(review.records().id(record));
      return version == null ? Map.of() : Fields.valuesByField(version.fields());
    }

    private HeldRecords held(int record, int partner) {
      return Objects.requireNonNull(byHome.get(homeOf(record, partner)));
    }
  }

  public WorklistFields(Review review, List<String> names, ReadListener trail) {
    if (names.size() > MAX_FIELDS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, "A worklist has at most " + MAX_FIELDS + " fields.");
    }
    this.review = review;
    this.names = names;
    this.trail = trail;
  }

  /** The prefixes keep a field such as {@code office} apart from the worklist's own columns. */
  List<String> columns() {
    Stream<String> sides = names.stream().flatMap(name -> Stream.of("a_" + name, "b_" + name));
    return names.isEmpty() ? List.of() : Stream.concat(sides, Stream.of("missing")).toList();
  }

  /** Throws for a field that none of these records has, which is most likely mistyped. */
  void requireKnown(IntStream sample) throws InterruptedException {
    Set<String> unseen = new TreeSet<>(names);
    List<Version> versions =
        fetch(sample).values().stream().flatMap(it -> it.versions().values().stream()).toList();
    versions.forEach(version -> unseen.removeAll(Fields.valuesByField(version.fields()).keySet()));
    if (!unseen.isEmpty() && !versions.isEmpty() && failed.isEmpty()) {
      throw Review.notFound(
          "None of %d records from across the list has a field named '%s'."
              .formatted(versions.size(), String.join("' or '", unseen)));
    }
  }

  /** Takes the records pair by pair, as {@link #requireKnown} does. */
  Batch fetchToShow(IntStream records) throws InterruptedException {
    Map<Home, HeldRecords> byHome = fetch(records);
    Map<String, List<String>> shown = new TreeMap<>();
    byHome.forEach(
        (home, held) ->
            shown
                .computeIfAbsent(home.office(), _ -> new ArrayList<>())
                .addAll(held.versions().keySet()));
    shown.values().removeIf(List::isEmpty);
    if (!shown.isEmpty()) {
      trail.reading(shown);
    }
    return new Batch(byHome);
  }

  private Map<Home, HeldRecords> fetch(IntStream wanted) throws InterruptedException {
    if (names.isEmpty()) {
      return Map.of();
    }
    int[] records = wanted.toArray();
    Map<Home, Set<String>> ids = new HashMap<>();
    for (int at = 0; at < records.length; at++) {
      ids.computeIfAbsent(homeOf(records[at], records[at ^ 1]), _ -> new HashSet<>())
          .add(review.records().id(records[at]));
    }
    List<Home> homes = List.copyOf(ids.keySet());
    Map<Home, HeldRecords> held = new ConcurrentHashMap<>();
    Parallel.forEach(
        homes.size(),
        at ->
            held.put(
                homes.get(at),
                fetch(homes.get(at), List.copyOf(Objects.requireNonNull(ids.get(homes.get(at)))))));
    return held;
  }

  private HeldRecords fetch(Home home, List<String> ids) throws InterruptedException {
    HeldRecords held = failed.get(home.office());
    if (held == null) {
      held = HeldRecords.fetch(review, home.office(), home.cutoff(), ids, names);
    }
    if (held.failure() != null) {
      failed.put(home.office(), held);
    }
    return held;
  }

  private Home homeOf(int record, int partner) {
    String office = review.records().office(record);
    return new Home(
        office, Objects.requireNonNull(review.verdicts().cutoffs(record, partner).get(office)));
  }
}
