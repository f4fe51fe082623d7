package nearjoin.verdicts.findings;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.log.RuleTimeline.Terms;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.Reading;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.Timeline;

/** How a run's rules stand to those that paired some records when they were confirmed. */
public final class ConfirmedRules {
  /** For each confirmed rule, those that read the records alike and ask no more of a pair. */
  private final List<List<MatchSettings>> noStricter = new ArrayList<>();

  private boolean revised;

  public ConfirmedRules(SubjectHistory subject, Judgement confirmation, RunSubjects run) {
    Timeline timeline = subject.view().timeline();
    List<String> offices = subject.names().stream().map(Subject.Name::office).distinct().toList();
    for (String name : confirmation.rules()) {
      Terms terms = timeline.termsOf(name, confirmation.run()).orElse(null);
      Reading confirmed = confirmation.readingUnder(name).orElse(null);
      List<MatchSettings> kept = new ArrayList<>();
      for (MatchSettings rule : run.report().settings().byRule()) {
        if (terms == null
            || !rule.threshold().isMetBy(terms.threshold().p(), terms.threshold().q())) {
          continue;
        }
        Reading now = run.reading(rule.rule());
        // The terms have every office's map, and so change with offices that have no part in this.
        if (confirmed == null
            ? timeline.termsOf(rule.rule(), run.number()).stream()
                .anyMatch(it -> it.others() == terms.others())
            : confirmed.inRevisionOf(now).equals(now.among(offices.stream()))) {
          kept.add(rule);
          revised |= confirmed == null || confirmed.revision() != now.revision();
        }
      }
      noStricter.add(kept);
    }
  }

  /** Whether the run's settings are no stricter. */
  public boolean areKept() {
    return !noStricter.contains(List.of());
  }

  /** Whether a later release may read the same text otherwise under them. */
  public boolean areRevised() {
    return revised;
  }

  /** Whether each has a successor among these rules of the run. */
  public boolean areKeptAmong(Set<String> rules) {
    return noStricter.stream()
        .allMatch(kept -> kept.stream().anyMatch(it -> rules.contains(it.rule())));
  }

  /** The successors of them all. */
  public Stream<MatchSettings> kept() {
    return noStricter.stream().flatMap(List::stream);
  }
}
