package nearjoin.server.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.net.transport.GuardedListener;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A read to the end of a socket returns only once the server has closed the connection. */
@Timeout(60)
class SlowStrangersTest {
  private static final String UPLOAD = "POST /upload HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n";

  @TempDir Path folder;
  private final List<Socket> sockets = new ArrayList<>();
  private final CountDownLatch downloadMayEnd = new CountDownLatch(1);
  private ApiServer server;
  private String signedUpload;

  @AfterEach
  void closeAll() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void onlyACredentialOrATicketBuysTime() throws IOException {
    serve(Duration.ofSeconds(2));
    Socket upload = send(signedUpload + "o");
    Socket download = send("GET /download HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n");
    assertThat(status(download)).endsWith("200");

    Socket slowHeaders = send(UPLOAD);
    Socket slowBody = send(UPLOAD + "\r\n");
    assertThat(rest(slowHeaders)).isEmpty();
    assertThat(rest(slowBody)).startsWith("HTTP/1.1 401");

    upload.getOutputStream().write('k');
    downloadMayEnd.countDown();
    assertThat(status(upload)).endsWith("200");
    assertThat(rest(download)).contains("the end");
  }

  @Test
  void strangersTakeNoSlotAndTheOldestMakesRoom() throws IOException {
    serve(Duration.ofHours(1));
    for (int stranger = 0; stranger < ClientConnections.MAX_UNAUTHENTICATED; stranger++) {
      assertThat(status(send(UPLOAD + "\r\n"))).endsWith("401");
    }
    assertThat(status(send(signedUpload + "ok"))).endsWith("200");
    assertThat(rest(sockets.getFirst())).contains("NOT_ALLOWED");
    assertThat(rest(send("GET /ready HTTP/1.1\r\nHost: a\r\n\r\n")))
        .contains("Connection: close", "yes");
  }

  @Test
  void aCrowdOfSilentConnectionsKeepsNobodyOutAndIsSoonClosed() throws IOException {
    int crowd = 2000;
    assumeTrue(GuardedListener.maxOpenFiles() / 4 > crowd, "this process may open too few files");
    serve(Duration.ofHours(1));
    for (int stranger = 0; stranger < crowd; stranger++) {
      send("");
    }
    assertThat(status(send(signedUpload + "ok"))).endsWith("200");
    assertThat(rest(sockets.getFirst())).isEmpty();
  }

  private void serve(Duration longestStay) throws IOException {
    Path credentials = folder.resolve("credentials.json");
    String secret = CredentialFile.add(credentials, new Credential("root", Role.ADMIN, null));
    signedUpload = UPLOAD + "Authorization: Bearer " + secret + "\r\n\r\n";
    Router router = new Router();
    router.get("/ready", Access.PUBLIC, _ -> Response.json("yes"));
    router.post("/upload", Access.ADMIN, request -> Response.json(request.body(2).length));
    router.get("/download", Access.TICKET, _ -> slowDownload());
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        new ApiServer(
            loopback,
            null,
            new CredentialFile(credentials),
            router,
            new ApiServer.Waits(longestStay, longestStay, Duration.ofHours(1)));
  }

  private Response slowDownload() {
    return Response.stream(
        "text/plain",
        out -> {
          out.write('.');
          out.flush();
          downloadMayEnd.await();
          out.write("the end".getBytes(US_ASCII));
        });
  }

  private Socket send(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    sockets.add(socket);
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  private static String status(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
  }

  private static String rest(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }
}
