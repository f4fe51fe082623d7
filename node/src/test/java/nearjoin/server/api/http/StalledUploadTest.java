package nearjoin.server.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.server.api.records.LargeWrites;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledUploadTest {
  private static final Duration NEVER = Duration.ofHours(1);
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int LARGE = 20_000;

  @TempDir Path folder;
  private String secret;

  @Test
  void itsConnectionIsClosedWithoutAnAnswer() throws IOException {
    var waits = new ApiServer.Waits(NEVER, NEVER, Duration.ofSeconds(1));
    try (ApiServer server = serve(request -> Response.json(request.body(10).length), waits);
        Socket client = upload(server, 4, 2)) {
      assertThat(answerTo(client)).isEmpty();
    }
  }

  @Test
  void aLargeOneGivesItsPlaceToAnother() throws Exception {
    CountDownLatch entered = new CountDownLatch(1);
    Router.Handler handler =
        request -> {
          entered.countDown();
          return Response.json(request.body(LARGE).length);
        };
    var waits = new ApiServer.Waits(NEVER, Duration.ZERO, NEVER);
    try (ApiServer server = serve(new LargeWrites(1).limit(handler), waits);
        Socket stalled = upload(server, LARGE, 2)) {
      entered.await();

      String answer = "";
      for (int tries = 0; tries < 60 && !answer.startsWith("HTTP/1.1 200"); tries++) {
        try (Socket other = upload(server, LARGE, LARGE)) {
          answer = answerTo(other);
        }
      }

      assertThat(answer).startsWith("HTTP/1.1 200");
      assertThat(answerTo(stalled)).isEmpty();
    }
  }

  private ApiServer serve(Router.Handler handler, ApiServer.Waits waits) throws IOException {
    Path credentials = folder.resolve("credentials.json");
    secret = CredentialFile.add(credentials, new Credential("root", Role.ADMIN, null));
    Router router = new Router();
    router.post("/upload", Access.READ_RESULTS, handler);
    return new ApiServer(
        new InetSocketAddress(LOOPBACK, 0), null, new CredentialFile(credentials), router, waits);
  }

  private Socket upload(ApiServer server, int announced, int sent) throws IOException {
    Socket client = new Socket(LOOPBACK, server.port());
    String head =
        "POST /upload HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(secret, announced);
    client.getOutputStream().write((head + "1".repeat(sent)).getBytes(UTF_8));
    return client;
  }

  private static String answerTo(Socket client) throws IOException {
    return new String(client.getInputStream().readAllBytes(), UTF_8);
  }
}
