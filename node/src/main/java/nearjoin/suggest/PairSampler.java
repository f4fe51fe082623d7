package nearjoin.suggest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.audit.EvenDraw;
import nearjoin.audit.Scope;
import nearjoin.common.codec.Hashes;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.suggest.model.MatchModel;
import nearjoin.suggest.pairs.Keys;
import nearjoin.suggest.pairs.Likeness;
import nearjoin.suggest.pairs.SampledPair;
import nearjoin.suggest.pairs.Sketch;
import nearjoin.trial.Label;
import nearjoin.trial.RecordPair;

/**
 * Draws probes and their pairs, on the voter.
 *
 * @param positions where each office's log stood
 * @param reading counts the roles to compare, through the offices' maps
 */
record PairSampler(
    Offices offices, NavigableMap<String, Position> positions, MatchSettings reading, long seed) {
  /** Shared among the offices by their size. */
  private static final int PAIRS = 60_000;

  private static final int FEWEST_PAIRS_OF_AN_OFFICE = 50;

  record Probe(String office, String id, Sketch sketch) {}

  record Named(RecordPair name, SampledPair pair) {}

  long records() {
    return positions.values().stream().mapToLong(Position::records).sum();
  }

  /** How many pairs the probes have with other offices' records. */
  double allPairsOf(List<Probe> probes) {
    long all = records();
    return probes.stream().mapToDouble(it -> all - positionOf(it.office()).records()).sum();
  }

  List<Probe> draw(int count) throws InterruptedException {
    NavigableMap<String, Long> records = new TreeMap<>();
    positions.forEach((office, position) -> records.put(office, position.records()));
    NavigableMap<String, long[]> places =
        EvenDraw.places(records, count, new SplittableRandom(seed));
    return sketches(
        places.keySet(),
        office ->
            new SketchRequest(
                scopeOf(office), Objects.requireNonNull(places.get(office)), List.of()));
  }

  List<Named> pairsOf(List<Probe> probes, List<Integer> keys, IntPredicate skipped)
      throws InterruptedException {
    List<Sketch> sketches = probes.stream().map(Probe::sketch).toList();
    double all = (double) records();
    List<Named> pairs = new ArrayList<>();
    offices
        .askEach(
            positions.keySet(),
            PairRequest.ROUTE,
            office -> {
              long[] own =
                  IntStream.range(0, probes.size())
                      .filter(it -> skipped.test(it) || probes.get(it).office().equals(office))
                      .asLongStream()
                      .toArray();
              int room = (int) (PAIRS * (double) positionOf(office).records() / all);
              return new PairRequest(
                      scopeOf(office),
                      sketches,
                      own,
                      Keys.widest(keys),
                      FEWEST_PAIRS_OF_AN_OFFICE + room)
                  .encode();
            })
        .forEach(
            (office, answer) -> {
              for (SampledPair pair : SampledPair.decode(answer)) {
                Probe probe = probes.get(pair.probe());
                pairs.add(
                    new Named(RecordPair.of(probe.office(), probe.id(), office, pair.id()), pair));
              }
            });
    return pairs;
  }

  /** Leaves out a label if one of its records is not there. */
  List<MatchModel.Labelled> compare(List<Label> labels) throws InterruptedException {
    Map<String, List<String>> ids =
        RecordPair.idsByOffice(labels.stream().map(Label::pair).toList());
    ids.keySet().retainAll(positions.keySet());
    Map<List<String>, Sketch> found = new HashMap<>();
    sketches(
            ids.keySet(),
            office ->
                new SketchRequest(
                    scopeOf(office), new long[0], Objects.requireNonNull(ids.get(office))))
        .forEach(it -> found.put(List.of(it.office(), it.id()), it.sketch()));
    List<MatchModel.Labelled> compared = new ArrayList<>();
    for (Label label : labels) {
      Sketch a = found.get(label.pair().first());
      Sketch b = found.get(label.pair().second());
      if (a != null && b != null) {
        compared.add(new MatchModel.Labelled(Likeness.of(a, b), label.same()));
      }
    }
    return compared;
  }

  private List<Probe> sketches(Set<String> asked, Function<String, SketchRequest> request)
      throws InterruptedException {
    List<Probe> all = new ArrayList<>();
    offices
        .askEach(asked, SketchRequest.ROUTE, office -> request.apply(office).encode())
        .forEach(
            (office, answer) ->
                SketchRequest.decodeAnswer(answer)
                    .forEach((id, sketch) -> all.add(new Probe(office, id, sketch))));
    return all;
  }

  private Scope scopeOf(String office) {
    return new Scope(positionOf(office), reading.at(office), Hashes.mix(seed + office.hashCode()));
  }

  private Position positionOf(String office) {
    return Objects.requireNonNull(positions.get(office));
  }
}
