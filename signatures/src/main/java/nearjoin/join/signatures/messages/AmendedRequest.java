package nearjoin.join.signatures.messages;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.MovedWords;

/**
 * A {@link PrepareRequest}, with the order of each of its runs. While the plan has no amendment,
 * its bytes are those of the request alone. An office that lacks the earlier order answers with no
 * bytes, and is then sent all amendments.
 *
 * @param earlierOrder the digest of an order that the office should have, or 0 for the plan's own
 * @param amendments those made since that order
 */
public record AmendedRequest(
    long earlierOrder, List<Amendment> amendments, PrepareRequest request) {
  /** Above any version of the request itself. */
  private static final int VERSION = 16;

  /** By the run of each cut. Takes the order that {@link #earlierOrder} names. */
  public SortedMap<Long, MovedWords> orders(MovedWords earlier) {
    SortedMap<Long, MovedWords> orders = new TreeMap<>();
    for (LoggedCutoff cut : request.cuts()) {
      orders.put(cut.run(), Amendment.orderAt(cut.run(), earlier, amendments));
    }
    return orders;
  }

  public byte[] encode() {
    if (earlierOrder == 0 && amendments.isEmpty()) {
      return request.encode();
    }
    ByteWriter out = Versioned.writer(VERSION).fixed(earlierOrder, Long.BYTES);
    return out.list(amendments, it -> it.write(out)).raw(request.encode()).toBytes();
  }

  public static AmendedRequest decode(byte[] message) {
    if (!Versioned.is(message, VERSION)) {
      return new AmendedRequest(0, List.of(), PrepareRequest.decode(message));
    }
    ByteReader in = Versioned.reader(message, VERSION, AmendedRequest.class);
    return new AmendedRequest(
        in.fixed(Long.BYTES),
        in.list(() -> Amendment.read(in)),
        PrepareRequest.decode(in.raw(in.remaining())));
  }
}
