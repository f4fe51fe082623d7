package nearjoin.net.transport;

import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import jdk.net.ExtendedSocketOptions;

/**
 * The socket under TLS. It counts bytes, and sends each flight of the handshake in one write, where
 * the JDK would send a packet for each record. The last flight shares the first frame's packet.
 */
final class MeteredSocket extends Socket {
  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong received = new AtomicLong();
  private volatile LongConsumer sentCounter = sent::addAndGet;
  private volatile long heardNanos = System.nanoTime();
  private final ByteArrayOutputStream flight = new ByteArrayOutputStream();
  private volatile boolean shaking = true;

  /** Accepts metered sockets. */
  static final class Listener extends ServerSocket {
    Listener() throws IOException {}

    /**
     * A hello arrives before its socket is accepted, so the socket must inherit {@link
     * MeteredSocket#delayAcks}. Linux clears the option when it begins to listen.
     */
    @Override
    public void bind(SocketAddress address, int backlog) throws IOException {
      super.bind(address, backlog);
      if (supportedOptions().contains(ExtendedSocketOptions.TCP_QUICKACK)) {
        setOption(ExtendedSocketOptions.TCP_QUICKACK, false);
      }
    }

    @Override
    public MeteredSocket accept() throws IOException {
      MeteredSocket socket = new MeteredSocket();
      implAccept(socket);
      return socket;
    }
  }

  MeteredSocket() {
    super(Proxy.NO_PROXY);
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        if (shaking) {
          sendFlight();
          delayAcks();
        }
        int count = in.read(bytes, offset, length);
        received.addAndGet(Math.max(count, 0));
        heardNanos = System.nanoTime();
        return count;
      }
    };
  }

  @Override
  public OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        // Counted first, so that whoever has seen the answer finds the request in the count.
        sentCounter.accept(length);
        if (shaking || flight.size() > 0) {
          flight.write(bytes, offset, length);
          if (!shaking) {
            sendFlight();
          }
        } else {
          send(bytes, offset, length);
        }
      }
    };
  }

  /** From now on each write leaves at once, the first with what is left of the handshake. */
  void endHandshake() {
    shaking = false;
  }

  long handshakeBytesSent() {
    return sent.get();
  }

  /** Names who counts the writes that follow. */
  void countSentWith(LongConsumer counter) {
    sentCounter = counter;
  }

  long takeReceived() {
    return received.getAndSet(0);
  }

  /**
   * Lets the next frame out carry the ack of the last one in. On a quiet connection Linux would
   * spend a packet on each ack, and it drops this setting as it pleases, so it is repeated.
   */
  void delayAcks() throws IOException {
    if (supportedOptions().contains(ExtendedSocketOptions.TCP_QUICKACK)) {
      setOption(ExtendedSocketOptions.TCP_QUICKACK, false);
    }
  }

  long heardNanos() {
    return heardNanos;
  }

  boolean hasUnreadBytes() {
    try {
      return super.getInputStream().available() > 0;
    } catch (IOException closed) {
      return false;
    }
  }

  /**
   * Never blocks. Frames carry their length, so neither TLS's goodbye nor TCP's is needed. One
   * reset takes the place of four packets, and of many more where the path is dead.
   */
  void reset() {
    try {
      setSoLinger(true, 0);
    } catch (IOException ignored) {
      // It is closed already.
    }
    abort();
  }

  /** Never blocks. What was written is still delivered. */
  void abort() {
    try {
      close();
    } catch (IOException ignored) {
      // The descriptor is released all the same.
    }
  }

  /** Not to be called beside a write. */
  void sendFlight() throws IOException {
    if (flight.size() > 0) {
      byte[] bytes = flight.toByteArray();
      flight.reset();
      send(bytes, 0, bytes.length);
    }
  }

  private void send(byte[] bytes, int offset, int length) throws IOException {
    super.getOutputStream().write(bytes, offset, length);
  }
}
