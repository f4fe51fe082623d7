package nearjoin.server.api;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.SSLContext;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.CredentialFile;
import nearjoin.net.transport.GuardedListener;
import org.jspecify.annotations.Nullable;

/** Serves a router on the JDK's HTTP server, with a virtual thread for each request. */
public final class ApiServer implements AutoCloseable {
  /**
   * Of the JDK's server, which only this machine can reach: plain HTTP is for loopback, and HTTPS
   * goes through the {@link Porch}.
   */
  static final int MAX_CONNECTIONS = Math.clamp(GuardedListener.maxOpenFiles() / 4, 1, 8192);

  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);
  private static final Duration SILENCE_CHECK = Duration.ofSeconds(1);
  private static final int BACKLOG = 1024;

  /**
   * The JDK's server has no limit on connections or time unless these are set. It reads them once,
   * when the first server of a process is made. A value given with -D wins.
   */
  private static final Map<String, Object> LIMITS =
      Map.of(
          "jdk.httpserver.maxConnections",
          MAX_CONNECTIONS,
          "sun.net.httpserver.idleInterval",
          LONGEST_SILENCE.toSeconds(),
          "sun.net.httpserver.clockTick",
          SILENCE_CHECK.toMillis(),
          "sun.net.httpserver.maxReqHeaderSize",
          32 << 10,
          "sun.net.httpserver.maxReqTime",
          Duration.ofMinutes(10).toSeconds(),
          "sun.net.httpserver.maxRspTime",
          Duration.ofHours(6).toSeconds(),
          // A refused upload is read to its end, or its client would see a reset, not the reason.
          "sun.net.httpserver.drainAmount",
          64 << 20,
          "sun.net.httpserver.nodelay",
          true);

  private static final Duration TIME_WITHOUT_CREDENTIAL = Duration.ofSeconds(10);

  private final HttpServer server;
  private final @Nullable Porch porch;

  /** Starts serving. Without {@code tls}, only a loopback address is accepted. */
  public ApiServer(
      InetSocketAddress address,
      @Nullable SSLContext tls,
      CredentialFile credentials,
      Router router)
      throws IOException {
    this(address, tls, credentials, router, new Lobby(TIME_WITHOUT_CREDENTIAL));
  }

  ApiServer(
      InetSocketAddress address,
      @Nullable SSLContext tls,
      CredentialFile credentials,
      Router router,
      Lobby lobby)
      throws IOException {
    LIMITS.forEach((name, value) -> System.getProperties().putIfAbsent(name, value.toString()));
    if (tls == null) {
      server = plain(address);
      porch = null;
    } else {
      porch = new Porch(address, LONGEST_SILENCE);
      server = behind(porch, tls, lobby);
    }
    server.createContext("/", new RequestHandler(router, credentials, lobby));
    server.setExecutor(lobby);
    server.start();
    if (porch != null) {
      porch.open(server.getAddress());
    }
  }

  public int port() {
    return porch == null ? server.getAddress().getPort() : porch.port();
  }

  /** Requests under way are not interrupted: that would close the files that they share. */
  @Override
  public void close() {
    if (porch != null) {
      porch.close();
    }
    server.stop(0);
  }

  private static HttpServer plain(InetSocketAddress address) throws IOException {
    if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The API needs HTTPS to listen on "
              + address.getHostString()
              + ", which is not loopback.");
    }
    return HttpServer.create(address, BACKLOG);
  }

  private static HttpServer behind(Porch porch, SSLContext tls, Lobby lobby) throws IOException {
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
    server.setHttpsConfigurator(
        new HttpsConfigurator(tls) {
          // The server calls this on a new connection's thread, before it reads anything.
          @Override
          public void configure(HttpsParameters parameters) {
            porch.sourceOf(parameters.getClientAddress()).ifPresent(lobby::cameFrom);
            super.configure(parameters);
          }
        });
    return server;
  }
}
