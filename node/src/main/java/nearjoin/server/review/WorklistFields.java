package nearjoin.server.review;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import nearjoin.server.node.office.RecordsAtCutoff;
import org.jspecify.annotations.Nullable;

/** The chosen fields of a worklist's records. An office that fails once is not waited for again. */
public final class WorklistFields {
  private static final int MAX_FIELDS = 50;
  private static final int SAMPLED_PAIRS_AT_ONCE = 32;

  /** The client hears nothing while the names are checked. */
  private static final Duration LONGEST_CHECK = Duration.ofSeconds(15);

  private final Review review;
  private final List<String> names;
  private final ReadListener trail;
  private final Map<String, String> failed = new ConcurrentHashMap<>();

  /** An office, as of the cutoff at which the result has a pair. */
  private record Home(String office, Position cutoff) {}

  private record Wanted(Home home, String id) {}

  /** A record's fields, or why they are missing. */
  private record Held(@Nullable Version version, String whyMissing) {}

  /** The fields of some records. */
  final class Batch {
    private final Map<Wanted, Held> held = new ConcurrentHashMap<>();

    boolean has(Worklist.Pair pair) {
      return endsOf(pair).stream().allMatch(held::containsKey);
    }

    long bytes() {
      return versions().mapToLong(version -> version.fields().length).sum();
    }

    /** In the order of {@link #columns}. */
    List<String> cells(Worklist.Pair pair) {
      if (names.isEmpty()) {
        return List.of();
      }
      List<Held> ends =
          endsOf(pair).stream().map(it -> Objects.requireNonNull(held.get(it))).toList();
      List<Map<String, List<String>>> sides = ends.stream().map(WorklistFields::values).toList();
      List<String> cells = new ArrayList<>();
      names.forEach(
          name ->
              sides.forEach(
                  side -> cells.add(String.join("\n", side.getOrDefault(name, List.of())))));
      cells.add(
          ends.stream()
              .map(Held::whyMissing)
              .filter(why -> !why.isEmpty())
              .collect(Collectors.joining(" ")));
      return cells;
    }

    private Stream<Version> versions() {
      return held.values().stream().flatMap(it -> Stream.ofNullable(it.version()));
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

  Batch none() {
    return new Batch();
  }

  /**
   * Throws for a field that no record of the list has, which is most likely mistyped. A list that
   * cannot be read in time passes, since the field may only be rare.
   *
   * @param samples gives each of so many samples, which together are the whole list
   */
  void requireKnown(int count, IntFunction<List<Worklist.Pair>> samples)
      throws InterruptedException {
    Set<String> unseen = new TreeSet<>(names);
    boolean sawRecords = false;
    long endNanos = System.nanoTime() + LONGEST_CHECK.toNanos();
    Batch batch = none();
    for (int at = 0; at < count && !unseen.isEmpty(); at++) {
      List<Worklist.Pair> sample = samples.apply(at);
      for (int from = 0; from < sample.size() && !unseen.isEmpty(); ) {
        if (System.nanoTime() - endNanos > 0) {
          return;
        }
        List<Worklist.Pair> some =
            sample.subList(from, Math.min(sample.size(), from + SAMPLED_PAIRS_AT_ONCE));
        batch = fetch(some, batch);
        if (!failed.isEmpty()) {
          return;
        }
        batch.held.values().forEach(held -> unseen.removeAll(values(held).keySet()));
        sawRecords |= batch.versions().findAny().isPresent();
        from += (int) some.stream().takeWhile(batch::has).count();
      }
    }
    if (!unseen.isEmpty() && sawRecords) {
      throw Review.notFound(
          "No record of the list has a field named '%s'. Name the offices' own columns, not their roles."
              .formatted(String.join("' or '", unseen)));
    }
  }

  /** Like {@link #fetch}, and notes the new records in the audit trail. */
  Batch fetchToShow(List<Worklist.Pair> pairs, Batch before) throws InterruptedException {
    Batch batch = fetch(pairs, before);
    Map<String, List<String>> shown = new TreeMap<>();
    batch.held.forEach(
        (record, held) -> {
          if (held.version() != null && !before.held.containsKey(record)) {
            shown.computeIfAbsent(record.home().office(), _ -> new ArrayList<>()).add(record.id());
          }
        });
    if (!shown.isEmpty()) {
      trail.reading(shown);
    }
    return batch;
  }

  /**
   * Asks each office once for what the batch before lacks of these pairs. An answer is limited in
   * bytes, so only the first pair is sure to be whole.
   */
  private Batch fetch(List<Worklist.Pair> pairs, Batch before) throws InterruptedException {
    Batch batch = new Batch();
    Map<Home, List<String>> ids = new HashMap<>();
    for (Wanted record :
        pairs.stream().map(this::endsOf).flatMap(List::stream).distinct().toList()) {
      Held known = before.held.get(record);
      if (known != null) {
        batch.held.put(record, known);
      } else {
        ids.computeIfAbsent(record.home(), _ -> new ArrayList<>()).add(record.id());
      }
    }
    List<Map.Entry<Home, List<String>>> homes = List.copyOf(ids.entrySet());
    Parallel.forEach(
        homes.size(), at -> ask(homes.get(at).getKey(), homes.get(at).getValue(), batch));
    return batch;
  }

  private void ask(Home home, List<String> ids, Batch into) throws InterruptedException {
    String office = home.office();
    try {
      if (!failed.containsKey(office)) {
        RecordsAtCutoff.Found found =
            review
                .control()
                .fetchFirstRecords(office, new RecordsAtCutoff(ids, home.cutoff(), names));
        found.versions().forEach(it -> into.held.put(new Wanted(home, it.id()), new Held(it, "")));
        for (String id : ids.subList(0, found.answered())) {
          into.held.computeIfAbsent(
              new Wanted(home, id),
              _ -> new Held(null, "%s no longer has its record '%s'.".formatted(office, id)));
        }
        return;
      }
    } catch (NearjoinException e) {
      failed.put(office, HeldRecords.explain(office, e));
    }
    Held missing = new Held(null, Objects.requireNonNull(failed.get(office)));
    ids.forEach(id -> into.held.put(new Wanted(home, id), missing));
  }

  private static Map<String, List<String>> values(Held held) {
    return held.version() == null ? Map.of() : Fields.valuesByField(held.version().fields());
  }

  /** Without fields, nothing is wanted of any record. */
  private List<Wanted> endsOf(Worklist.Pair pair) {
    return names.isEmpty()
        ? List.of()
        : List.of(
            new Wanted(homeOf(pair.a(), pair.b()), review.records().id(pair.a())),
            new Wanted(homeOf(pair.b(), pair.a()), review.records().id(pair.b())));
  }

  private Home homeOf(int record, int partner) {
    String office = review.records().office(record);
    return new Home(
        office, Objects.requireNonNull(review.verdicts().cutoffs(record, partner).get(office)));
  }
}
