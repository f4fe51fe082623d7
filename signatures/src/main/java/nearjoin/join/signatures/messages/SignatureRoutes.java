package nearjoin.join.signatures.messages;

import nearjoin.net.transport.Route;

/** The signature protocol's requests. */
public final class SignatureRoutes {
  public static final Route HOLDINGS = new Route(80, "tasks");
  public static final Route COPY_ORDERS = new Route(91, "tasks");
  public static final Route OFFER = new Route(92, "copies");
  public static final Route PIECE = new Route(93, "copies");
  public static final Route DUTIES = new Route(95, "status");
  public static final Route CAPACITY = new Route(96, "plan");
  public static final Route SAMPLE = new Route(97, "sample");
  public static final Route PLAN = Route.toAnyProcess(98, "plan");
  public static final Route PREPARE = new Route(99, "statements");
  public static final Route ASSIGN = new Route(100, "tasks");
  public static final Route POLL = new Route(101, "findings");
  public static final Route BATCHES = new Route(102, "signatures");
  public static final Route QUESTIONS = new Route(103, "verify");

  /** The same messages, where they mostly ask for longer signatures. Only the count differs. */
  public static final Route CROWDS = new Route(104, "crowds");

  public static final Route IDS = new Route(105, "ids");
  public static final Route MEMBERS = new Route(106, "tokens");

  public static final Route SUCCESSORS = new Route(107, "ids");

  /** A {@link BatchRequest} without an end, to an office that is signing. No page ends them. */
  public static final Route EARLY_BATCHES = new Route(108, "signatures");

  public static final Route REACH = new Route(109, "tasks");
  public static final Route RISEN_WORDS = new Route(110, "sample");
  public static final Route HOLDERS = new Route(111, "sample");
  public static final Route HELD_FILES = new Route(112, "status");

  private SignatureRoutes() {}
}
