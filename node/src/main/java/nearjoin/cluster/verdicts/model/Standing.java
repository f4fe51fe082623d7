package nearjoin.cluster.verdicts.model;

import org.jspecify.annotations.Nullable;

/**
 * How a subject stands in one result. It is pending if a judgement on other versions may hold,
 * which only the offices can tell, or if judgements differ of which none is the newest.
 *
 * @param verdict null if there is none, or it is pending
 */
public record Standing(@Nullable Verdict verdict, Ruling ruling) {
  public static final Standing NONE = new Standing(null, Ruling.NONE);

  static Standing of(@Nullable Verdict verdict) {
    Verdict.Finding finding = verdict == null ? null : verdict.finding();
    return new Standing(verdict, finding == null ? Ruling.NONE : Ruling.valueOf(finding.name()));
  }

  public boolean pending() {
    return ruling.isPending();
  }

  public Verdict.@Nullable Finding finding() {
    return ruling.finding();
  }
}
