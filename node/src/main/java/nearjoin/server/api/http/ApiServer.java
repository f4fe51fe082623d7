package nearjoin.server.api.http;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLContext;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credentials;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.VirtualThreadPool;
import org.jspecify.annotations.Nullable;

/** Serves a router on Jetty, with a virtual thread for each request. */
public final class ApiServer implements AutoCloseable {
  /** Held here, since java.util.logging forgets the level of a logger that nobody holds. */
  private static final Logger JETTY = Logger.getLogger("org.eclipse.jetty");

  /** How long a client with a credential may neither send nor read. */
  private static final Duration LONGEST_STALL = Duration.ofMinutes(10);

  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int INPUT_BUFFER_BYTES = 32 << 10;
  private static final int POOLED_BYTES = 256 << 10;

  /**
   * How long a client may take to show a credential, to stall a transfer that others wait for, and
   * to stall any request.
   *
   * @param heldHeap how long a reader may take nothing while another needs its download's heap. TCP
   *     shows a slow reader's progress only in steps of about 100 KB
   */
  record Waits(
      Duration withoutCredential, Duration stalledDownload, Duration stall, Duration heldHeap) {
    static final Waits USUAL =
        new Waits(Duration.ofSeconds(10), Duration.ofSeconds(30), LONGEST_STALL);

    Waits(Duration withoutCredential, Duration stalledDownload, Duration stall) {
      this(withoutCredential, stalledDownload, stall, Duration.ofMinutes(2));
    }
  }

  private final Server server;
  private final ClientConnections connections;
  private final StuckCalls stuck;

  /** Starts serving. Without {@code tls}, only a loopback address is accepted. */
  public ApiServer(
      InetSocketAddress address, @Nullable SSLContext tls, Credentials credentials, Router router)
      throws IOException {
    this(address, tls, credentials, router, Waits.USUAL);
  }

  ApiServer(
      InetSocketAddress address,
      @Nullable SSLContext tls,
      Credentials credentials,
      Router router,
      Waits waits)
      throws IOException {
    if (tls == null) {
      requireLoopback(address);
    }
    JETTY.setLevel(Level.WARNING);
    server =
        new Server(
            new VirtualThreadPool(0),
            null,
            new ArrayByteBufferPool(0, -1, -1, -1, POOLED_BYTES, POOLED_BYTES));
    connections = new ClientConnections(server, address, waits.withoutCredential, protocols(tls));
    connections.setIdleTimeout(waits.stall.toMillis());
    server.addConnector(connections);
    connections.open();
    stuck = new StuckCalls(router.hungDisk());
    server.setHandler(
        new RequestHandler(
            new Dispatch(router, credentials),
            new RequestSlots(waits.stalledDownload, waits.heldHeap),
            stuck));
    server.setErrorHandler(RequestHandler::refuseMalformed);
    LifeCycle.start(server);
  }

  public int port() {
    return connections.getLocalPort();
  }

  /** Requests under way are not interrupted: that would close the files that they share. */
  @Override
  public void close() {
    stuck.close();
    LifeCycle.stop(server);
  }

  private static void requireLoopback(InetSocketAddress address) {
    if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The API needs HTTPS to listen on "
              + address.getHostString()
              + ", which is not loopback.");
    }
  }

  private static ConnectionFactory[] protocols(@Nullable SSLContext tls) {
    HttpConfiguration settings = new HttpConfiguration();
    settings.setSendServerVersion(false);
    settings.setRequestHeaderSize(MAX_HEADER_BYTES);
    settings.setInputBufferSize(INPUT_BUFFER_BYTES);
    // The cache of parsed headers would cost each connection 100 KB.
    settings.setHeaderCacheSize(0);
    // An id may be ".." or hold a slash. Paths are split before they are decoded, and name no file.
    settings.setUriCompliance(UriCompliance.UNSAFE);
    HttpConnectionFactory http = new HttpConnectionFactory(settings);
    if (tls == null) {
      return new ConnectionFactory[] {http};
    }
    // Behind a proxy, the Host header need not be a name on the certificate.
    settings.addCustomizer(new SecureRequestCustomizer(false));
    SslContextFactory.Server secure = new SslContextFactory.Server();
    secure.setSslContext(tls);
    return new ConnectionFactory[] {new SslConnectionFactory(secure, http.getProtocol()), http};
  }
}
