package nearjoin.server.review;

import java.util.ArrayList;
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
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import nearjoin.results.query.ResultRecords;
import org.jspecify.annotations.Nullable;

/** The chosen fields of a worklist's records. An office that fails once is not waited for again. */
public final class WorklistFields {
  private static final int MAX_FIELDS = 50;

  private final Review review;
  private final List<String> names;
  private final ReadListener trail;
  private final Map<String, HeldRecords> failed = new ConcurrentHashMap<>();

  /** The fields of some records. */
  final class Batch {
    private final Map<String, HeldRecords> byOffice;

    private Batch(Map<String, HeldRecords> byOffice) {
      this.byOffice = byOffice;
    }

    /** In the order of {@link #columns}. */
    List<String> cells(int a, int b) {
      if (names.isEmpty()) {
        return List.of();
      }
      List<Map<String, List<String>>> sides = List.of(values(a), values(b));
      List<String> cells = new ArrayList<>();
      names.forEach(
          name ->
              sides.forEach(
                  side -> cells.add(String.join("\n", side.getOrDefault(name, List.of())))));
      cells.add(
          IntStream.of(a, b)
              .mapToObj(this::whyMissing)
              .filter(Objects::nonNull)
              .collect(Collectors.joining(" ")));
      return cells;
    }

    private @Nullable String whyMissing(int record) {
      HeldRecords home = home(record);
      String id = review.records().id(record);
      return home.failure() != null || home.versions().containsKey(id)
          ? home.failure()
          : "%s no longer has its record '%s'.".formatted(review.records().office(record), id);
    }

    private Map<String, List<String>> values(int record) {
      Version version = home(record).versions().get(review.records().id(record));
      return version == null ? Map.of() : Fields.valuesByField(version.fields());
    }

    private HeldRecords home(int record) {
      return Objects.requireNonNull(byOffice.get(review.records().office(record)));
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

  Batch fetchToShow(IntStream records) throws InterruptedException {
    Map<String, HeldRecords> byOffice = fetch(records);
    Map<String, List<String>> shown = new TreeMap<>();
    byOffice.forEach((office, held) -> shown.put(office, List.copyOf(held.versions().keySet())));
    shown.values().removeIf(List::isEmpty);
    if (!shown.isEmpty()) {
      trail.reading(shown);
    }
    return new Batch(byOffice);
  }

  private Map<String, HeldRecords> fetch(IntStream wanted) throws InterruptedException {
    if (names.isEmpty()) {
      return Map.of();
    }
    ResultRecords records = review.records();
    Map<String, Set<String>> ids =
        wanted
            .boxed()
            .collect(
                Collectors.groupingBy(
                    records::office, Collectors.mapping(records::id, Collectors.toSet())));
    return Parallel.askEach(
            ids.keySet(),
            office -> fetch(office, List.copyOf(Objects.requireNonNull(ids.get(office)))))
        .answers();
  }

  private HeldRecords fetch(String office, List<String> ids) throws InterruptedException {
    HeldRecords held = failed.get(office);
    if (held == null) {
      held = HeldRecords.fetch(review, office, ids, names);
    }
    if (held.failure() != null) {
      failed.put(office, held);
    }
    return held;
  }
}
