package nearjoin.net.transport;

import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Frame.Kind;
import nearjoin.net.transport.MemoryBudget.Lease;
import org.jspecify.annotations.Nullable;

/**
 * One call, seen from either end: a message to send and a message to receive. A message that fits
 * one frame goes unasked. A larger one is announced, and goes as the receiver grants it.
 */
final class Exchange {
  /** A paced receiver grants this many chunks at a time. A grant costs about 0.2% of them. */
  private static final int CHUNKS_A_GRANT = 4;

  private final Connection connection;
  private final Shaper shaper;
  private final SenderLimit senders;
  private final Arrivals arrivals;
  private final long call;
  private final String phase;
  private final Duration patience;

  private @Nullable Frame head;
  private byte[] incoming = {};
  private Arrivals.@Nullable Transfer transfer;
  private int received;
  private int grantedByPeer;
  private @Nullable NearjoinException ending;

  Exchange(
      Connection connection, TransportContext context, long call, String phase, Duration patience) {
    this.connection = connection;
    this.shaper = context.shaperTowards(connection.peer());
    this.senders = context.senders();
    this.arrivals = context.arrivals();
    this.call = call;
    this.phase = phase;
    this.patience = patience;
  }

  long call() {
    return call;
  }

  String phase() {
    return phase;
  }

  Duration patience() {
    return patience;
  }

  void send(Kind kind, int route, byte[] message) throws InterruptedException {
    shaper.delay();
    if (message.length <= Frame.CHUNK_BYTES) {
      write(new Frame(kind, call, route, message.length, message));
      return;
    }
    write(new Frame(kind, call, route, message.length, new byte[0]));
    await(() -> grantedByPeer > 0);
    shaper.delay();
    for (int sent = 0; sent < message.length; sent += Frame.CHUNK_BYTES) {
      int offset = sent;
      await(() -> grantedByPeer > offset);
      write(new Frame(Kind.MORE, call, 0, 0, chunk(message, offset)));
    }
  }

  /** The incoming message's first frame, which tells its kind and size. */
  synchronized Frame awaitHead() throws InterruptedException {
    await(() -> head != null);
    return Objects.requireNonNull(head);
  }

  /** The whole incoming message. The caller has made room for it. */
  byte[] receive(Frame first) throws InterruptedException {
    shaper.inbound().pass(first.chunk().length);
    if (first.chunk().length == first.size()) {
      return first.chunk();
    }
    try (Lease _ = shaper.inbound().isLimited() ? () -> {} : senders.admit()) {
      return pull(first.size());
    }
  }

  private byte[] pull(int size) throws InterruptedException {
    byte[] message = new byte[size];
    synchronized (this) {
      incoming = message;
      transfer = arrivals.begin(connection.peer(), System.nanoTime());
    }
    for (int granted = 0; granted < message.length; ) {
      granted = nextGrant(granted, message.length);
      checkOpen();
      connection.signal(Frame.signal(Kind.GRANT, call, granted), phase);
    }
    await(() -> received == message.length);
    return message;
  }

  /** Takes a frame from the connection's reader. Never blocks. */
  synchronized void accept(Frame frame) {
    int length = frame.chunk().length;
    switch (frame.kind()) {
      case GRANT -> grantedByPeer = Math.max(grantedByPeer, frame.size());
      case MORE -> {
        if (transfer == null || length > incoming.length - received) {
          throw ByteReader.malformed("more of a message than was asked for");
        }
        System.arraycopy(frame.chunk(), 0, incoming, received, length);
        received += length;
        senders.noteReceived(length);
        transfer.noteChunk(length, System.nanoTime());
      }
      default -> {
        if (head != null || length != (frame.size() <= Frame.CHUNK_BYTES ? frame.size() : 0)) {
          throw ByteReader.malformed("a bad first frame of a message");
        }
        head = frame;
      }
    }
    notifyAll();
  }

  /** Fails whatever still has to wait or write. What has arrived can still be taken. */
  synchronized void end(NearjoinException reason) {
    ending = Objects.requireNonNullElse(ending, reason);
    notifyAll();
  }

  /** Waits for the inbound link to have carried some more chunks, and returns the new total. */
  private int nextGrant(int granted, int size) throws InterruptedException {
    if (!shaper.inbound().isLimited()) {
      return size;
    }
    int total = Math.min(size, granted + CHUNKS_A_GRANT * Frame.CHUNK_BYTES);
    shaper.inbound().pass(total - granted);
    return total;
  }

  private void write(Frame frame) throws InterruptedException {
    shaper.outbound().pass(frame.chunk().length);
    checkOpen();
    connection.write(frame, phase);
  }

  private void await(BooleanSupplier condition) throws InterruptedException {
    long sinceNanos = System.nanoTime();
    synchronized (this) {
      while (!condition.getAsBoolean()) {
        checkOpen();
        long nanos =
            connection.liveness().nanosToWait(sinceNanos, patience, connection.isOwn(call));
        if (nanos > 0) {
          TimeUnit.NANOSECONDS.timedWait(this, nanos);
        } else {
          end(connection.onSilence(patience));
        }
      }
    }
  }

  private synchronized void checkOpen() {
    if (ending != null) {
      throw new NearjoinException(ending.code(), String.valueOf(ending.getMessage()));
    }
  }

  private static byte[] chunk(byte[] message, int offset) {
    return Arrays.copyOfRange(
        message, offset, Math.min(message.length, offset + Frame.CHUNK_BYTES));
  }
}
