package nearjoin.server.review;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import nearjoin.cluster.verdicts.findings.FormerFinding;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.store.FormerFindings;
import nearjoin.cluster.verdicts.store.Indexed;
import nearjoin.cluster.verdicts.store.VerdictReader;
import nearjoin.server.review.Findings.Finding;

/** The records whose confirmation has lapsed: those that are fixed, or those that are reopened. */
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

  /** Whether the leader still waits to hear if some records of these offices were fixed. */
  boolean awaitsAnOffice(List<String> offices) {
    VerdictReader reader = found.reader();
    // What is undecided once all have answered stays so, since nobody can tell.
    return state == Findings.State.FIXED
        && reader.view().head().carriedRun() < reader.run().number()
        && offices.stream().anyMatch(found.index()::mayChange);
  }

  @Override
  public int count(String office) {
    return found.index().count(office, state == Findings.State.FIXED);
  }

  @Override
  public Finding get(String office, int index) {
    FormerFinding former =
        byOffice
            .computeIfAbsent(
                office,
                _ -> found.index().list(found.reader(), office, state == Findings.State.FIXED))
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
        former.rule());
  }
}
