package nearjoin.server.review;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import nearjoin.server.review.Findings.Finding;
import nearjoin.verdicts.findings.FormerFinding;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.store.FormerFindings;
import nearjoin.verdicts.store.Indexed;
import nearjoin.verdicts.store.VerdictReader;

/** The records whose confirmation has lapsed, and that are in one state. */
final class LapsedFindings implements FindingsByOffice.Source {
  private final Indexed<FormerFindings> found;
  private final Findings.State state;
  private final Map<String, IntFunction<FormerFinding>> byOffice = new HashMap<>();

  private LapsedFindings(Indexed<FormerFindings> found, Findings.State state) {
    this.found = found;
    this.state = state;
  }

  static LapsedFindings of(Review review, Findings.State state) throws InterruptedException {
    review.requireComplete("which findings are " + Export.label(state));
    VerdictReader reader = review.verdicts().reader();
    reader.requireLapsesKnown();
    return new LapsedFindings(reader.formerFindings(), state);
  }

  /** Whether an office has yet to tell what became of some records of these offices. */
  boolean awaitsAnOffice(List<String> offices) {
    return (state == Findings.State.FIXED || state == Findings.State.UNPAIRED)
        && offices.stream()
            .anyMatch(it -> found.index().count(it, FormerFindings.Kind.PENDING) > 0);
  }

  private FormerFindings.Kind kind() {
    return FormerFindings.Kind.valueOf(state.name());
  }

  @Override
  public int count(String office) {
    return found.index().count(office, kind());
  }

  @Override
  public Finding get(String office, int index) {
    FormerFinding former =
        byOffice
            .computeIfAbsent(office, _ -> found.index().list(found.reader(), office, kind()))
            .apply(index);
    Subject.Name other = former.other();
    return new Finding(
        state,
        office,
        former.record().id(),
        other == null ? null : other.office(),
        other == null ? null : other.id(),
        former.records(),
        former.verdict(),
        former.rules().getFirst(),
        former.rules(),
        former.outcome().isUnpaired() ? Export.label(former.outcome()) : null);
  }
}
