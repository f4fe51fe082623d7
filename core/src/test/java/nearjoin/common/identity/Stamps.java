package nearjoin.common.identity;

/** The stamps of the one cluster that most tests need. */
public final class Stamps {
  private Stamps() {}

  public static Stamp of(String office) {
    return new Stamp(new ClusterId(1), office);
  }
}
