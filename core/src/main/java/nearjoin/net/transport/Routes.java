package nearjoin.net.transport;

import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Transport.Handler;
import org.jspecify.annotations.Nullable;

/** A node's handlers. Whatever one throws leaves here as a {@link NearjoinException}. */
final class Routes {
  private static final System.Logger LOG = System.getLogger(Routes.class.getName());

  private final Map<Integer, Served> served = new ConcurrentHashMap<>();

  private volatile @Nullable String outage;

  private record Served(Route route, Handler handler) {}

  void serve(Route route, Handler handler) {
    Served earlier = served.putIfAbsent(route.id(), new Served(route, handler));
    if (earlier != null) {
      throw new IllegalStateException(route + " has the id of " + earlier.route() + ".");
    }
  }

  String phase(int routeId) {
    Served known = served.get(routeId);
    return known == null ? Traffic.UPKEEP : known.route().phase();
  }

  /** Until it is null again, every request fails as {@code UNREACHABLE} with this message. */
  void setOutage(@Nullable String message) {
    outage = message;
  }

  void requireInService() {
    String message = outage;
    if (message != null) {
      throw new NearjoinException(ErrorCode.UNREACHABLE, message);
    }
  }

  byte[] answer(String caller, int routeId, byte[] request) {
    requireInService();
    Served known = served.get(routeId);
    if (known == null) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "The node is still starting, or lacks the role that was asked for (route "
              + routeId
              + ").");
    }
    try {
      return checkSize(known.handler().answer(caller, request));
    } catch (NearjoinException e) {
      throw e;
    } catch (InterruptedException e) {
      throw new NearjoinException(ErrorCode.NOT_READY, "The node stopped the work.", e);
    } catch (Throwable e) {
      // Errors too: the caller would otherwise wait for ever on a node that answers its probes.
      LOG.log(Level.ERROR, "The handler of " + known.route() + " failed.", e);
      throw new NearjoinException(ErrorCode.INTERNAL, known.route().phase() + " failed: " + e, e);
    }
  }

  /** On a thread of its own, like any request, so that the caller's interrupt never reaches it. */
  byte[] answerOwn(String self, Route route, byte[] request) throws InterruptedException {
    FutureTask<byte[]> work = new FutureTask<>(() -> answer(self, route.id(), request));
    Thread.startVirtualThread(work);
    try {
      return work.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof NearjoinException refusal
          ? refusal
          : new NearjoinException(ErrorCode.INTERNAL, route.phase() + " failed: " + e, e);
    }
  }

  static byte[] checkSize(byte[] message) {
    if (message.length > Transport.MAX_MESSAGE_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "A message between nodes holds at most %d bytes; this one has %d."
              .formatted(Transport.MAX_MESSAGE_BYTES, message.length));
    }
    return message;
  }
}
