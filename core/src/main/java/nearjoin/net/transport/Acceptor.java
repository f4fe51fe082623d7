package nearjoin.net.transport;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Listens for peers. Anyone can connect, so handshakes are limited in number and in time. One that
 * is slow cannot be told from one that stalls, so none is cut short to make room. Instead each
 * source's first has a lane that the same source's others cannot block.
 */
final class Acceptor implements AutoCloseable {
  static final int HANDSHAKES_IN_A_LANE = 256;

  private static final System.Logger LOG = System.getLogger(Acceptor.class.getName());
  private static final Duration DEADLINE = Duration.ofSeconds(30);
  private static final Duration LONGEST_QUEUEING = Duration.ofMinutes(2);

  private final GuardedListener listener;
  private final Set<ByteBuffer> sourcesInFirstLane = ConcurrentHashMap.newKeySet();
  private final Semaphore firstLane = new Semaphore(HANDSHAKES_IN_A_LANE, true);
  private final Semaphore secondLane = new Semaphore(HANDSHAKES_IN_A_LANE, true);
  private final PerSourceLimiter queueing =
      new PerSourceLimiter(GuardedListener.PLACES, LONGEST_QUEUEING);
  private final PerSourceLimiter shaking = new PerSourceLimiter(2 * HANDSHAKES_IN_A_LANE, DEADLINE);

  Acceptor(Address address) {
    try {
      listener = new GuardedListener(new MeteredSocket.Listener(), address.resolve(), DEADLINE);
    } catch (IOException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "Cannot listen on " + address + ": " + e.getMessage() + ".", e);
    }
  }

  void start(Handshake handshake, Consumer<Channel> onChannel) {
    listener.open(
        (socket, firstByte) ->
            onChannel.accept(admit((MeteredSocket) socket, firstByte, handshake)),
        GuardedListener.PLACES + 2 * HANDSHAKES_IN_A_LANE);
  }

  InetAddress address() {
    return listener.address().getAddress();
  }

  int port() {
    return listener.address().getPort();
  }

  /** The port is free when this returns. */
  @Override
  public void close() {
    listener.close();
  }

  private Channel admit(MeteredSocket socket, byte firstByte, Handshake handshake)
      throws IOException, InterruptedException {
    ByteBuffer source = PerSourceLimiter.sourceOf(socket.getInetAddress());
    boolean first = sourcesInFirstLane.add(source);
    Semaphore lane = first ? firstLane : secondLane;
    queueing.enter(socket.getInetAddress());
    try {
      lane.acquire();
      try {
        queueing.moveOn();
        return shake(socket, firstByte, handshake);
      } finally {
        lane.release();
      }
    } finally {
      queueing.leave();
      if (first) {
        sourcesInFirstLane.remove(source);
      }
    }
  }

  private Channel shake(MeteredSocket socket, byte firstByte, Handshake handshake)
      throws IOException, InterruptedException {
    shaking.enter(socket.getInetAddress());
    try {
      Channel channel = handshake.accept(socket, firstByte);
      shaking.moveOn();
      return channel;
    } catch (IOException e) {
      LOG.log(Level.INFO, "No handshake with {0}: {1}", socket.getRemoteSocketAddress(), e);
      throw e;
    } finally {
      shaking.leave();
    }
  }
}
