package nearjoin.client;

import java.io.ByteArrayInputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Tells whether one attempt is still worth waiting for. How long it has lasted plays no part, only
 * how long nothing has moved. Buffers on the way can swallow a whole upload and pass it on slowly,
 * so during a silence the node is asked how much of it has arrived.
 */
final class SilenceWatch {
  /** How often a waiting thread should call {@link #isOver}. */
  static final Duration TICK = Duration.ofMillis(200);

  /** No node is called frozen sooner: half of it is the wait before a probe, and half for it. */
  private static final Duration SHORTEST_FREEZE = Duration.ofSeconds(6);

  /** A larger upload can fill a thin link, so that probes are slow. */
  private static final int SMALL_BODY_BYTES = 64 << 10;

  /** A node may work on a download's next part for so many silences, if it says that it does. */
  private static final int SILENCES_OF_WORK = 10;

  /** Asks the node about a call. The answer is its bytes so far, if the node is working on it. */
  interface Probe {
    CompletableFuture<OptionalLong> ask(String call, Duration timeout);
  }

  private final Probe node;
  private final LongSupplier nanoClock;
  private final String id = UUID.randomUUID().toString();
  private final long silence;
  private final long longestWork;
  private final long usualFreeze;
  private long freeze;
  private long movedAt;
  private long heardAt;
  private long workingAt;
  private long probedAt;
  private long received;
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(0);

  SilenceWatch(Probe node, LongSupplier nanoClock, Patience patience, boolean download) {
    this.nanoClock = nanoClock;
    this.node = node;
    silence = patience.silence().toNanos();
    longestWork = download ? SILENCES_OF_WORK * silence : silence;
    usualFreeze = freezeUnder(patience);
    freeze = usualFreeze;
    moved();
  }

  /** Marks the request, so that the node can be asked about it. */
  HttpRequest.Builder watch(HttpRequest.Builder request, String method, byte[] body) {
    if (body.length > SMALL_BODY_BYTES) {
      expectSlowProbes();
    }
    return request.header("Nearjoin-Call", id).method(method, publisherOf(body));
  }

  /** Until the answer begins, another node can be asked, so a frozen one is not worth a wait. */
  synchronized void expectStandIn(int bodyBytes) {
    if (bodyBytes <= SMALL_BODY_BYTES) {
      freeze = Math.min(freeze, SHORTEST_FREEZE.toNanos());
    }
  }

  /** A probe that queues behind the upload must not make a moving one look frozen. */
  private synchronized void expectSlowProbes() {
    freeze = silence;
  }

  synchronized void answerBegan() {
    freeze = usualFreeze;
  }

  /** Also for a reader that comes back after a pause of its own. */
  synchronized void moved() {
    movedAt = nanoClock.getAsLong();
    heardAt = movedAt;
    workingAt = movedAt;
    probedAt = movedAt;
  }

  /** For how long the node has given no sign of life at all. */
  synchronized Duration unheardFor() {
    return Duration.ofNanos(nanoClock.getAsLong() - heardAt);
  }

  synchronized boolean isOver() {
    long now = nanoClock.getAsLong();
    if (now - heardAt >= freeze || now - workingAt >= silence || now - movedAt >= longestWork) {
      return true;
    }
    if (probe.isDone() && now - probedAt >= Math.min(freeze / 2, silence / 3)) {
      probedAt = now;
      probe = node.ask(id, Duration.ofNanos(freeze)).thenAccept(this::hear);
    }
    return false;
  }

  private synchronized void hear(OptionalLong bytes) {
    heardAt = nanoClock.getAsLong();
    if (bytes.isPresent()) {
      workingAt = heardAt;
      if (bytes.getAsLong() > received) {
        received = bytes.getAsLong();
        movedAt = heardAt;
      }
    }
  }

  private BodyPublisher publisherOf(byte[] body) {
    if (body.length == 0) {
      return BodyPublishers.ofByteArray(body);
    }
    BodyPublisher watched =
        BodyPublishers.ofInputStream(
            () ->
                new ByteArrayInputStream(body) {
                  @Override
                  public synchronized int read(byte[] target, int offset, int length) {
                    moved();
                    return super.read(target, offset, length);
                  }
                });
    return BodyPublishers.fromPublisher(watched, body.length);
  }

  static long freezeUnder(Patience patience) {
    long silence = patience.silence().toNanos();
    return patience.total().isZero() || patience.total().compareTo(patience.silence()) > 0
        ? silence
        : Math.min(silence, Math.max(patience.total().toNanos(), SHORTEST_FREEZE.toNanos()));
  }
}
