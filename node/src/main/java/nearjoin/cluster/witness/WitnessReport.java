package nearjoin.cluster.witness;

import java.time.Duration;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.BranchPosition;

/**
 * An office's request that a witness hold its position. A repeated or late one changes nothing.
 *
 * <pre>
 * version (1)   position   follows (4)   the roster's version   touches
 * position:  incarnation   sequence   running hash (8)   branch (8)
 * touches:   a number for each position before. Nothing if all are 0, as before cluster version 5
 * </pre>
 *
 * @param follows the {@link #tag} of what the witness holds, as the office has found it in its
 *     history
 */
public record WitnessReport(BranchPosition position, int follows, long rosterVersion) {
  /** It goes to the witness's address, since no inquiry would ask a clone. */
  public static final Route ROUTE = new Route(140, "positions");

  private static final int VERSION = 1;

  /** Takes a report to a witness, and brings back the answer. */
  public interface Carrier {
    WitnessReceipt carry(String witness, WitnessReport report) throws InterruptedException;

    /** By datagram where the transport has those, and else by call. */
    static Carrier over(Transport transport, Duration patience, Runnable onCall) {
      Carrier calls =
          (witness, report) -> {
            onCall.run();
            return WitnessReceipt.decode(transport.call(witness, ROUTE, report.encode(), patience));
          };
      return transport
          .datagrams()
          .<Carrier>map(datagrams -> new DatagramCarrier(transport, datagrams, patience, calls))
          .orElse(calls);
    }
  }

  /** See {@link Register#forFellow} for the epoch. */
  static int tag(int epoch, List<BranchPosition> held) {
    ByteWriter out = new ByteWriter().fixed(epoch, Integer.BYTES);
    held.forEach(position -> write(position, out));
    return (int) Hashes.digest(writeTouches(held, out).toBytes());
  }

  /** As a witness holds it: without the counts of records and bytes. */
  public static BranchPosition bare(BranchPosition position) {
    return BranchPosition.of(
            position.incarnation(),
            position.sequence(),
            position.position().runningHash(),
            position.branch())
        .withTouches(position.touches());
  }

  /** They come last in a message or frame, where an earlier release does not look. */
  static ByteWriter writeTouches(List<BranchPosition> positions, ByteWriter out) {
    if (positions.stream().anyMatch(it -> it.touches() > 0)) {
      positions.forEach(it -> out.number(it.touches()));
    }
    return out;
  }

  static List<BranchPosition> readTouches(List<BranchPosition> positions, ByteReader in) {
    return in.remaining() == 0
        ? positions
        : positions.stream().map(it -> it.withTouches(in.number())).toList();
  }

  static ByteWriter write(BranchPosition position, ByteWriter out) {
    return out.number(position.incarnation())
        .number(position.sequence())
        .fixed(position.position().runningHash(), Long.BYTES)
        .fixed(position.branch(), Long.BYTES);
  }

  static BranchPosition readPosition(ByteReader in) {
    return BranchPosition.of(
        in.smallNumber(), in.number(), in.fixed(Long.BYTES), in.fixed(Long.BYTES));
  }

  byte[] encode() {
    ByteWriter out = write(position, new ByteWriter().oneByte(VERSION));
    out.fixed(follows, Integer.BYTES).number(rosterVersion);
    return writeTouches(List.of(position), out).toBytes();
  }

  static WitnessReport decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.oneByte() != VERSION) {
      throw ByteReader.malformed("a report to a witness of another version");
    }
    BranchPosition position = readPosition(in);
    int follows = (int) in.fixed(Integer.BYTES);
    long rosterVersion = in.number();
    return new WitnessReport(readTouches(List.of(position), in).getFirst(), follows, rosterVersion);
  }
}
