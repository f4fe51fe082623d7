package nearjoin.server.review;

import nearjoin.cluster.verdicts.Fix;
import nearjoin.cluster.verdicts.FixedRecords;
import nearjoin.cluster.verdicts.Indexed;
import nearjoin.cluster.verdicts.VerdictReader;
import nearjoin.server.review.Findings.Finding;

/** The records that were confirmed as duplicates, and have since been corrected or deleted. */
record FixedFindings(VerdictReader reader, FixedRecords records)
    implements FindingsByOffice.Source {
  static FixedFindings of(Review review) throws InterruptedException {
    review.requireComplete("which findings are fixed");
    Indexed<FixedRecords> found = review.verdicts().reader().fixed();
    return new FixedFindings(found.reader(), found.index());
  }

  @Override
  public int count(String office) {
    return records.count(office);
  }

  @Override
  public Finding get(String office, int index) {
    Fix fix = records.get(reader, office, index);
    return new Finding(
        Findings.State.FIXED,
        office,
        fix.record().id(),
        fix.other().office(),
        fix.other().id(),
        fix.records(),
        fix.verdict(),
        fix.rule());
  }
}
