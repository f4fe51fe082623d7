package nearjoin.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.server.trail.TrailEntry;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallTrailTest {
  private final List<TrailEntry> trail = new CopyOnWriteArrayList<>();
  private final List<List<TrailEntry>> trailAtEachChange = new CopyOnWriteArrayList<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private volatile int room = Integer.MAX_VALUE;
  private ApiServer server;
  private String secret;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    Router router = new Router(this::note);
    router
        .put(
            "/change",
            Access.ADMIN,
            request -> {
              trailAtEachChange.add(List.copyOf(trail));
              return Response.json(request.json(Map.class));
            })
        .noting("role");
    Router.Handler read =
        request -> {
          request.noteRead(Map.of("north", List.of("7")));
          return Response.json("its text");
        };
    router.get("/v1/offices/north/record", Access.ADMIN, read);
    router.get("/v1/comparison", Access.ADMIN, read);
    Response.Body refused =
        _ -> {
          throw new NearjoinException(ErrorCode.NOT_ALLOWED, "Not yours.");
        };
    router.get("/stream", Access.ADMIN, _ -> Response.stream(Response.JSON, refused));
    Path file = folder.resolve("credentials.json");
    secret = CredentialFile.add(file, new Credential("root", Role.ADMIN, null));
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new ApiServer(anyPort, null, new CredentialFile(file), router);
  }

  @AfterEach
  void stop() {
    http.close();
    server.close();
  }

  @Test
  void aChangeIsInTheTrailWithItsBodyBeforeItIsMade() throws Exception {
    assertThat(send("PUT", "/change", "{\"role\":1}").body()).isEqualTo("{\"role\":1}");
    assertThat(trailAtEachChange.getFirst())
        .extracting(entry -> entry.call() + entry.body())
        .containsExactly("PUT /change{\"role\":1}");
    assertThat(trail).extracting(TrailEntry::status).containsExactly(null, 200);
  }

  @Test
  void whatCannotBeNotedIsNeitherShownNorChanged() throws Exception {
    room = 0;
    assertThat(send("GET", "/v1/offices/north/record", "").statusCode()).isEqualTo(507);
    assertThat(send("GET", "/v1/comparison", "").statusCode())
        .as("another voter may")
        .isEqualTo(503);
    assertThat(send("PUT", "/change", "{}").statusCode()).isEqualTo(503);
    assertThat(trailAtEachChange).isEmpty();

    room = 1;
    assertThat(send("PUT", "/change", "{}").statusCode()).isEqualTo(200);
  }

  @Test
  void aRefusalThatComesWithTheBodyIsNoted() throws Exception {
    assertThat(send("GET", "/stream", "").statusCode()).isEqualTo(403);
    assertThat(trail).extracting(TrailEntry::status).containsExactly(403);
  }

  private void note(TrailEntry entry) {
    if (trail.size() == room) {
      throw new NearjoinException(ErrorCode.DISK_FAILED, "No space left.");
    }
    trail.add(entry);
  }

  private HttpResponse<String> send(String method, String path, String body) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
            .method(method, BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + secret)
            .build(),
        BodyHandlers.ofString());
  }
}
