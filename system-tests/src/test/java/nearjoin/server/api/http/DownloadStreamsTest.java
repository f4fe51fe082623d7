package nearjoin.server.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.common.concurrent.SignOfLife;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Long answers, to clients that stall or that speak HTTP/1.0, as nginx does by default. */
@Timeout(60)
class DownloadStreamsTest {
  private static final int BYTES = 1 << 20;
  private static final Duration HOUR = Duration.ofHours(1);

  private final List<Socket> sockets = new ArrayList<>();
  private final AtomicInteger passes = new AtomicInteger();
  private final Router router = new Router();
  private Path credentials;
  private ApiServer server;
  private String secret;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    credentials = folder.resolve("credentials.json");
    secret = CredentialFile.add(credentials, new Credential("root", Role.ADMIN, null));
    router.put("/write", Access.WRITE_RECORDS, _ -> Response.json("saved"));
    router.get("/call", Access.ADMIN, _ -> Response.json("answered"));
    router.get("/ticket", Access.TICKET, _ -> Response.json("used up"));
    stream(router, "/whole", out -> out.write(new byte[BYTES]));
    Response.Body endless =
        out -> {
          while (true) {
            out.write(new byte[1 << 16]);
          }
        };
    stream(router, "/endless", endless);
    router.get(
        "/large", Access.ADMIN, _ -> Response.stream("text/plain", endless).withHeap(1L << 50));
    stream(
        router,
        "/breaks",
        out -> {
          out.write(new byte[BYTES / 2]);
          if (passes.incrementAndGet() > 1) {
            throw new IOException("The disk is gone.");
          }
          out.write(new byte[BYTES / 2]);
        });
    stream(
        router,
        "/grows",
        out -> {
          for (int left = passes.incrementAndGet(); left > 0; left--) {
            out.write(new byte[BYTES]);
          }
        });
    serve(Duration.ofHours(1));
  }

  private void serve(Duration stalledDownload) throws IOException {
    serve(new ApiServer.Waits(HOUR, stalledDownload, HOUR));
  }

  private void serve(ApiServer.Waits waits) throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new ApiServer(anyPort, null, new CredentialFile(credentials), router, waits);
  }

  @AfterEach
  void closeAll() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void stalledDownloadsKeepOutNeitherWritesNorOtherCalls() throws IOException {
    for (int download = 0; download < RequestSlots.OF_EACH_KIND; download++) {
      assertThat(send("GET /endless HTTP/1.1").readNBytes(12)).asString().endsWith("200");
    }
    assertThat(answer("PUT /write HTTP/1.1")).endsWith("\"saved\"");
    assertThat(answer("GET /call HTTP/1.1")).endsWith("\"answered\"");
    assertThat(answer("GET /whole HTTP/1.1")).contains("limit of 64 downloads");
  }

  @Test
  void aDownloadThatStandsStillGivesWayToANewOne() throws Exception {
    server.close();
    serve(Duration.ofMillis(200));
    for (int download = 0; download < RequestSlots.OF_EACH_KIND; download++) {
      assertThat(send("GET /endless HTTP/1.1").readNBytes(12)).asString().endsWith("200");
    }
    TestCluster.await("one gives way", () -> answer("GET /whole HTTP/1.1").length() > BYTES);
  }

  @Test
  void aDownloadThatTakesAllTheirHeapKeepsOutOnlyItsLike() throws IOException {
    assertThat(send("GET /large HTTP/1.1").readNBytes(12)).asString().endsWith("200");

    assertThat(send("GET /large HTTP/1.1").readNBytes(12)).asString().endsWith("503");
    assertThat(answer("GET /whole HTTP/1.1").length()).isGreaterThan(BYTES);
  }

  @Test
  void itsHeapIsFreeOnceItsReaderHasGone() throws Exception {
    InputStream first = send("GET /large HTTP/1.1");
    assertThat(first.readNBytes(12)).asString().endsWith("200");
    first.close();

    TestCluster.await(
        "the next begins",
        () -> new String(send("GET /large HTTP/1.1").readNBytes(12), US_ASCII).endsWith("200"));
  }

  @Test
  void headGivesTheHeadersOfGetAndStartsNoDownload() throws IOException {
    assertThat(answer("HEAD /call HTTP/1.1"))
        .contains("200 OK", "Content-Length: 10")
        .endsWith("\r\n\r\n");
    for (String version : List.of("1.0", "1.1")) {
      assertThat(answer("HEAD /endless HTTP/" + version))
          .contains("200 OK")
          .doesNotContain("Content-Length")
          .endsWith("\r\n\r\n");
    }
    assertThat(answer("HEAD /write HTTP/1.1")).contains("405");
    assertThat(answer("HEAD /ticket HTTP/1.1")).contains("405");
  }

  @Test
  void itDoesNotGiveWayWhileItsReaderReadsSlowly() throws Exception {
    server.close();
    serve(Duration.ofMillis(500));
    InputStream first = send("GET /large HTTP/1.1");
    assertThat(first.readNBytes(12)).asString().endsWith("200");

    for (int turn = 0; turn < 40; turn++) {
      assertThat(first.readNBytes(100)).hasSize(100);
      Thread.sleep(50);
      assertThat(send("GET /large HTTP/1.1").readNBytes(12)).asString().endsWith("503");
    }
  }

  @Test
  void norWhileTheNodeHasNothingToSend() throws Exception {
    CountDownLatch found = new CountDownLatch(1);
    Response.Body search =
        out -> {
          out.write('a');
          out.flush();
          found.await();
          out.write("the end".getBytes(US_ASCII));
        };
    router.get(
        "/search", Access.ADMIN, _ -> Response.stream("text/plain", search).withHeap(1L << 50));
    server.close();
    serve(Duration.ZERO);
    InputStream first = send("GET /search HTTP/1.1");
    assertThat(first.readNBytes(12)).asString().endsWith("200");

    assertThat(send("GET /large HTTP/1.1").readNBytes(12)).asString().endsWith("503");
    found.countDown();
    assertThat(first.readAllBytes()).asString().contains("the end");
  }

  @Test
  void aReaderThatHasLongTakenNothingGivesUpItsHeap() throws Exception {
    server.close();
    serve(new ApiServer.Waits(HOUR, HOUR, HOUR, Duration.ofMillis(200)));
    assertThat(send("GET /large HTTP/1.1").readNBytes(12)).asString().endsWith("200");

    TestCluster.await(
        "the next begins",
        () -> new String(send("GET /large HTTP/1.1").readNBytes(12), US_ASCII).endsWith("200"));
  }

  @Test
  void aSearchWithNothingToSendShowsProgressAndEndsWithItsReader() throws Exception {
    Response.Body search =
        out -> {
          out.write('a');
          out.flush();
          while (true) {
            SignOfLife.give();
            Thread.sleep(10);
          }
        };
    router.get(
        "/search", Access.ADMIN, _ -> Response.stream("text/plain", search).withHeap(1L << 50));
    server.close();
    serve(HOUR);
    InputStream first = send("GET /search HTTP/1.1\r\nNearjoin-Call: first");
    assertThat(first.readNBytes(12)).asString().endsWith("200");

    Set<String> seen = new HashSet<>();
    TestCluster.await(
        "its progress grows",
        () -> {
          answer("GET /call HTTP/1.1\r\nNearjoin-Progress-Of: first")
              .lines()
              .filter(line -> line.startsWith(OpenCalls.ANSWER_HEADER))
              .forEach(seen::add);
          return seen.size() > 2;
        });
    first.close();
    TestCluster.await(
        "the next begins",
        () -> new String(send("GET /large HTTP/1.1").readNBytes(12), US_ASCII).endsWith("200"));
  }

  @Test
  void withoutChunksAStreamAnnouncesItsLength() throws IOException {
    assertThat(bodyOverHttp10("/whole")).hasSize(BYTES);
  }

  @Test
  void withoutChunksABrokenStreamFallsShortOfItsLength() throws IOException {
    assertThat(bodyOverHttp10("/breaks").length()).isLessThan(BYTES);
  }

  @Test
  void withoutChunksAStreamThatHasGrownFallsShortToo() throws IOException {
    assertThat(bodyOverHttp10("/grows").length()).isLessThan(BYTES);
  }

  private String bodyOverHttp10(String path) throws IOException {
    String[] parts = answer("GET " + path + " HTTP/1.0").split("\r\n\r\n", 2);
    assertThat(parts[0]).containsIgnoringCase("Content-Length: " + BYTES);
    return parts[1];
  }

  private static void stream(Router router, String path, Response.Body body) {
    router.get(path, Access.ADMIN, _ -> Response.stream("text/plain", body));
  }

  private String answer(String requestLine) throws IOException {
    return new String(send(requestLine).readAllBytes(), US_ASCII);
  }

  private InputStream send(String requestLine) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    sockets.add(socket);
    String headers = "\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer " + secret;
    socket.getOutputStream().write((requestLine + headers + "\r\n\r\n").getBytes(US_ASCII));
    return socket.getInputStream();
  }
}
