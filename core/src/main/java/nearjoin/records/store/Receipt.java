package nearjoin.records.store;

/**
 * The acknowledgement of one change.
 *
 * @param sequence every snapshot from this number on shows the change, until a later one. For a put
 *     it names the version, even if that was there already
 * @param changed false if the record already had this content, or was already absent
 * @param left whether the {@link WriteGuard} kept the change out. Then {@code sequence} names the
 *     version that was left alone
 * @param inDoubt whether it was left only because the store cannot tell if the record was deleted,
 *     or saved again
 */
public record Receipt(long sequence, boolean changed, boolean left, boolean inDoubt) {
  public Receipt(long sequence, boolean changed, boolean left) {
    this(sequence, changed, left, false);
  }

  public Receipt(long sequence, boolean changed) {
    this(sequence, changed, false);
  }
}
