package nearjoin.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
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
import nearjoin.results.update.Redating;
import nearjoin.results.update.Renaming;
import nearjoin.results.update.ResultUpdate;
import nearjoin.results.update.UpdateOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Exactly what differs from the night before is new, whatever the runs in between saw. */
class RerunsTest {
  /** A result, with every record's tokens at its cutoff. As a judge, it compares with today's. */
  private record Run(Result result, Nights registry, Map<Name, Set<String>> tokens, int losses)
      implements Renaming.Judge {
    Run(Result result, Nights registry) {
      this(result, registry, registry.tokens(), registry.losses());
    }

    @Override
    public Set<Renaming> unchanged(Set<Renaming> renamed) {
      Set<Name> unchanged = unchanged();
      return renamed.stream()
          .filter(it -> unchanged.contains(new Name(it.office(), it.id())))
          .collect(Collectors.toSet());
    }

    @Override
    public long lastSurviving(String office) {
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
      Run base = delta.fromNothing() ? lastNight : last;
      UpdateOptions options =
          UpdateOptions.of(base.result(), delta, registry.threshold())
              .newSince(nightBefore.result())
              .withSegmentsOf(1 << (2 + seed % 8));

      last = new Run(publish(base, delta, options, nightBefore, rerun), registry);

      check(last, nightBefore, rerun);
      lastNight = rerun ? lastNight : last;
    }
  }

  /** As a voter makes it from what the leader sends. */
  private static Result publish(
      Run base, ResultDelta delta, UpdateOptions options, Run nightBefore, boolean rerun) {
    ResultUpdate update =
        ResultUpdate.prepare(base.result(), delta, options, base, PagedFile::inMemory);
    Result result = update.result();
    ResultUpdate.Receiver voter = new ResultUpdate.Receiver(base.result(), PagedFile::inMemory);
    update.parts().forEach(voter::apply);
    if (!base.equals(nightBefore)) {
      Redating redating = Redating.of(result, nightBefore.result(), nightBefore, rerun);
      result = redating.applyTo(result, PagedFile::inMemory);
      voter.redate(redating.encode());
    }
    assertThat(result.summary()).isEqualTo(update.result().summary());
    return voter.finish(result.digest());
  }

  private static void check(Run run, Run nightBefore, boolean rerun) {
    Set<Set<Name>> old = nightBefore.clusters().keySet();
    Set<Name> unchanged = nightBefore.unchanged();
    // A record that is written again after a loss counts as changed, even if its tokens are old.
    boolean afterLoss = run.losses() > nightBefore.losses();
    run.clusters()
        .forEach(
            (members, fresh) -> {
              boolean changed = !old.contains(members) || !unchanged.containsAll(members);
              if (changed || !afterLoss) {
                assertThat(fresh).isEqualTo(changed);
              }
            });
    for (int record : run.result().records().all().toArray()) {
      boolean changed = !unchanged.contains(run.name(record));
      if (changed || !(rerun || afterLoss)) {
        assertThat(run.result().isFresh(record)).isEqualTo(changed);
      }
    }
  }
}
