package nearjoin.net.transport;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import nearjoin.net.pki.Certificates;
import org.jspecify.annotations.Nullable;

/** Turns a TCP socket into a {@link Channel} to an office that has proved its name. */
final class Handshake {
  /** The version of the frames. It is agreed by ALPN, inside the TLS hello. */
  static final String VERSION = "nj/1";

  /** Whose bytes they are, when a handshake fails before the peer has a name. */
  private static final String STRANGER = "(unknown)";

  private final SSLContext tls;
  private final TransportContext station;
  private final InetAddress ownAddress;

  Handshake(SSLContext tls, TransportContext station, InetAddress ownAddress) {
    this.ownAddress = ownAddress;
    this.tls = tls;
    this.station = station;
  }

  Channel dial(String peer, Address address, Duration patience)
      throws IOException, InterruptedException {
    MeteredSocket socket = new MeteredSocket();
    int patienceMs = Math.clamp(patience.toMillis(), 1, Integer.MAX_VALUE);
    try {
      bindSource(socket);
      socket.connect(address.resolve(), patienceMs);
    } catch (IOException e) {
      socket.abort();
      throw e;
    }
    socket.setSoTimeout(patienceMs);
    Channel channel = shake(socket, null);
    if (!channel.peer().equals(peer)) {
      channel.close();
      throw new SSLHandshakeException(address + " has the certificate of " + channel.peer());
    }
    return channel;
  }

  Channel accept(MeteredSocket socket, byte firstByte) throws IOException, InterruptedException {
    return shake(socket, new ByteArrayInputStream(new byte[] {firstByte}));
  }

  /**
   * A node that listens on one address dials from it, as firewalls expect. 127.0.0.1 is the source
   * anyway, and binding to it would make a large local cluster run out of ports.
   */
  private void bindSource(MeteredSocket socket) throws IOException {
    if (!ownAddress.isAnyLocalAddress() && !ownAddress.equals(InetAddress.getLoopbackAddress())) {
      socket.bind(new InetSocketAddress(ownAddress, 0));
    }
  }

  /** {@code heard} is what the peer has said already, or null if this end dialled. */
  private Channel shake(MeteredSocket socket, @Nullable InputStream heard)
      throws IOException, InterruptedException {
    String peer = STRANGER;
    try {
      SSLSocket secure = secure(socket, heard);
      X509Certificate certificate = (X509Certificate) secure.getSession().getPeerCertificates()[0];
      peer = Certificates.office(certificate);
      return new Channel(socket, secure, certificate, heard == null, station);
    } catch (IOException | InterruptedException e) {
      socket.abort();
      throw e;
    } finally {
      long sent = socket.handshakeBytesSent();
      long received = socket.takeReceived();
      station.traffic().add(peer, Traffic.HANDSHAKE, sent, received);
      station.shaper().outbound().book(sent);
      station.shaper().inbound().book(received);
    }
  }

  private SSLSocket secure(MeteredSocket socket, @Nullable InputStream heard)
      throws IOException, InterruptedException {
    // An imitated link owes two round trips here, TCP's and TLS's. Each end pays its half of both.
    station.shaper().delay();
    station.shaper().delay();
    socket.setTcpNoDelay(true);
    SSLSocketFactory factory = tls.getSocketFactory();
    // The first makes a client, the second a server.
    SSLSocket secure =
        (SSLSocket)
            (heard == null
                ? factory.createSocket(socket, null, 0, false)
                : factory.createSocket(socket, heard, false));
    secure.setSSLParameters(parameters());
    try {
      secure.startHandshake();
    } finally {
      // After a failure this sends the alert that tells the peer why.
      socket.endHandshake();
    }
    if (!VERSION.equals(secure.getApplicationProtocol())) {
      throw new SSLHandshakeException("The peer does not speak " + VERSION);
    }
    socket.setSoTimeout(0);
    return secure;
  }

  /** One choice of everything: each alternative on offer would cost bytes in every hello. */
  private static SSLParameters parameters() {
    SSLParameters parameters =
        new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
    parameters.setNamedGroups(new String[] {"x25519"});
    parameters.setSignatureSchemes(new String[] {"ed25519"});
    parameters.setApplicationProtocols(new String[] {VERSION});
    parameters.setServerNames(List.of());
    parameters.setNeedClientAuth(true);
    return parameters;
  }
}
