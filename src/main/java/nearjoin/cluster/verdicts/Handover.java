package nearjoin.cluster.verdicts;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.cluster.verdicts.VerdictCarrier.Sighting;
import nearjoin.records.tokens.MatchSettings;

/**
 * A verdict on its way from a rule that has gone to a new one that pairs the same records, as after
 * a renaming or a registry's first rules. The rule's name is part of a subject's key, so the
 * verdict is given again under the new key, in its auditor's name.
 *
 * @param then the records as they were judged, read under the new rule
 */
record Handover(Verdict verdict, Sighting then, Sighting now) {

  /** One for each new rule that has the subject, and no later word on it. */
  static List<Handover> allOf(
      VerdictHistory history,
      Verdict verdict,
      Sighting then,
      RunSubjects latest,
      VerdictView view) {
    MatchSettings before = then.run().report().settings();
    MatchSettings after = latest.report().settings();
    if (after.ofRule(history.rule()).isPresent()) {
      return List.of();
    }
    return after.byRule().stream()
        .map(MatchSettings::rule)
        .filter(rule -> before.ofRule(rule).isEmpty())
        .flatMap(rule -> latest.findUnder(rule, history).stream())
        .filter(
            subject -> {
              VerdictHistory other = view.history(subject.key());
              Verdict standing = other.on(subject);
              return other.revision() < history.revision()
                  && (standing == null || standing.run() < verdict.run());
            })
        .map(subject -> new Sighting(latest, subject))
        .map(now -> new Handover(verdict, then.readUnder(now.rule()), now))
        .toList();
  }

  /** Those whose tokens the offices must tell. */
  Stream<Sighting> sightings() {
    return isRewritten() ? Stream.of(then, now) : Stream.empty();
  }

  /** Empty if the tokens that the new rule compares have changed since the verdict. */
  Optional<VerdictEvent> event(SubjectDigests digests) {
    if (isRewritten()
        && (digests.of(then).orElseThrow() == TokenDigests.UNKNOWN
            || !digests.of(then).equals(digests.of(now)))) {
      return Optional.empty();
    }
    // A finding counts as fixed only against a run that had its rule.
    Verdict given = verdict.inRun(now.run().report().run());
    return Optional.of(
        VerdictEvent.on(
            now.run(), now.subject(), VerdictEvent.Kind.GIVEN, given.by(), given.at(), given));
  }

  private boolean isRewritten() {
    return then.subject().versions() != now.subject().versions();
  }
}
