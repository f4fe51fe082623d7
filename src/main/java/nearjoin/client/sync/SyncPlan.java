package nearjoin.client.sync;

/**
 * What a pass does to an office.
 *
 * @param held the records that the office had under the source's prefix
 */
public record SyncPlan(long held, long added, long changed, long deleted) {
  private static final int ALWAYS_PLAUSIBLE = 100;

  /**
   * Whether this looks more like a wrong table, a half-filled one or a lost privilege than like a
   * day's work: it replaces or deletes all records, or over a tenth of them and over 100.
   */
  public boolean isDrastic() {
    long lost = changed + deleted;
    return (lost == held && held > 0) || lost > Math.max(ALWAYS_PLAUSIBLE, held / 10);
  }
}
