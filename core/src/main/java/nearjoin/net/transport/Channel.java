package nearjoin.net.transport;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import javax.net.ssl.SSLSocket;
import nearjoin.net.pki.Certificates;
import org.jspecify.annotations.Nullable;

/**
 * Frames to and from one peer. Each is one TLS record, so the bytes that crossed the socket for it
 * are known, and are counted under its phase.
 */
final class Channel {
  private final MeteredSocket socket;
  private final DataInputStream in;
  private final OutputStream out;
  private final String peer;
  private final X509Certificate certificate;
  private final Instant expiry;
  private final @Nullable Address dialled;
  private final Traffic traffic;
  private final CongestionDetector congestion;

  /** Fair, so that messages take turns frame by frame. */
  private final Lock writing = new ReentrantLock(true);

  /** The end that dialled gets its ticket for the next handshake with the first frame. */
  private boolean ticketDue;

  private volatile long writtenNanos;

  Channel(
      MeteredSocket socket,
      SSLSocket secure,
      X509Certificate certificate,
      @Nullable Address dialled,
      TransportContext context)
      throws IOException {
    this.socket = socket;
    this.writtenNanos = socket.heardNanos();
    this.in = new DataInputStream(secure.getInputStream());
    this.out = secure.getOutputStream();
    this.peer = Certificates.office(certificate);
    this.certificate = certificate;
    this.expiry = certificate.getNotAfter().toInstant();
    this.dialled = dialled;
    this.ticketDue = dialled != null;
    this.traffic = context.traffic();
    this.congestion = context.congestion();
  }

  String peer() {
    return peer;
  }

  X509Certificate certificate() {
    return certificate;
  }

  Instant expiry() {
    return expiry;
  }

  /** A connection may outlive the certificate that opened it. */
  boolean isExpired() {
    return Instant.now().isAfter(expiry);
  }

  boolean dialled() {
    return dialled != null;
  }

  /** Empty if the peer dialled. */
  Optional<Address> dialledAddress() {
    return Optional.ofNullable(dialled);
  }

  MeteredSocket socket() {
    return socket;
  }

  /** Whether the peer has said nothing since the last frame that was sent to it. */
  boolean isUnanswered() {
    return writtenNanos - socket.heardNanos() > 0;
  }

  void write(Frame frame, String phase) throws IOException {
    byte[] bytes = frame.encode();
    writing.lock();
    try {
      socket.countSentWith(sent -> traffic.add(peer, phase, sent, 0));
      writtenNanos = System.nanoTime();
      out.write(bytes);
    } finally {
      writing.unlock();
    }
    afterFrame(frame);
  }

  /** Sends the end of the handshake, unless a frame has carried it by now. */
  void finishHandshake() throws IOException {
    writing.lock();
    try {
      socket.sendFlight();
    } finally {
      writing.unlock();
    }
  }

  Frame read(Function<Frame, String> phaseOf) throws IOException {
    Frame frame = Frame.read(in);
    long received = socket.takeReceived();
    if (ticketDue) {
      long ticket = received - frame.encode().length - Frame.TLS_RECORD_BYTES;
      traffic.add(peer, Traffic.HANDSHAKE, 0, ticket);
      received -= ticket;
      ticketDue = false;
    }
    traffic.add(peer, phaseOf.apply(frame), 0, received);
    afterFrame(frame);
    return frame;
  }

  void close() {
    socket.reset();
  }

  private void afterFrame(Frame frame) throws IOException {
    congestion.note(peer, frame.chunk().length, System.nanoTime());
    socket.delayAcks();
  }
}
