package nearjoin.cluster.log.ratis;

import nearjoin.net.transport.Route;

/** The routes of Raft's requests between voters. {@link RatisRunLog} has 5 and 6. */
final class RaftRoutes {
  static final String PHASE = "run-log";
  static final Route VOTE = new Route(1, PHASE);
  static final Route APPEND = new Route(2, PHASE);
  static final Route SNAPSHOT = new Route(3, PHASE);
  static final Route TAKE_OVER = new Route(4, PHASE);
  static final Route LULL = new Route(7, PHASE);
  static final Route VOTE_IF_KNOWN = new Route(8, PHASE);

  private RaftRoutes() {}
}
