package nearjoin.server.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.TlsContexts;
import nearjoin.net.transport.GuardedListener;
import nearjoin.net.transport.Strangers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The API over HTTPS, as a node on a network serves it. */
@Timeout(60)
class HttpsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int BODY_BYTES = 3 << 20;

  private final Strangers strangers = new Strangers();
  private ApiServer server;
  private SSLContext trust;
  private String secret;

  @BeforeEach
  void serve(@TempDir Path folder) throws IOException {
    Authority authority = Authority.create(folder.resolve("authority"));
    authority.issue("north", List.of("127.0.0.1"), Duration.ofDays(1), folder.resolve("north"));
    trust = TlsContexts.client(authority.httpsRoot());
    Path credentials = folder.resolve("credentials.json");
    secret = CredentialFile.add(credentials, new Credential("root", Role.ADMIN, null));
    Router router = new Router();
    router.get("/ready", Access.PUBLIC, _ -> Response.json("yes"));
    router
        .post("/echo", Access.ADMIN, request -> Response.bytes("a/b", request.body(BODY_BYTES)))
        .withFile();
    router.post("/broken", Access.ADMIN, _ -> brokenOff());
    server =
        new ApiServer(
            new InetSocketAddress(LOOPBACK, 0),
            TlsContexts.server(KeyFiles.in(folder.resolve("north"), KeyFiles.HTTPS)),
            new CredentialFile(credentials),
            router,
            new ApiServer.Waits(Duration.ofHours(1), Duration.ofHours(1), Duration.ofHours(1)));
  }

  @AfterEach
  void closeAll() throws IOException {
    server.close();
    strangers.close();
  }

  @Test
  void moreSilentConnectionsThanThereIsRoomForKeepNobodyOut() throws IOException {
    for (int i = 0; i < 2 * GuardedListener.PLACES + 100; i++) {
      strangers.silent(LOOPBACK, server.port());
    }
    assertThat(askIfReady(greeted())).contains("yes");
  }

  @Test
  void strangersWhoStallEvictOnlyEachOther() throws Exception {
    try (Socket slowClient = greeted()) {
      CompletableFuture<Void> oneEvicted = new CompletableFuture<>();
      for (int i = 0; i < ClientConnections.MAX_UNAUTHENTICATED; i++) {
        Socket stranger = strangers.stalling(Strangers.elsewhere(), server.port());
        Thread.startVirtualThread(() -> awaitEnd(stranger, oneEvicted));
      }
      oneEvicted.get();
      assertThat(askIfReady(slowClient)).contains("yes");
    }
  }

  @Test
  void aTls12ClientThatAsksForATicketConnects() throws IOException {
    try (SSLSocket socket =
        (SSLSocket) trust.getSocketFactory().createSocket(LOOPBACK, server.port())) {
      socket.setEnabledProtocols(new String[] {"TLSv1.2"});
      assertThat(askIfReady(socket)).contains("yes");
    }
  }

  @Test
  void bodiesPassWholeAndABrokenAnswerShows() throws Exception {
    byte[] body = new byte[BODY_BYTES];
    new Random(1).nextBytes(body);
    try (HttpClient client = HttpClient.newBuilder().sslContext(trust).build()) {
      assertThat(post(client, "/echo", secret, body).body()).isEqualTo(body);
      assertThat(post(client, "/echo", "wrong", body).statusCode()).isEqualTo(401);
      assertThatThrownBy(() -> post(client, "/broken", secret, new byte[0]))
          .isInstanceOf(IOException.class);
    }
  }

  private static Response brokenOff() {
    return Response.stream(
        "text/plain",
        out -> {
          out.write('.');
          out.flush();
          throw new IOException("The disk is gone.");
        });
  }

  private Socket greeted() throws IOException {
    SSLSocket socket = (SSLSocket) trust.getSocketFactory().createSocket(LOOPBACK, server.port());
    socket.startHandshake();
    return socket;
  }

  private static String askIfReady(Socket client) throws IOException {
    try (client) {
      client.getOutputStream().write("GET /ready HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
      return new String(client.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private static void awaitEnd(Socket socket, CompletableFuture<Void> ended) {
    try {
      socket.getInputStream().readAllBytes();
      ended.complete(null);
    } catch (IOException e) {
      ended.completeExceptionally(e);
    }
  }

  private HttpResponse<byte[]> post(HttpClient client, String path, String bearer, byte[] body)
      throws IOException, InterruptedException {
    return client.send(
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + server.port() + path))
            .header("Authorization", "Bearer " + bearer)
            .POST(BodyPublishers.ofByteArray(body))
            .build(),
        BodyHandlers.ofByteArray());
  }
}
