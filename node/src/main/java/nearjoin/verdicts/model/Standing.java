package nearjoin.verdicts.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a subject stands in one result. It is pending if a judgement on other versions may hold,
 * which only the offices can tell, or if verdicts differ of which none is the last word.
 *
 * @param verdict null if there is none, or it is pending
 * @param conflict the verdicts that differ, if it is pending for that reason
 */
public record Standing(@Nullable Verdict verdict, Ruling ruling, List<Verdict> conflict) {
  public static final Standing NONE = new Standing(null, Ruling.NONE, List.of());

  static Standing of(@Nullable Verdict verdict) {
    Verdict.Finding finding = verdict == null ? null : verdict.finding();
    return new Standing(
        verdict, finding == null ? Ruling.NONE : Ruling.valueOf(finding.name()), List.of());
  }

  static Standing inConflict(List<Verdict> verdicts, Ruling pending) {
    return new Standing(null, pending, verdicts);
  }

  public boolean pending() {
    return ruling.isPending();
  }

  public Verdict.@Nullable Finding finding() {
    return ruling.finding();
  }
}
