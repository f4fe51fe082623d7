package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import nearjoin.common.codec.Hashes;
import nearjoin.common.identity.Stamp;
import nearjoin.records.store.BranchPosition;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.ReceiptIssuer;
import nearjoin.server.api.http.Request;

/**
 * Receipts for an office's log. One that the log lacks stops the office, so they are given to and
 * taken from only those who may write its records anyway.
 *
 * <pre>
 * rank  incarnation (4)   sequence (8)   touches (4)
 * text  running hash (8)   branch (8)   checksum of the scope and all before (4)
 * </pre>
 */
public final class OfficeReceipts implements ReceiptIssuer {
  private static final int RANK_DIGITS = 32;
  private static final int BYTES = 32;
  private static final HexFormat HEX = HexFormat.of();

  private final String office;
  private final String scope;
  private final Supplier<Optional<BranchPosition>> head;
  private final Consumer<BranchPosition> presented;

  /** {@code head} is empty while the office must vouch for nothing. */
  public OfficeReceipts(
      Stamp stamp, Supplier<Optional<BranchPosition>> head, Consumer<BranchPosition> presented) {
    office = stamp.office();
    scope = HEX.toHexDigits(digest(stamp.cluster() + "/" + office));
    this.head = head;
    this.presented = presented;
  }

  @Override
  public String scope() {
    return scope;
  }

  @Override
  public void check(String receipt, Request request) {
    if (isWriter(request)) {
      presented.accept(decode(receipt));
    }
  }

  @Override
  public Optional<String> issue(Request request) {
    return isWriter(request)
        ? head.get().filter(it -> it.sequence() > 0).map(this::encode)
        : Optional.empty();
  }

  private boolean isWriter(Request request) {
    return Access.WRITE_RECORDS.admits(request.caller(), office);
  }

  private String encode(BranchPosition position) {
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    out.putInt(position.incarnation())
        .putLong(position.sequence())
        .putInt((int) position.touches());
    out.putLong(position.position().runningHash()).putLong(position.branch());
    String digits = HEX.formatHex(out.array());
    return "%s.%s%s"
        .formatted(
            digits.substring(0, RANK_DIGITS),
            digits.substring(RANK_DIGITS),
            HEX.toHexDigits((int) digest(scope + digits)));
  }

  private BranchPosition decode(String receipt) {
    if (receipt.matches("[0-9a-f]{32}\\.[0-9a-f]{40}")) {
      ByteBuffer in = ByteBuffer.wrap(HEX.parseHex(receipt.replace(".", "")));
      int incarnation = in.getInt();
      long sequence = in.getLong();
      int touches = in.getInt();
      BranchPosition position =
          BranchPosition.of(incarnation, sequence, in.getLong(), in.getLong()).withTouches(touches);
      if (encode(position).equals(receipt)) {
        return position;
      }
    }
    throw Request.badInput(
        "The header %s has a receipt that %s did not give. If a command sent it, delete the file of receipts beside its credential."
            .formatted(HEADER, office));
  }

  private static long digest(String text) {
    return Hashes.digest(text.getBytes(UTF_8));
  }
}
