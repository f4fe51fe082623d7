package nearjoin.join.signatures.slices;

import java.util.function.Consumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.messages.Versioned;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.net.transport.Route;

/** The requests to a slice. All but the first begin with the ticket that it has given its head. */
public final class SliceRoutes {
  private static final String PHASE = "slices";

  /** A {@link Greeting}, answered by an {@link Inventory}. */
  public static final Route GREET = new Route(85, PHASE);

  /** A {@link SegmentOrder}, answered by a {@link SegmentOrder.Made}. */
  public static final Route MAKE = new Route(86, PHASE);

  /** A {@link JoinTask}, answered by a {@link JoinAnswer}. */
  public static final Route JOIN = new Route(87, PHASE);

  /** A {@link RowsRequest}, answered in {@link PlainRows}. */
  public static final Route ROWS = new Route(88, PHASE);

  /** The ascending numbers of the segments that are to be deleted. */
  public static final Route DELETE = new Route(89, PHASE);

  /** A {@link PageRequest} from another slice, answered by the bytes. */
  public static final Route PAGE = new Route(90, PHASE);

  /** Hubs share a network, and another can do a silent one's work, so they get less patience. */
  private static final int PATIENCE_DIVISOR = 4;

  private SliceRoutes() {}

  public static byte[] call(
      SignatureContext node, String hub, Route route, long ticket, Consumer<ByteWriter> request)
      throws InterruptedException {
    ByteWriter out = Versioned.writer(1).number(ticket);
    request.accept(out);
    return call(node, hub, route, out.toBytes());
  }

  public static byte[] call(SignatureContext node, String hub, Route route, byte[] message)
      throws InterruptedException {
    return node.transport()
        .call(hub, route, message, node.timing().patience().dividedBy(PATIENCE_DIVISOR));
  }

  /** Reads a request up to its ticket. */
  public static ByteReader reader(byte[] message) {
    return Versioned.reader(message, 1, SliceRoutes.class);
  }
}
