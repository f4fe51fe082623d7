package nearjoin.server.api.http;

import java.util.Optional;

/**
 * Tells clients how far a history has come, so that they can show it if every node that knew goes
 * back. The header has {@code SCOPE=RANK.TEXT} for each history, with commas between. A client
 * keeps the highest rank of each scope, and sends it back in the same header.
 */
public interface ReceiptIssuer {
  String HEADER = "Nearjoin-Receipt";

  /** Names the history and its cluster. Clients present one that begins with "log-" anywhere. */
  String scope();

  /** Comes before the call's handler, and may throw to refuse the call. */
  void check(String receipt, Request request) throws InterruptedException;

  /** {@code RANK.TEXT} in small letters and digits. Ranks have one length, and sort as text. */
  Optional<String> issue(Request request);
}
