package nearjoin.results;

/**
 * One version of a record, as a result names it.
 *
 * @param kind the record's {@code kind} field, or empty
 * @param digest its {@link TokenDigest}. A block's member needs none, since the block has its
 *     tokens
 */
public record RecordRef(String office, long sequence, String id, String kind, int digest) {
  public RecordRef(String office, long sequence, String id, String kind) {
    this(office, sequence, id, kind, TokenDigest.UNKNOWN);
  }

  public RecordRef withSequence(long other) {
    return new RecordRef(office, other, id, kind, digest);
  }

  public RecordRef withDigest(int other) {
    return new RecordRef(office, sequence, id, kind, other);
  }
}
