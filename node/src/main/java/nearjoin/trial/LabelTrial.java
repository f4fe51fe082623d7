package nearjoin.trial;

import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.audit.DrawAnswer;
import nearjoin.audit.DrawRequest;
import nearjoin.audit.OfficeCalls;
import nearjoin.audit.TokenAllowance;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.net.transport.Route;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.trial.LabelledBands.Band;
import org.jspecify.annotations.Nullable;

/** The part of a trial that holds its rules against labels, and finds pairs to ask about. */
final class LabelTrial {
  /** An audit's {@link DrawRequest} goes here, to be counted as a trial's. */
  static final Route DRAW = new Route(154, Trials.PHASE);

  /** Of the labelled records that are asked for at once. */
  private static final long MOST_TOKENS = 4_000_000;

  /** One rule's bands, and the number of the lowest that it finds. */
  private record Scored(String name, Sweep sweep, List<Band> bands, int ownBand) {
    List<Band> from(int band) {
      return bands.subList(band, bands.size());
    }
  }

  private final TrialSpec spec;
  private final Census census;
  private final OfficeCalls calls;
  private final List<Scored> rules = new ArrayList<>();
  private final LabelledBands labelled = new LabelledBands();
  private final List<List<RecordPair>> drawn = new ArrayList<>();
  private final Set<Label> used = new HashSet<>();

  LabelTrial(TrialSpec spec, Census census, OfficeCalls calls) {
    this.spec = spec;
    this.census = census;
    this.calls = calls;
  }

  void add(Observations seen) throws InterruptedException {
    var sweep = new Sweep(seen, spec, census, calls);
    Map<Label, Integer> bands = new HashMap<>();
    score(spec.labels(), seen.plan(), sweep, bands);
    used.addAll(bands.keySet());
    MatchSettings rule = seen.plan().settings();
    int ownBand = SweepRequest.bandOf(sweep.thresholds, rule.threshold().p(), rule.threshold().q());
    rules.add(new Scored(rule.rule(), sweep, sweep.bands(bands), ownBand));
    rules.getLast().bands().forEach(labelled::add);
    sweep.drawnByBand().forEach(drawn::add);
  }

  /** Takes the labels in halves if their records have too many tokens to hold at once. */
  private void score(List<Label> labels, Plan plan, Sweep sweep, Map<Label, Integer> bands)
      throws InterruptedException {
    Map<List<String>, long[]> tokens;
    try {
      tokens = labelledTokens(labels, plan);
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.OVER_LIMIT || labels.size() <= 1) {
        throw e;
      }
      score(labels.subList(0, labels.size() / 2), plan, sweep, bands);
      score(labels.subList(labels.size() / 2, labels.size()), plan, sweep, bands);
      return;
    }
    for (Label label : labels) {
      long[] a = tokens.get(label.pair().first());
      long[] b = tokens.get(label.pair().second());
      if (a != null && b != null) {
        int overlap = (int) Arrays.stream(a).filter(LongHashSet.from(b)::contains).count();
        int union = a.length + b.length - overlap;
        bands.put(label, SweepRequest.bandOf(sweep.thresholds, overlap, union));
      }
    }
  }

  Accuracy accuracy() {
    Map<String, List<Accuracy.Row>> rows = new LinkedHashMap<>();
    for (Scored rule : rules) {
      rows.put(
          rule.name(),
          IntStream.range(0, rule.bands().size())
              .mapToObj(
                  at ->
                      rule.sweep()
                          .row(at, labelled.precision(rule.from(at)), recall(rule.from(at))))
              .toList());
    }
    List<Band> found = rules.stream().flatMap(it -> it.from(it.ownBand()).stream()).toList();
    return new Accuracy(
        used.size(), spec.randomLabels(), labelled.precision(found), recall(found), rows);
  }

  /** Labels that any rules have led to lack the duplicates that are hardest to find. */
  private @Nullable Share recall(List<Band> bands) {
    Set<Label> found =
        bands.stream().flatMap(it -> it.labels().stream()).collect(Collectors.toSet());
    Share ofLabels = Label.shareOf(used, Label::same, found::contains);
    return ofLabels == null || spec.randomLabels()
        ? ofLabels
        : ofLabels.onlyAtMost(labelled.mostRecall(found::contains));
  }

  /** From every band of every rule in turn, so that any first few are well spread. */
  List<RecordPair> questions() {
    Set<RecordPair> known = spec.labels().stream().map(Label::pair).collect(Collectors.toSet());
    List<List<RecordPair>> bands = new ArrayList<>(drawn);
    Collections.shuffle(bands, new SplittableRandom(spec.seed()));
    return IntStream.range(0, Label.MOST_QUESTIONS)
        .boxed()
        .flatMap(turn -> bands.stream().filter(it -> turn < it.size()).map(it -> it.get(turn)))
        .filter(it -> !known.contains(it))
        .distinct()
        .limit(spec.questions())
        .toList();
  }

  /** By office and id. */
  private Map<List<String>, long[]> labelledTokens(List<Label> labels, Plan plan)
      throws InterruptedException {
    Map<String, List<String>> ids =
        RecordPair.idsByOffice(labels.stream().map(Label::pair).toList());
    ids.keySet().retainAll(census.offices().keySet());
    Map<List<String>, long[]> tokens = new HashMap<>();
    calls
        .askEach(
            ids.keySet(),
            DRAW,
            office -> {
              List<String> own = Objects.requireNonNull(ids.get(office));
              long share =
                  TokenAllowance.shareOf(MOST_TOKENS, own.size(), 2 * labels.size(), ids.size());
              return new DrawRequest(
                      ProbeSet.scopeOf(office, plan, spec, census), new long[0], own, share)
                  .encode();
            })
        .forEach(
            (office, answer) ->
                DrawAnswer.decode(answer)
                    .byId()
                    .forEach(it -> tokens.put(List.of(office, it.id()), it.tokens())));
    return tokens;
  }
}
