package nearjoin.join.postings.messages;

import nearjoin.net.transport.Route;

/** The join's requests. */
public final class JoinRoutes {
  public static final Route TASK = new Route(64, "tasks");
  public static final Route SAMPLE = new Route(65, "sample");
  public static final Route ORDER = Route.toAnyProcess(66, "order");
  public static final Route CENSUS = new Route(67, "census");
  public static final Route GUESTS = new Route(68, "push");
  public static final Route PUSH = new Route(69, "push");
  public static final Route LEADS = new Route(70, "headers");
  public static final Route SKETCHES = new Route(71, "sketches");
  public static final Route NAMES = new Route(72, "names");
  public static final Route SUMS = new Route(73, "verify");
  public static final Route REMAINDERS = new Route(74, "verify");
  public static final Route TOKENS = new Route(75, "tokens");
  public static final Route IDS = new Route(76, "ids");
  public static final Route STATEMENT = new Route(77, "ledger");
  public static final Route WIDE = new Route(78, "sketches");
  public static final Route CANDIDATES = new Route(79, "candidates");
  public static final Route DIGESTED_IDS = new Route(167, "ids");

  private JoinRoutes() {}
}
