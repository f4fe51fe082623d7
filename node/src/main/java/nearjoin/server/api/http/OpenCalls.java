package nearjoin.server.api.http;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The requests under way that their clients have named. A client that hears nothing cannot tell a
 * slow link or a long task from a dead connection, so it asks over another.
 */
final class OpenCalls {
  static final String ANSWER_HEADER = "Nearjoin-Progress";

  private static final String NAME_HEADER = "Nearjoin-Call";
  private static final String QUESTION_HEADER = "Nearjoin-Progress-Of";

  private final Map<String, Exchange> byName = new ConcurrentHashMap<>();

  void begin(Exchange exchange) {
    exchange.header(NAME_HEADER).ifPresent(name -> byName.putIfAbsent(name, exchange));
  }

  void end(Exchange exchange) {
    exchange.header(NAME_HEADER).ifPresent(name -> byName.remove(name, exchange));
  }

  /** The progress of the call that this one asks about, if that is under way. */
  Optional<Long> progressAskedBy(Exchange exchange) {
    return exchange.header(QUESTION_HEADER).map(byName::get).map(Exchange::progress);
  }
}
