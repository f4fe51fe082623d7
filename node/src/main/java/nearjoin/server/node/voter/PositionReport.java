package nearjoin.server.node.voter;

import nearjoin.cluster.log.Call;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.server.node.context.NodeContext;

/**
 * An office's request that the run log hold a later position for it.
 *
 * <pre>
 * version (1)   position   in version 2, its branch (8)   follows (4)   the roster's version
 * </pre>
 *
 * The answer is a flag, whether the position was logged, and then the office's {@link
 * nearjoin.cluster.log.Standing}.
 *
 * @param follows the {@link nearjoin.cluster.log.Entry.ReportPositions#tag} of the logged position
 *     that the office has found in its history. If another is logged by now, the office must check
 *     that one first
 */
public record PositionReport(BranchPosition position, int follows, long rosterVersion) {
  public static final Route ROUTE = Route.toAnyProcess(48, "positions");

  /** Takes the roster's version, and answers whether the office has no former witnesses left. */
  public static final Call<Long, Boolean> RELEASE_WITNESSES =
      new Call<>(142, "positions", Long.class, Boolean.class);

  private static final int WITHOUT_BRANCH = 1;
  private static final int WITH_BRANCH = 2;

  public byte[] sendTo(String voter, NodeContext context) throws InterruptedException {
    return context.transport().call(voter, ROUTE, encode(), context.timing().briefPatience());
  }

  public byte[] encode() {
    ByteWriter out =
        position.branch() == Branch.NONE
            ? position.position().write(new ByteWriter().oneByte(WITHOUT_BRANCH))
            : position.write(new ByteWriter().oneByte(WITH_BRANCH));
    return out.fixed(follows, Integer.BYTES).number(rosterVersion).toBytes();
  }

  public static PositionReport decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    BranchPosition position =
        switch (in.oneByte()) {
          case WITHOUT_BRANCH -> new BranchPosition(Position.read(in), Branch.NONE);
          case WITH_BRANCH -> BranchPosition.read(in);
          default -> throw ByteReader.malformed("a position report of another version");
        };
    return new PositionReport(position, (int) in.fixed(Integer.BYTES), in.number());
  }
}
