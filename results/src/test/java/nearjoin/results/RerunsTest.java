package nearjoin.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.results.Nights.Name;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Cluster;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.results.update.NightBefore;
import nearjoin.results.update.ResultUpdate;
import nearjoin.results.update.UpdateOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Exactly what differs from the night before is new, whatever the runs in between saw. */
class RerunsTest {
  /** A result, with every record's tokens at its cutoff. */
  private record Run(Result result, Nights registry, Map<Name, Set<String>> tokens, int losses) {
    Run(Result result, Nights registry) {
      this(result, registry, registry.tokens(), registry.losses());
    }

    NightBefore asNightBefore(boolean asksOffices) {
      Map<String, Long> surviving = new HashMap<>();
      tokens.keySet().forEach(it -> surviving.put(it.office(), lastSurviving(it.office())));
      surviving.values().removeIf(it -> it == Long.MAX_VALUE);
      Map<String, Map<String, Integer>> digests = new HashMap<>();
      tokens.forEach(
          (name, set) ->
              digests
                  .computeIfAbsent(name.office(), _ -> new HashMap<>())
                  .put(name.id(), TokenDigest.of(set)));
      return new NightBefore(result, surviving, _ -> true, _ -> asksOffices ? digests : Map.of());
    }

    long lastSurviving(String office) {
      return registry.lastSurviving(office, losses);
    }

    Set<Name> unchanged() {
      Map<Name, Set<String>> today = registry.tokens();
      ResultRecords records = result.records();
      return records
          .all()
          .filter(record -> records.sequence(record) <= lastSurviving(records.office(record)))
          .mapToObj(this::name)
          .filter(name -> Objects.equals(tokens.get(name), today.get(name)))
          .collect(Collectors.toSet());
    }

    /** Each cluster's records, and whether it is marked as new. */
    Map<Set<Name>, Boolean> clusters() {
      return IntStream.rangeClosed(1, result.clusters().count())
          .mapToObj(result.clusters()::get)
          .collect(
              Collectors.toMap(
                  it ->
                      Arrays.stream(it.records()).mapToObj(this::name).collect(Collectors.toSet()),
                  Cluster::fresh));
    }

    Name name(int record) {
      return new Name(result.records().office(record), result.records().id(record));
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreesWithBruteForce(int seed) {
    play(seed, 0);
  }

  /** Until then too much may be marked, but never too little. */
  @ParameterizedTest
  @MethodSource("seeds")
  void alsoOnceResultsWithoutDigestsAreLeftBehind(int seed) {
    play(seed, 1 + seed % 6);
  }

  /** The first few runs are published without digests. */
  private static void play(int seed, int withoutDigests) {
    Nights registry = new Nights(seed);
    Random random = new Random(seed);
    Run last = new Run(Result.EMPTY, registry);
    Run lastNight = last;
    Run nightBefore = last;
    for (int number = 0; number < 16; number++) {
      boolean rerun = number > 0 && random.nextInt(3) > 0;
      nightBefore = rerun ? nightBefore : lastNight;
      Map<Name, Set<String>> undone = (random.nextBoolean() ? nightBefore : lastNight).tokens();
      ResultDelta delta = registry.next(last.result(), random.nextBoolean() ? undone : Map.of());
      boolean digests = number >= withoutDigests;
      Run base = delta.fromNothing() && !digests ? lastNight : last;
      UpdateOptions options =
          UpdateOptions.of(base.result(), delta, registry.threshold())
              .withSegmentsOf(1 << (2 + seed % 8));
      ResultUpdate update =
          ResultUpdate.prepare(
              base.result(),
              delta,
              digests ? options : options.withoutDigests(nightBefore.result()),
              (digests ? nightBefore : base).asNightBefore(withoutDigests > 0),
              PagedFile::inMemory);
      last = new Run(Deltas.received(base.result(), update), registry);
      if (digests || base.equals(nightBefore)) {
        check(last, nightBefore, digests);
      }
      if (withoutDigests == 0) {
        Run now = last;
        ResultRecords records = now.result().records();
        assertThat(records.all())
            .allMatch(it -> records.digest(it) == TokenDigest.of(now.tokens().get(now.name(it))));
      }
      lastNight = rerun ? lastNight : last;
    }
  }

  private static void check(Run run, Run nightBefore, boolean exact) {
    Set<Set<Name>> old = nightBefore.clusters().keySet();
    Set<Name> unchanged = nightBefore.unchanged();
    ResultRecords records = run.result().records();
    Set<Name> undigested =
        records
            .all()
            .filter(it -> records.digest(it) == TokenDigest.UNKNOWN)
            .mapToObj(run::name)
            .collect(Collectors.toSet());
    run.clusters()
        .forEach(
            (members, fresh) -> {
              boolean changed = !old.contains(members) || !unchanged.containsAll(members);
              if (changed || (exact && Collections.disjoint(members, undigested))) {
                assertThat(fresh).isEqualTo(changed);
              }
            });
    for (int record : records.all().toArray()) {
      boolean changed = !unchanged.contains(run.name(record));
      if (changed || (exact && !undigested.contains(run.name(record)))) {
        assertThat(run.result().isFresh(record)).isEqualTo(changed);
      }
    }
  }
}
