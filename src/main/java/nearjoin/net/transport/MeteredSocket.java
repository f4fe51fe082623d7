package nearjoin.net.transport;

import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * The socket under TLS. It counts bytes, and sends each flight of the handshake in one write, where
 * the JDK would send a packet for each record.
 */
final class MeteredSocket extends Socket {
  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong received = new AtomicLong();
  private volatile LongConsumer sentCounter = sent::addAndGet;
  private volatile long heardNanos = System.nanoTime();
  private @Nullable ByteArrayOutputStream flight = new ByteArrayOutputStream();

  /** Accepts metered sockets. */
  static final class Listener extends ServerSocket {
    Listener() throws IOException {}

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
        sendFlight();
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
        if (flight == null) {
          send(bytes, offset, length);
        } else {
          flight.write(bytes, offset, length);
        }
      }
    };
  }

  /** Sends the last flight. From now on each write leaves at once. */
  void endHandshake() throws IOException {
    sendFlight();
    flight = null;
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

  /** Never blocks. TLS's own goodbye could, and frames carry their length, so none is needed. */
  void abort() {
    try {
      close();
    } catch (IOException ignored) {
      // The descriptor is released all the same.
    }
  }

  private void sendFlight() throws IOException {
    if (flight != null && flight.size() > 0) {
      byte[] bytes = flight.toByteArray();
      flight.reset();
      send(bytes, 0, bytes.length);
    }
  }

  private void send(byte[] bytes, int offset, int length) throws IOException {
    // Counted first, so that whoever has seen the answer finds the request in the count.
    sentCounter.accept(length);
    super.getOutputStream().write(bytes, offset, length);
  }
}
