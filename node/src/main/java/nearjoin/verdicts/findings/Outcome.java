package nearjoin.verdicts.findings;

import java.util.EnumSet;
import java.util.Set;
import nearjoin.verdicts.model.Presence;

/**
 * What has become of a confirmed pair. A record has the first of these that any of its pairs has.
 */
public enum Outcome {
  /** The two still match. */
  REOPENED,
  /** An office has yet to tell. */
  PENDING,
  OFFICE_RETIRED,
  RECORDS_LOST,
  SETTINGS_CHANGED,
  NOT_COMPARED,
  FIXED;

  /**
   * For two records that a complete run does not pair.
   *
   * @param rules that run's
   */
  static Outcome of(Presence one, Presence other, ConfirmedRules rules) {
    Set<Presence> both = EnumSet.of(one, other);
    if (both.contains(Presence.DELETED)) {
      return FIXED;
    } else if (both.contains(Presence.UNKNOWN)) {
      return PENDING;
    } else if (both.contains(Presence.RETIRED)) {
      return OFFICE_RETIRED;
    } else if (both.contains(Presence.LOST)) {
      return RECORDS_LOST;
    } else if (!rules.areKept()) {
      return SETTINGS_CHANGED;
    } else if (both.contains(Presence.UNREAD)) {
      return NOT_COMPARED;
    }
    // A run is exact, so under the same reading nothing but an edit can have parted them.
    return both.contains(Presence.EDITED) || !rules.areRevised() ? FIXED : SETTINGS_CHANGED;
  }

  /** Whether the pair has gone, although nobody is known to have fixed it. */
  public boolean isUnpaired() {
    return this != REOPENED && this != PENDING && this != FIXED;
  }
}
