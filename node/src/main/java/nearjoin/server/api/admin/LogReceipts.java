package nearjoin.server.api.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Supplier;
import nearjoin.cluster.history.LogHistory;
import nearjoin.cluster.history.LogMark;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.codec.Hashes;
import nearjoin.common.identity.ClusterId;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.ReceiptIssuer;
import nearjoin.server.api.http.Request;

/**
 * A voter's receipts for the run log. One that the log lacks stops it, so they are given to and
 * taken from only those who may change it anyway: auditors and admins.
 *
 * <pre>
 * rank  era (8)   count (8)
 * text  epoch (8)   running hash (8)   checksum of the scope and all before (8)
 * </pre>
 */
public final class LogReceipts implements ReceiptIssuer {

  private static final HexFormat HEX = HexFormat.of();

  private final String scope;
  private final Supplier<Optional<RunLog>> log;

  /** {@code log} is empty unless this node votes. */
  public LogReceipts(ClusterId cluster, Supplier<Optional<RunLog>> log) {
    scope = "log-" + HEX.toHexDigits(digest(cluster.toString()));
    this.log = log;
  }

  @Override
  public String scope() {
    return scope;
  }

  /** It refuses no call itself, so that {@code status} and {@code voter trust} still answer. */
  @Override
  public void check(String receipt, Request request) {
    if (mayChange(request)) {
      log.get().ifPresent(it -> it.notePresented(decode(receipt)));
    }
  }

  @Override
  public Optional<String> issue(Request request) {
    return log.get()
        .filter(_ -> mayChange(request))
        .flatMap(it -> it.read(state -> state.history().flatMap(LogHistory::lastHeld)))
        .map(this::encode);
  }

  private static boolean mayChange(Request request) {
    return Access.READ_RESULTS.admits(request.caller(), null);
  }

  private String encode(LogMark mark) {
    String digits =
        "%016x%016x.%016x%016x".formatted(mark.era(), mark.count(), mark.epoch(), mark.hash());
    return digits + HEX.toHexDigits(digest(scope + digits));
  }

  private LogMark decode(String receipt) {
    // An era is a time in milliseconds, and a later one must be possible.
    if (receipt.matches("00[0-9a-f]{30}\\.[0-9a-f]{48}")) {
      LogMark mark = new LogMark(at(receipt, 0), at(receipt, 33), at(receipt, 16), at(receipt, 49));
      if (encode(mark).equals(receipt)) {
        return mark;
      }
    }
    throw Request.badInput(
        "The header %s has a receipt that the voters did not give. If a command sent it, delete the file of receipts beside its credential."
            .formatted(HEADER));
  }

  private static long at(String digits, int from) {
    return HexFormat.fromHexDigitsToLong(digits, from, from + 2 * Long.BYTES);
  }

  private static long digest(String text) {
    return Hashes.digest(text.getBytes(UTF_8));
  }
}
