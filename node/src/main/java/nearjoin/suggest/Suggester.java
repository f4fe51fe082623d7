package nearjoin.suggest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.ByRole;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.RuleBook;
import nearjoin.suggest.columns.ColumnPlacer;
import nearjoin.suggest.columns.ColumnProfile;
import nearjoin.suggest.columns.OfficeProfile;
import nearjoin.suggest.model.Draft;
import nearjoin.suggest.model.MatchModel;
import nearjoin.suggest.model.RuleSearch;
import nearjoin.suggest.model.StockRules;
import nearjoin.suggest.pairs.Crowds;
import nearjoin.suggest.pairs.Keys;
import nearjoin.suggest.pairs.SampledPair;
import nearjoin.suggest.pairs.Sketch;
import nearjoin.trial.RecordPair;

/** One suggestion, on the voter that was asked for it. */
final class Suggester {
  /** Thresholds that were fitted to fewer would be fitted to chance. */
  private static final int FEWEST_DUPLICATES = 30;

  private final SuggestionSpec spec;
  private final SortedMap<String, OfficeProfile> profiles = new TreeMap<>();
  private final Map<String, String> absent;
  private final ColumnMaps maps;
  private final List<ColumnRole> roles;
  private final Map<ColumnRole, List<String>> placeholders = new EnumMap<>(ColumnRole.class);
  private final PairSampler sampler;

  /** Places the columns of the offices that have sent their profiles. */
  Suggester(
      SuggestionSpec spec,
      Map<String, byte[]> sent,
      Map<String, String> away,
      Offices offices,
      int thisYear) {
    this.spec = spec;
    absent = new TreeMap<>(away);
    sent.forEach((office, answer) -> profiles.put(office, OfficeAnswers.decodeProfile(answer)));
    profiles.values().removeIf(it -> it.position().records() == 0);
    sent.keySet().stream()
        .filter(it -> !profiles.containsKey(it))
        .forEach(it -> absent.put(it, "It has no records."));
    Map<String, ColumnMap> byOffice = ColumnPlacer.place(spec.kind(), profiles, thisYear);
    Map<String, ColumnMap> all = new HashMap<>(byOffice);
    ColumnMaps inForce = spec.inForce();
    if (inForce != null) {
      absent.keySet().forEach(office -> all.put(office, inForce.at(office)));
    }
    maps = ColumnMaps.of(all);
    roles =
        Stream.of(ColumnRole.values())
            .filter(
                role ->
                    byOffice.values().stream()
                            .filter(it -> it.roles().containsKey(role.whole()))
                            .count()
                        > 1)
            .toList();
    roles.forEach(role -> placeholders.put(role, ColumnPlacer.placeholders(role, profiles, maps)));
    NavigableMap<String, Position> positions = new TreeMap<>();
    profiles.forEach((office, profile) -> positions.put(office, profile.position()));
    MatchSettings reading =
        MatchSettings.DEFAULT
            .wordsOf(roles.stream().map(ColumnRole::toString).toList())
            .withRoles(
                new ByRole(
                    placeholders.values().stream().flatMap(List::stream).distinct().toList()),
                maps)
            .inRevision(spec.revision());
    sampler = new PairSampler(offices, positions, reading, spec.seed());
  }

