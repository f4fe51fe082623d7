package nearjoin.server.api.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.net.transport.GuardedListener;
import nearjoin.net.transport.PerSourceLimiter;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * The API's port. It limits, by source, the connections that have shown no credential. Those that
 * are silent are counted apart from those that have begun a request, so that the cheaper flood
 * cannot evict a distant client in mid-handshake.
 */
final class ClientConnections extends ServerConnector {
  static final int MAX_UNAUTHENTICATED = 128;

  /** Before a request, or between two. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);

  private static final Duration BETWEEN_WRITES = Duration.ofSeconds(2);
  private static final int BACKLOG = 4096;

  /** Room for the alert with which TLS closes, or for a few pipelined requests. */
  private static final int READ_AHEAD_BYTES = 2048;

  private final PerSourceLimiter silent =
      new PerSourceLimiter(GuardedListener.PLACES, LONGEST_SILENCE);
  private final PerSourceLimiter unauthenticated;
  private final AcceptThrottle throttle = new AcceptThrottle();
  private final ReadingTurns turns = new ReadingTurns(Thread::startVirtualThread);

  /** One client's socket, below TLS. */
  final class Client extends SocketChannelEndPoint {
    private final InetAddress source;
    private final AtomicBoolean retriesWrite = new AtomicBoolean();
    private volatile boolean awaitsRequest;
    private volatile boolean reused;
    private volatile long arrivalNanos;
    private volatile ReadingTurns.@Nullable Turn turn;

    /** What {@link #hasLeft} had to read, which is Jetty's next input. */
    private volatile ByteBuffer readAhead = BufferUtil.EMPTY_BUFFER;

    private Client(SocketChannel channel, ManagedSelector selector, SelectionKey key) {
      super(channel, selector, key, ClientConnections.this.getScheduler());
      source = channel.socket().getInetAddress();
      arrivalNanos = throttle.acceptedNanos(channel);
    }

    /**
     * The first sign of the current request: the connection itself, or else the request's first
     * byte. A node that wakes reads its sockets in any order, but accepts them in the right one.
     */
    long arrivalNanos() {
      return arrivalNanos;
    }

    void endRequest() {
      reused = true;
      // For a next request that has been read already.
      arrivalNanos = System.nanoTime();
      awaitRequest();
      endTurn();
    }

    /** Due once the request has a slot, and before any wait that a client could draw out. */
    void endTurn() {
      ReadingTurns.Turn current = turn;
      if (current != null) {
        current.end();
      }
    }

    /** A new request is read only when its turn has come. */
    @Override
    public @Nullable Runnable onSelected() {
      Runnable reading = super.onSelected();
      if (reading == null || !awaitsRequest) {
        return reading;
      }
      turns.add(
          this,
          begun -> {
            turn = begun;
            reading.run();
          });
      return null;
    }

    @Override
    protected void onIncompleteFlush() {
      endTurn();
      super.onIncompleteFlush();
      if (retriesWrite.compareAndSet(false, true)) {
        getScheduler().schedule(() -> getExecutor().execute(this::retryWrite), BETWEEN_WRITES);
      }
    }

    /**
     * A socket is selected only once megabytes have drained from its buffer, so a slow reader would
     * look dead. It takes a write as soon as any have.
     */
    private void retryWrite() {
      retriesWrite.set(false);
      getWriteFlusher().completeWrite();
    }

    /** Lifts the limits until the next {@link #awaitRequest}. */
    void liftLimits() {
      awaitsRequest = false;
      silent.leave(this);
      unauthenticated.leave(this);
    }

    private void awaitRequest() {
      liftLimits();
      awaitsRequest = true;
      silent.enter(this, source, this::close);
    }

    @Override
    public void onOpen() {
      super.onOpen();
      awaitRequest();
      throttle.counted(getChannel());
    }

    /** Whether the client's end of file is in the socket. Nothing else may read meanwhile. */
    boolean hasLeft() {
      ByteBuffer ahead = BufferUtil.allocate(READ_AHEAD_BYTES);
      BufferUtil.append(ahead, readAhead);
      try {
        int filled;
        do {
          filled = super.fill(ahead);
        } while (filled > 0);
        return filled < 0;
      } catch (IOException e) {
        return true;
      } finally {
        readAhead = ahead.hasRemaining() ? ahead : BufferUtil.EMPTY_BUFFER;
      }
    }

    /** The selector knows nothing of what was read ahead. */
    @Override
    protected void needsFillInterest() {
      endTurn();
      if (readAhead.hasRemaining()) {
        getExecutor().execute(() -> getFillInterest().fillable());
      } else {
        super.needsFillInterest();
      }
    }

    @Override
    public int fill(ByteBuffer buffer) throws IOException {
      int filled =
          readAhead.hasRemaining() ? BufferUtil.append(buffer, readAhead) : super.fill(buffer);
      if (filled > 0 && awaitsRequest) {
        awaitsRequest = false;
        if (reused) {
          arrivalNanos = System.nanoTime();
        }
        if (silent.leave(this)) {
          unauthenticated.enter(this, source, this::close);
        }
      }
      return filled;
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
      silent.leave(this);
      unauthenticated.leave(this);
      turns.withdraw(this);
      super.onClose(cause);
    }
  }

  ClientConnections(
      Server server,
      InetSocketAddress address,
      Duration timeWithoutCredential,
      ConnectionFactory... protocols) {
    super(server, /* acceptors= */ 1, /* selectors= */ 1, protocols);
    getSelectorManager().addEventListener(throttle);
    unauthenticated = silent.sibling(MAX_UNAUTHENTICATED, timeWithoutCredential);
    setHost(address.getHostString());
    setPort(address.getPort());
    setAcceptQueueSize(BACKLOG);
  }

  static Client clientOf(org.eclipse.jetty.server.Request request) {
    EndPoint end = request.getConnectionMetaData().getConnection().getEndPoint();
    return (Client) (end instanceof EndPoint.Wrapper tls ? tls.unwrap() : end);
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) {
    Client client = new Client(channel, selector, key);
    client.setIdleTimeout(getIdleTimeout());
    return client;
  }
}
