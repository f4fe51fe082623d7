package nearjoin.verdicts.model;

import org.jspecify.annotations.Nullable;

/**
 * What a {@link Standing} says, without its author and note. Where two judged clusters overlap, the
 * ruling that is listed first counts.
 */
public enum Ruling {
  DISTINCT,
  /** Pending, and it may turn out to be distinct. */
  PERHAPS_DISTINCT,
  /** Pending, but it cannot turn out to be distinct. */
  PENDING,
  DUPLICATE,
  UNSURE,
  NONE;

  public boolean isPending() {
    return this == PENDING || this == PERHAPS_DISTINCT;
  }

  /** A merge of entities cannot be undone, so doubt keeps records apart too. */
  public boolean separates() {
    return this == DISTINCT || this == PERHAPS_DISTINCT;
  }

  /** Whether it is a finding that is known to hold. */
  public boolean isKnown() {
    return finding() != null;
  }

  public Verdict.@Nullable Finding finding() {
    return switch (this) {
      case DISTINCT -> Verdict.Finding.DISTINCT;
      case DUPLICATE -> Verdict.Finding.DUPLICATE;
      case UNSURE -> Verdict.Finding.UNSURE;
      case PERHAPS_DISTINCT, PENDING, NONE -> null;
    };
  }

  /** Whether, on a cluster, it counts in place of the verdicts on smaller clusters within. */
  public boolean decides() {
    return this != UNSURE && this != NONE;
  }
}
