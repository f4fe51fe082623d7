package nearjoin.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * An answer's body, which throws {@code UNREACHABLE} if it is cut short or its node falls silent.
 * The JDK's own stream would wait for a paused node for ever.
 */
final class AnswerStream extends InputStream implements Flow.Subscriber<List<ByteBuffer>> {
  private static final int BATCHES_AHEAD = 16;

  private sealed interface Event {}

  private record Data(List<ByteBuffer> buffers) implements Event {}

  private record End() implements Event {}

  private record Failure() implements Event {}

  private final String node;
  private final SilenceWatch watch;
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private Iterator<ByteBuffer> batch = Collections.emptyIterator();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private boolean ended;

  AnswerStream(String node, SilenceWatch watch) {
    this.node = node;
    this.watch = watch;
  }

  @Override
  public int read() throws IOException {
    return fill() ? buffer.get() & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!fill()) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(target, offset, count);
    return count;
  }

  @Override
  public void close() {
    if (!ended) {
      subscription.join().cancel();
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription granted) {
    subscription.complete(granted);
    granted.request(BATCHES_AHEAD);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    events.add(new Data(buffers));
  }

  @Override
  public void onError(Throwable cause) {
    events.add(new Failure());
  }

  @Override
  public void onComplete() {
    events.add(new End());
  }

  private boolean fill() throws IOException {
    while (!buffer.hasRemaining() && !ended) {
      if (batch.hasNext()) {
        buffer = batch.next();
      } else {
        awaitEvent();
      }
    }
    return !ended;
  }

  private void awaitEvent() throws IOException {
    try {
      switch (nextEvent()) {
        case Data(List<ByteBuffer> buffers) -> {
          batch = buffers.iterator();
          subscription.join().request(1);
        }
        case End() -> ended = true;
        case Failure() -> throw incomplete("broke off");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private Event nextEvent() throws InterruptedException {
    watch.moved();
    do {
      Event event = events.poll(SilenceWatch.TICK.toMillis(), TimeUnit.MILLISECONDS);
      if (event != null) {
        return event;
      }
    } while (!watch.isOver());
    throw incomplete("fell silent");
  }

  private NearjoinException incomplete(String how) {
    return new NearjoinException(
        ErrorCode.UNREACHABLE,
        "The node at " + node + " " + how + " in mid-answer. What arrived is incomplete.");
  }
}
