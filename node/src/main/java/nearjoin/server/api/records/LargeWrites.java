package nearjoin.server.api.records;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.RequestSlots;
import nearjoin.server.api.http.Router;

/**
 * Only a few large bodies are in memory at once. Small ones never wait behind them, and one whose
 * sender has fallen silent gives way, since a broken link would hold its place for minutes.
 */
public final class LargeWrites {
  private static final int SMALL_BODY_BYTES = 16 << 10;

  /** What two batches, the parsing of the longest line, and the start of a body can take. */
  private static final long HEAP_FOR_ONE =
      (15 << 20) + 4L * LineBatch.MAX_BYTES + GuardedWrite.HELD_BACK_BYTES;

  private final int most;
  private final Semaphore places;
  private final Set<Request> holders = ConcurrentHashMap.newKeySet();

  public LargeWrites(int most) {
    this.most = most;
    places = new Semaphore(most, true);
  }

  static LargeWrites withinHeap() {
    return new LargeWrites(Math.clamp(Runtime.getRuntime().maxMemory() / 2 / HEAP_FOR_ONE, 2, 16));
  }

  public Router.Handler limit(Router.Handler handler) {
    return request -> {
      if (request.announcesAtMost(SMALL_BODY_BYTES)) {
        return handler.handle(request);
      }
      takePlace();
      try {
        holders.add(request);
        return handler.handle(request);
      } finally {
        holders.remove(request);
        places.release();
      }
    };
  }

  private void takePlace() throws InterruptedException {
    if (places.availablePermits() == 0) {
      var _ = holders.stream().anyMatch(Request::closeIfStalled);
    }
    if (!places.tryAcquire(1, TimeUnit.SECONDS)) {
      throw RequestSlots.busy(most + " large writes");
    }
  }
}
