package nearjoin.client.sync;

import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * What a pass does to an office.
 *
 * @param held the office's records that are the source's own, or for which it has a row
 * @param unowned the other records under its prefix that no source has written, which stay
 */
public record SyncPlan(long held, long added, long changed, long deleted, long unowned) {
  private static final int ALWAYS_PLAUSIBLE = 100;

  /**
   * Whether this looks more like a wrong table, a half-filled one or a lost privilege than like a
   * day's work: it replaces or deletes all records, or over a tenth of them and over 100.
   */
  public boolean isDrastic() {
    long lost = changed + deleted;
    return (lost == held && held > 0) || lost > Math.max(ALWAYS_PLAUSIBLE, held / 10);
  }

  /** The plan for some of a source's records, seen against how many it has in all. */
  SyncPlan among(long records) {
    return new SyncPlan(Math.max(held, records), added, changed, deleted, 0);
  }

  SyncPlan sparing(long records) {
    return new SyncPlan(held, added, changed, deleted - records, unowned);
  }

  NearjoinException tooDrastic() {
    return new NearjoinException(
        ErrorCode.OVER_LIMIT,
        """
        This would delete %d and replace %d of the office's %d records, so nothing was changed.
        If the office has records from elsewhere, keep them apart with --id-prefix. \
        If the change is meant, add --force."""
            .formatted(deleted, changed, held));
  }

  Optional<String> note() {
    return unowned == 0
        ? Optional.empty()
        : Optional.of(
            """
            The office keeps %d records that have no row, and that this source is not known to have \
            written. If they are its old rows, one pass with --adopt deletes them."""
                .formatted(unowned));
  }
}
