package nearjoin.net.transport;

/**
 * What all the connections of one node share.
 *
 * @param requestRoom held until a request's handler returns
 * @param answerRoom apart from the other, so that a handler which calls out always gets its answer
 */
record TransportContext(
    Routes routes,
    Shaper shaper,
    Peers peers,
    Traffic traffic,
    CongestionDetector congestion,
    IsolationGuard isolation,
    SenderLimit senders,
    Arrivals arrivals,
    MemoryBudget requestRoom,
    MemoryBudget answerRoom) {

  /** Bytes to a node of the same site do not cross its link. */
  Shaper shaperTowards(String peer) {
    return peers.isNeighbour(peer) ? Shaper.NONE : shaper;
  }

  static TransportContext of(
      Shaper shaper, Peers peers, Traffic traffic, int memoryBytes, IsolationGuard isolation) {
    return new TransportContext(
        new Routes(),
        shaper,
        peers,
        traffic,
        new CongestionDetector(System.nanoTime()),
        isolation,
        new SenderLimit(),
        new Arrivals(System.nanoTime()),
        new MemoryBudget(memoryBytes),
        new MemoryBudget(memoryBytes));
  }
}
