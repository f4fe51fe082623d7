package nearjoin.lab.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What happens on a day after the first. */
public enum DayKind {
  ORDINARY(0.0125, 0.15, 0.05),
  CORRECTIONS(0.0125, 0.90, 0.02),
  NO_CHANGE(0, 0, 0),
  /** An ordinary day, from which on new and corrected records carry a word never seen before. */
  DRIFT(0.0125, 0.15, 0.05),
  /** An ordinary day, from which on new records carry a notice whose words were never seen. */
  NOTICE(0.0125, 0.15, 0.05),
  /**
   * A day of a long life, of which a hundred make five times the records. Its new records have new
   * dates, references and clauses.
   */
  AGEING(0.0217, 0.15, 0.05),
  /** Each cluster of the clusters profile gains one member, and nothing else changes. */
  ONE_MORE(0, 0, 0);

  /** As a share of the live records. */
  final double changes;

  /** As a share of the changes. The changes that neither correct nor delete are adds. */
  final double corrections;

  final double deletions;

  DayKind(double changes, double corrections, double deletions) {
    this.changes = changes;
    this.corrections = corrections;
    this.deletions = deletions;
  }

  /** The name that users type. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
