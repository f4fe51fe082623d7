package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledUploadTest {
  @Test
  void itsConnectionIsClosedWithoutAnAnswer(@TempDir Path folder) throws IOException {
    Path credentials = folder.resolve("credentials.json");
    String secret = CredentialFile.add(credentials, new Credential("root", Role.ADMIN, null));
    Router router = new Router();
    router.post("/upload", Access.READ_RESULTS, request -> Response.json(request.body(10).length));
    InetAddress loopback = InetAddress.getLoopbackAddress();
    var waits =
        new ApiServer.Waits(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(1));
    try (ApiServer server =
            new ApiServer(
                new InetSocketAddress(loopback, 0),
                null,
                new CredentialFile(credentials),
                router,
                waits);
        Socket client = new Socket(loopback, server.port())) {
      String half =
          "POST /upload HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer "
              + secret
              + "\r\nContent-Length: 4\r\n\r\n12";
      client.getOutputStream().write(half.getBytes(UTF_8));

      assertThat(client.getInputStream().readAllBytes()).asString(UTF_8).isEmpty();
    }
  }
}
