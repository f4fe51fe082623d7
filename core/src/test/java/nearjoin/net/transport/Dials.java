package nearjoin.net.transport;

/** Gives a network in memory, which has no addresses, the real transport's way with them. */
public final class Dials {
  private Dials() {}

  /** Whether a call would reach the office. If not, the next goes to its other address. */
  public static boolean reach(Peers peers, String office, Address actual) {
    Address tried = peers.address(office).orElseThrow();
    if (!tried.equals(actual)) {
      peers.noteUnanswered(office, tried);
    }
    return tried.equals(actual);
  }
}
