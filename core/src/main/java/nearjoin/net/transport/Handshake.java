package nearjoin.net.transport;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import nearjoin.net.pki.Certificates;
import org.jspecify.annotations.Nullable;

/** Turns a TCP socket into a {@link Channel} to an office that has proved its name. */
final class Handshake {
  /** The version of the frames. It is agreed by ALPN, inside the TLS hello. */
  static final String VERSION = "nj/2";

  /** Whose bytes they are, when a handshake fails before the peer has a name. */
  private static final String STRANGER = "(unknown)";

  private final SSLContext tls;
  private final TransportContext context;
  private final Dialler dialler;

  /** The JDK holds sessions by soft references, and would let them go between two nights. */
  private final Map<String, SSLSession> latestSessions = new ConcurrentHashMap<>();

  /** Puts TLS over a socket, as its client or its server. */
  private interface Layering {
    Socket open() throws IOException;
  }

  Handshake(SSLContext tls, TransportContext context, InetAddress ownAddress) {
    this.dialler = new Dialler(ownAddress, context.isolation()::noteHeard);
    this.tls = tls;
    this.context = context;
  }

  Channel dial(String peer, Address address, Duration patience)
      throws IOException, InterruptedException {
    MeteredSocket socket = dialler.connect(address, patience);
    socket.setSoTimeout(Math.clamp(patience.toMillis(), 1, Integer.MAX_VALUE));
    // The JDK files sessions for resumption under the host and port given here.
    String sessionKey = peer + "@" + address.host();
    Channel channel =
        shake(
            socket,
            address,
            () -> tls.getSocketFactory().createSocket(socket, sessionKey, address.port(), false));
    if (!channel.peer().equals(peer)) {
      channel.close();
      throw new SSLHandshakeException(address + " has the certificate of " + channel.peer());
    }
    return channel;
  }

  Channel accept(MeteredSocket socket, byte firstByte) throws IOException, InterruptedException {
    InputStream heard = new ByteArrayInputStream(new byte[] {firstByte});
    return shake(socket, null, () -> tls.getSocketFactory().createSocket(socket, heard, false));
  }

  private Channel shake(MeteredSocket socket, @Nullable Address dialled, Layering layering)
      throws IOException, InterruptedException {
    String peer = STRANGER;
    try {
      SSLSocket secure = secure(socket, layering);
      X509Certificate certificate = (X509Certificate) secure.getSession().getPeerCertificates()[0];
      peer = Certificates.office(certificate);
      latestSessions.put((dialled == null ? "from " : "to ") + peer, secure.getSession());
      return new Channel(socket, secure, certificate, dialled, context);
    } catch (IOException | InterruptedException e) {
      socket.abort();
      throw e;
    } finally {
      long sent = socket.handshakeBytesSent();
      long received = socket.takeReceived();
      context.traffic().add(peer, Traffic.HANDSHAKE, sent, received);
      context.shaperTowards(peer).outbound().book(sent);
      context.shaperTowards(peer).inbound().book(received);
    }
  }

  private SSLSocket secure(MeteredSocket socket, Layering layering)
      throws IOException, InterruptedException {
    // An imitated link owes two round trips here, TCP's and TLS's. Each end pays its half of both.
    context.shaper().delay();
    context.shaper().delay();
    socket.setTcpNoDelay(true);
    SSLSocket secure = (SSLSocket) layering.open();
    secure.setSSLParameters(parameters());
    try {
      secure.startHandshake();
    } catch (IOException e) {
      // The alert that tells the peer why.
      socket.sendFlight();
      throw e;
    }
    socket.endHandshake();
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