  Suggestion suggest() throws InterruptedException {
    if (profiles.size() < 2) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "Pairs lie between offices, so at least two must be loaded and up.");
    }
    List<PairSampler.Probe> drawn = sampler.draw(spec.sample());
    var crowds = new Crowds(roles);
    double[] thinned = crowds.thin(drawn.stream().map(PairSampler.Probe::sketch).toList());
    List<PairSampler.Probe> probes =
        IntStream.range(0, thinned.length)
            .filter(at -> thinned[at] > 0)
            .mapToObj(drawn::get)
            .toList();
    double[] standsFor = Arrays.stream(thinned).filter(it -> it > 0).toArray();
    List<Sketch> sketches = probes.stream().map(PairSampler.Probe::sketch).toList();
    List<Integer> keys = Keys.usable(sketches, roles, sampler.records());
    List<PairSampler.Named> first = sampler.pairsOf(probes, keys, _ -> false);
    double[] partners =
        crowds.partners(first.stream().map(PairSampler.Named::pair).toList(), probes.size());
    IntPredicate crowded = probe -> Crowds.isCrowded(partners[probe]);
    List<PairSampler.Named> sample = withRoomBesideCrowds(first, crowded, probes, keys);
    List<SampledPair> pairs = sample.stream().map(PairSampler.Named::pair).toList();
    List<RecordPair> names = sample.stream().map(PairSampler.Named::name).toList();
    List<SampledPair> damped = Crowds.damp(pairs, partners);
    // The model takes random pairs of these for strangers.
    List<Sketch> apart =
        IntStream.range(0, probes.size()).filter(crowded.negate()).mapToObj(sketches::get).toList();
    List<MatchModel.Labelled> labels = sampler.compare(spec.labels());
    var model =
        new MatchModel(
            spec.kind(),
            roles,
            apart.size() < FEWEST_DUPLICATES ? sketches : apart,
            damped,
            sampler.allPairsOf(probes),
            spec.seed());
    model.correctBy(labels);
    Map<RecordPair, Double> known = new HashMap<>();
    spec.labels().forEach(it -> known.put(it.pair(), it.same() ? 1.0 : 0.0));
    double[] chances = new double[pairs.size()];
    Arrays.setAll(
        chances, at -> known.getOrDefault(names.get(at), model.chanceOf(pairs.get(at).likeness())));

    long likely =
        IntStream.range(0, chances.length)
            .filter(at -> chances[at] > 0.5)
            .mapToObj(names::get)
            .distinct()
            .count();
    List<Draft> fitted =
        likely < FEWEST_DUPLICATES
            ? List.of()
            : new RuleSearch(roles, keys, sketches, damped, chances).rules();
    double duplicates =
        IntStream.range(0, chances.length)
            .mapToDouble(at -> damped.get(at).weight() * chances[at])
            .sum();
    return new Suggestion(
        new RuleBook(rulesOf(fitted.isEmpty() ? StockRules.of(spec.kind(), roles) : fitted), maps),
        unplaced(),
        absent,
        spec.seed(),
        sampler.records(),
        drawn.size(),
        labels.size(),
        spec.labels().size() - labels.size(),
        fitted.isEmpty() ? null : expected(fitted, pairs, standsFor, duplicates),
        questions(names, chances, known.keySet()),
        sampler.positions());
  }

  /** If crowds have taken most of the sample, draws the other probes' pairs again without them. */
  private List<PairSampler.Named> withRoomBesideCrowds(
      List<PairSampler.Named> sample,
      IntPredicate crowded,
      List<PairSampler.Probe> probes,
      List<Integer> keys)
      throws InterruptedException {
    List<PairSampler.Named> ofCrowds =
        sample.stream().filter(it -> crowded.test(it.pair().probe())).toList();
    return 2 * ofCrowds.size() <= sample.size()
        ? sample
        : Stream.concat(ofCrowds.stream(), sampler.pairsOf(probes, keys, crowded).stream())
            .toList();
  }

  private List<Rule> rulesOf(List<Draft> drafts) {
    if (drafts.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The columns that two offices share are too few to tell %s apart: %s. Check --kind, or write the maps by hand."
              .formatted(spec.kind(), roles.stream().filter(ColumnRole::isWhole).toList()));
    }
    Map<String, Integer> uses = new HashMap<>();
    List<Rule> rules = new ArrayList<>();
    for (Draft draft : drafts) {
      String name = draft.name(roles);
      int use = uses.merge(name, 1, Integer::sum);
      rules.add(
          draft.toRule(
              use == 1 ? name : name + " " + use,
              roles,
              it -> placeholders.getOrDefault(it, List.of())));
    }
    return rules;
  }

  private Map<String, List<String>> unplaced() {
    Map<String, List<String>> unplaced = new TreeMap<>();
    profiles.forEach(
        (office, profile) -> {
          ColumnMap map = maps.at(office);
          unplaced.put(
              office,
              profile.columns().stream()
                  .map(ColumnProfile::name)
                  .filter(it -> map.rolesOf(it).isEmpty())
                  .toList());
        });
    return unplaced;
  }

  /**
   * @param standsFor by probe, how many of the drawn records
   */
  private Suggestion.Expected expected(
      List<Draft> rules, List<SampledPair> pairs, double[] standsFor, double duplicates) {
    double[] partners = new double[standsFor.length];
    pairs.stream()
        .filter(pair -> rules.stream().anyMatch(it -> it.finds(pair.likeness())))
        .forEach(pair -> partners[pair.probe()] += pair.weight());
    double pairsOfAPartner = (double) sampler.records() / Arrays.stream(standsFor).sum() / 2;
    double all = 0;
    double inCrowds = 0;
    for (int at = 0; at < partners.length; at++) {
      double own = partners[at] * standsFor[at] * pairsOfAPartner;
      all += own;
      inCrowds += Crowds.isCrowded(partners[at]) ? own : 0;
    }
    return new Suggestion.Expected(Math.round(duplicates), Math.round(all), Math.round(inCrowds));
  }

  /** Mostly doubtful pairs, but also some of which the model is sure, since it may be wrong. */
  private List<RecordPair> questions(
      List<RecordPair> names, double[] chances, Set<RecordPair> known) {
    var random = new SplittableRandom(spec.seed());
    double[] turns =
        Arrays.stream(chances).map(it -> random.nextExponential() / (it * (1.02 - it))).toArray();
    return IntStream.range(0, turns.length)
        .boxed()
        .sorted(Comparator.comparingDouble(at -> turns[at]))
        .map(names::get)
        .filter(it -> !known.contains(it))
        .distinct()
        .limit(spec.questions())
        .toList();
  }
}
