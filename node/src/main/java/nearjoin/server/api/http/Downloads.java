package nearjoin.server.api.http;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import nearjoin.common.error.ErrorCode;

/**
 * Answers that wait behind a random ticket, good for one use within a minute. A browser streams a
 * file to disk only from a plain link, which cannot carry a credential's header.
 */
public final class Downloads {
  static final int MAX_WAITING = 64;
  static final Duration LIFETIME = Duration.ofMinutes(1);

  private record Waiting(Response response, long offeredAtNanos) {}

  private final Map<String, Waiting> waiting = new HashMap<>();
  private final LongSupplier nanoClock;

  public Downloads(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public synchronized String offer(Response response) {
    dropExpired();
    if (waiting.size() == MAX_WAITING) {
      throw RequestSlots.busy(MAX_WAITING + " waiting downloads");
    }
    String ticket = UUID.randomUUID().toString();
    waiting.put(ticket, new Waiting(response, nanoClock.getAsLong()));
    return ticket;
  }

  /** The ticket stays good if {@code takeSlot} throws, so that the same link can be tried again. */
  public synchronized Response take(String ticket, LongConsumer takeSlot) {
    dropExpired();
    Waiting taken = waiting.get(ticket);
    if (taken == null) {
      return Response.error(
          ErrorCode.NOT_FOUND, "This link was used or has expired. Export again.");
    }
    takeSlot.accept(taken.response().heapBytes());
    waiting.remove(ticket);
    return taken.response();
  }

  private void dropExpired() {
    long now = nanoClock.getAsLong();
    waiting.values().removeIf(it -> now - it.offeredAtNanos() > LIFETIME.toNanos());
  }
}
