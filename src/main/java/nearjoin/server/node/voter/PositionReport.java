package nearjoin.server.node.voter;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;
import nearjoin.records.store.Position;
import nearjoin.server.node.context.NodeContext;

/**
 * An office's request that the run log hold a later position for it.
 *
 * <pre>
 * version (1)   position   follows (4)   the roster's version, but not from release 0.4.0
 * </pre>
 *
 * The answer is a flag, whether the position was logged, and then the office's {@link
 * nearjoin.cluster.log.Standing}, which a voter of release 0.4.0 leaves out.
 *
 * @param follows the {@link nearjoin.cluster.log.Entry.ReportPositions#tag} of the logged position
 *     that the office has found in its history. If another is logged by now, the office must check
 *     that one first
 */
public record PositionReport(Position position, int follows, long rosterVersion) {
  public static final Route ROUTE = Route.toAnyProcess(48, "positions");

  private static final int VERSION = 1;

  public byte[] sendTo(String voter, NodeContext context) throws InterruptedException {
    return context.transport().call(voter, ROUTE, encode(), context.timing().briefPatience());
  }

  public byte[] encode() {
    return position
        .write(new ByteWriter().oneByte(VERSION))
        .fixed(follows, Integer.BYTES)
        .number(rosterVersion)
        .toBytes();
  }

  public static PositionReport decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.oneByte() != VERSION) {
      throw ByteReader.malformed("a position report of another version");
    }
    return new PositionReport(
        Position.read(in),
        (int) in.fixed(Integer.BYTES),
        in.remaining() == 0 ? Long.MAX_VALUE : in.number());
  }
}
