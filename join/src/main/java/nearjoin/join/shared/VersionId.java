package nearjoin.join.shared;

/** A version of a record in one long: its office's number in the run, above its sequence number. */
public final class VersionId {
  public static final int SEQUENCE_BITS = 42;

  private VersionId() {}

  public static long of(int office, long sequence) {
    return ((long) office << SEQUENCE_BITS) | sequence;
  }

  public static int office(long name) {
    return (int) (name >>> SEQUENCE_BITS);
  }

  public static long sequence(long name) {
    return name & ((1L << SEQUENCE_BITS) - 1);
  }
}
