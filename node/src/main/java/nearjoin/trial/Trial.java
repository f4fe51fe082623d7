package nearjoin.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import nearjoin.audit.OfficeCalls;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;

/**
 * One trial, on the voter that was asked for it.
 *
 * @param bytes the voter's running count of what trials move
 */
record Trial(TrialSpec spec, OfficeCalls calls, LongSupplier bytes) {
  TrialReport perform() throws InterruptedException {
    long startNanos = System.nanoTime();
    long bytesBefore = bytes.getAsLong();
    Census census = Census.take(spec, calls);
    Size size = spec.planned() == null ? census.size() : checked(spec.planned(), census);
    // One at a time, so that a trial takes one core of an office.
    List<RuleTrial> rules = new ArrayList<>();
    var labels = new LabelTrial(spec, census, calls);
    for (int rule = 0; rule < spec.settings().byRule().size(); rule++) {
      rules.add(RuleTrial.perform(rule, spec, census, calls));
      if (spec.isAboutLabels()) {
        labels.add(rules.getLast().seen());
      }
    }
    List<TrialReport.RuleReport> reports = rules.stream().map(RuleTrial::report).toList();
    Range pairsOfRules = Range.sum(reports.stream().map(TrialReport.RuleReport::pairs));
    var forecast = new RunForecast(rules, size.offices());
    double growth = (double) size.records() / (double) Math.max(1, census.size().records());
    return new TrialReport(
        spec.seed(),
        census.size(),
        spec.planned(),
        Math.round(growth * (double) census.total(Position::dataBytes)),
        census.absent(),
        reports,
        new DistinctPairs(spec, census, calls)
            .among(rules.stream().map(RuleTrial::seen).toList(), pairsOfRules),
        pairsOfRules,
        forecast.firstRun(),
        forecast.night(),
        forecast.estimate().bottleneck(),
        bytes.getAsLong() - bytesBefore,
        (System.nanoTime() - startNanos) / 1e9,
        spec.isAboutLabels() ? labels.accuracy() : null,
        labels.questions(),
        census.offices().keySet().stream().collect(Collectors.toMap(it -> it, census::position)),
        spec.settings());
  }

  private static Size checked(Size planned, Census census) {
    long loaded =
        census.offices().values().stream().filter(it -> it.position().records() > 0).count();
    if (loaded < 2) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Pairs lie between offices, so load at least two before you plan the rest.");
    } else if (planned.records() < census.size().records() || planned.offices() < loaded) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A planned registry includes what is loaded: %d records in %d offices."
              .formatted(census.size().records(), loaded));
    }
    return planned;
  }
}
