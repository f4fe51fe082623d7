package nearjoin.audit;

import java.util.Collection;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.transport.Route;

/**
 * One audit's calls to the offices.
 *
 * @param partial whether it goes on without an office that cannot answer
 * @param unchecked those offices, each with the reason. None is asked again
 */
record AuditedOffices(OfficeCalls calls, boolean partial, SortedMap<String, String> unchecked) {
  /** In a large registry, each round of calls meets another office that is away. */
  private static final int PATIENCES_TO_WAIT = 1;

  AuditedOffices(OfficeCalls calls, boolean partial) {
    this(calls, partial, new ConcurrentSkipListMap<>());
  }

  SortedMap<String, byte[]> askEach(
      Collection<String> offices, Route route, Function<String, byte[]> request)
      throws InterruptedException {
    if (!partial) {
      return calls.askEach(offices, route, request);
    }
    return calls.askEach(
        offices.stream().filter(this::isChecked).toList(),
        route,
        request,
        // A request that is too large is halved, and a bug is no absence.
        code -> code != ErrorCode.OVER_LIMIT && code != ErrorCode.INTERNAL,
        PATIENCES_TO_WAIT,
        unchecked);
  }

  boolean isChecked(String office) {
    return !unchecked.containsKey(office);
  }
}
