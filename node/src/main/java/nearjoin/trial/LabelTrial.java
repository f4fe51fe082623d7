package nearjoin.trial;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.audit.OfficeCalls;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.Score;
import nearjoin.trial.LabelledBands.Band;
import org.jspecify.annotations.Nullable;

/** The part of a trial that holds its rules against labels, and finds pairs to ask about. */
final class LabelTrial {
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
    Map<RecordPair, Score> scores =
        new PairScorer(seen.plan(), spec, census, calls)
            .score(spec.labels().stream().map(Label::pair).toList());
    for (Label label : spec.labels()) {
      Score score = scores.get(label.pair());
      if (score != null) {
        bands.put(label, SweepRequest.bandOf(sweep.thresholds, score.overlap(), score.union()));
      }
    }
    used.addAll(bands.keySet());
    MatchSettings rule = seen.plan().settings();
    int ownBand = SweepRequest.bandOf(sweep.thresholds, rule.threshold().p(), rule.threshold().q());
    rules.add(new Scored(rule.rule(), sweep, sweep.bands(bands), ownBand));
    rules.getLast().bands().forEach(labelled::add);
    sweep.drawnByBand().forEach(drawn::add);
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
        used.size(),
        spec.labels().size() - used.size(),
        spec.randomLabels(),
        labelled.precision(found),
        recall(found),
        rows);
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
}
