package nearjoin.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungDiskCallsTest {
  private final HttpClient http = HttpClient.newHttpClient();
  private final Semaphore begunWrites = new Semaphore(0);
  private final CountDownLatch disk = new CountDownLatch(1);
  private volatile NearjoinException hang;
  private String secret;

  @Test
  void writesAreRefusedWhileTheDiskHangsEvenThoseThatWaitForIt(@TempDir Path folder)
      throws Exception {
    Router router = new Router();
    router.watchDisk(() -> Optional.ofNullable(hang));
    router.get("/record", Access.ADMIN, _ -> Response.json("read"));
    router.put(
        "/record",
        Access.ADMIN,
        _ -> {
          begunWrites.release();
          disk.await();
          return Response.json("saved");
        });
    Path file = folder.resolve("credentials.json");
    secret = CredentialFile.add(file, new Credential("root", Role.ADMIN, null));
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (http;
        ApiServer server = new ApiServer(anyPort, null, new CredentialFile(file), router)) {
      CompletableFuture<HttpResponse<String>> waiting = send(server, "PUT");
      begunWrites.acquire();

      hang = new NearjoinException(ErrorCode.NOT_READY, "The disk does not answer.");

      assertThat(send(server, "PUT").get().statusCode()).isEqualTo(503);
      assertThat(begunWrites.availablePermits()).isZero();
      assertThat(waiting.get().statusCode()).isEqualTo(503);
      assertThat(waiting.get().body()).contains("does not answer", "may still take effect");
      assertThat(send(server, "GET").get().statusCode()).isEqualTo(200);

      hang = null;
      disk.countDown();
      assertThat(send(server, "PUT").get().body()).contains("saved");
    }
  }

  private CompletableFuture<HttpResponse<String>> send(ApiServer server, String method) {
    return http.sendAsync(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/record"))
            .header("Authorization", "Bearer " + secret)
            .timeout(Duration.ofMinutes(1))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
