package nearjoin.cluster.verdicts.model;

import org.jspecify.annotations.Nullable;

/**
 * How a subject stands in one result.
 *
 * @param verdict null if there is none, or it is pending
 * @param pending whether a judgement on other versions may hold, which only the offices can tell,
 *     or judgements differ of which none is the newest
 */
public record Standing(@Nullable Verdict verdict, boolean pending) {
  public static final Standing NONE = new Standing(null, false);
  public static final Standing PENDING = new Standing(null, true);

  public Verdict.@Nullable Finding finding() {
    return verdict == null ? null : verdict.finding();
  }

  /** Whether a pair that stands so gives no finding, even in a confirmed cluster. */
  public boolean isAgainstADuplicate() {
    return pending || (finding() != null && finding() != Verdict.Finding.DUPLICATE);
  }
}
