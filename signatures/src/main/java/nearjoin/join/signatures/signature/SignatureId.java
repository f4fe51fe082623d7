package nearjoin.join.signatures.signature;

/**
 * Names a signature within a cell, in one long: its office's number there, and its place among all
 * that the office has sent to the cell. Ids sort by office, and then by place.
 */
public final class SignatureId {
  private static final int PLACE_BITS = 40;

  private SignatureId() {}

  public static long of(int office, long place) {
    return (long) office << PLACE_BITS | place;
  }

  public static int office(long id) {
    return (int) (id >>> PLACE_BITS);
  }

  public static long place(long id) {
    return id & (1L << PLACE_BITS) - 1;
  }
}
