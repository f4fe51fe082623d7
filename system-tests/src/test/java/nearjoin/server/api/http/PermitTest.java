package nearjoin.server.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Credentials;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.server.api.LoneOffice;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that are open when their credential is revoked. */
class PermitTest {
  private final HttpClient http = HttpClient.newHttpClient();
  @TempDir Path folder;

  @AfterEach
  void stop() {
    http.shutdownNow();
  }

  @Test
  void aBulkWriteSavesNothingAfterTheRevocation() throws Exception {
    try (LoneOffice office = new LoneOffice(folder, "north")) {
      HttpURLConnection call = bulkWrite(office, "?fencing_token=" + office.store().fencingToken());
      try (OutputStream lines = call.getOutputStream()) {
        sendMoreThanABatch(lines);
        TestCluster.await("a batch is saved", () -> office.sequence() > 0);
        office.revokeWriter();
        lines.write("{\"id\":\"late\",\"t\":\"x\"}\n".getBytes(UTF_8));
      }

      assertThat(call.getResponseCode()).isEqualTo(403);
      assertThat(office.records()).doesNotContainKeys("late", "2999");
    }
  }

  @Test
  void aBulkWriteThatWasHeldBackSavesNothingAfterTheRevocation() throws Exception {
    try (LoneOffice office = new LoneOffice(folder, "north")) {
      // Only such a write is held back. One that may only create is saved as it comes.
      office.allowPlainWrites();
      CountDownLatch admitted = new CountDownLatch(1);
      office.beforeEachCall(_ -> admitted.countDown());
      HttpURLConnection call = bulkWrite(office, "");
      try (OutputStream lines = call.getOutputStream()) {
        sendMoreThanABatch(lines);
        admitted.await();
        office.revokeWriter();
      }

      assertThat(call.getResponseCode()).isEqualTo(403);
      assertThat(office.records()).isEmpty();
    }
  }

  private HttpURLConnection bulkWrite(LoneOffice office, String query) throws IOException {
    HttpURLConnection call =
        (HttpURLConnection)
            uri(office.port(), "/v1/offices/north/records" + query).toURL().openConnection();
    call.setRequestProperty("Authorization", "Bearer " + office.secret());
    call.setDoOutput(true);
    call.setChunkedStreamingMode(0);
    return call;
  }

  private static void sendMoreThanABatch(OutputStream lines) throws IOException {
    for (int id = 0; id < 3000; id++) {
      lines.write("{\"id\":%d,\"t\":\"x\"}\n".formatted(id).getBytes(UTF_8));
    }
    lines.flush();
  }

  @Test
  void anAnswerBreaksOffAtTheRevocation() throws Exception {
    Path file = folder.resolve("credentials.json");
    String secret = CredentialFile.add(file, new Credential("ada", Role.ADMIN, null));
    Router router = new Router();
    router.get(
        "/long",
        Access.ADMIN,
        _ ->
            Response.stream(
                "text/plain",
                out -> {
                  out.write(new byte[100_000]);
                  CredentialFile.revoke(file, "ada");
                  out.write(new byte[100_000]);
                }));
    try (ApiServer server = serve(new CredentialFile(file), router)) {
      assertThatThrownBy(() -> status(server, "GET", "/long", secret))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void soDoesADownloadThatIsAskedForByPost() throws Exception {
    Path file = folder.resolve("credentials.json");
    String secret = CredentialFile.add(file, new Credential("ada", Role.ADMIN, null));
    Router router = new Router();
    router.post(
        "/long",
        Access.WRITE_RECORDS,
        _ ->
            Response.stream(
                "text/plain",
                out -> {
                  out.write(new byte[100_000]);
                  CredentialFile.revoke(file, "ada");
                  out.write(new byte[100_000]);
                }));
    try (ApiServer server = serve(new CredentialFile(file), router)) {
      assertThatThrownBy(() -> status(server, "POST", "/long", secret))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void aReportIsWithheldAfterTheRevocationButAChangeIsAnswered() throws Exception {
    Path file = folder.resolve("credentials.json");
    String ada = CredentialFile.add(file, new Credential("ada", Role.ADMIN, null));
    String bob = CredentialFile.add(file, new Credential("bob", Role.ADMIN, null));
    Router.Handler revokedMeanwhile =
        request -> {
          CredentialFile.revoke(file, request.caller().name());
          return Response.json(Map.of());
        };
    Router router = new Router();
    router.post("/report", Access.ADMIN, revokedMeanwhile).withReport();
    router.post("/change", Access.ADMIN, revokedMeanwhile);
    try (ApiServer server = serve(new CredentialFile(file), router)) {
      assertThat(status(server, "POST", "/report", ada)).isEqualTo(403);
      assertThat(status(server, "POST", "/change", bob)).isEqualTo(200);
    }
  }

  @Test
  void aChangeNeedsMoreThanTheNodesCopy() throws Exception {
    Optional<Credential> ada = Optional.of(new Credential("ada", Role.ADMIN, null));
    Set<String> refreshed = ConcurrentHashMap.newKeySet();
    Credentials missedTheRevocation =
        new Credentials() {
          @Override
          public Optional<Credential> holderOf(String secret) {
            return ada;
          }

          @Override
          public Optional<Credential> knownHolderOf(String secret) {
            return refreshed.contains(secret) ? Optional.empty() : ada;
          }

          @Override
          public void refreshFor(String secret) {
            if (secret.equals("in reach")) {
              refreshed.add(secret);
            }
          }

          @Override
          public Optional<Credential> confirmedHolderOf(String secret) {
            return Optional.empty();
          }

          @Override
          public List<HashedCredential> all() {
            return ada.stream()
                .map(it -> new HashedCredential(it, HashedCredential.hash("secret")))
                .toList();
          }
        };
    Router router = new Router();
    Router.Handler done = _ -> Response.json(Map.of());
    router.post("/change", Access.ADMIN, done);
    router.post("/verdict", Access.READ_RESULTS, done);
    router.post("/write", Access.WRITE_RECORDS, done).withRecords();
    router.post("/trust", Access.ADMIN, done).withoutQuorum();
    try (ApiServer server = serve(missedTheRevocation, router)) {
      assertThat(status(server, "POST", "/change", "s")).isEqualTo(401);
      assertThat(status(server, "POST", "/verdict", "s")).isEqualTo(401);
      assertThat(status(server, "POST", "/write", "s")).isEqualTo(200);
      assertThat(status(server, "POST", "/write", "in reach")).isEqualTo(401);
      assertThat(status(server, "POST", "/trust", "s")).isEqualTo(200);
    }
  }

  @Test
  void aDamagedFileShutsOutOnlyItsOwnHolders() throws Exception {
    Path other = folder.resolve("other.json");
    String secret = CredentialFile.add(other, new Credential("ada", Role.ADMIN, null));
    CredentialFile damaged = new CredentialFile(Files.writeString(folder.resolve("own.json"), "{"));
    Router router = new Router();
    router.get("/me", Access.ANY_ROLE, _ -> Response.json(Map.of()));
    try (ApiServer server =
        serve(new Credentials.Either(damaged, new CredentialFile(other)), router)) {
      assertThat(status(server, "GET", "/me", secret)).isEqualTo(200);
      assertThat(status(server, "GET", "/me", "perhaps the file's")).isEqualTo(503);
    }
  }

  private static ApiServer serve(Credentials credentials, Router router) throws IOException {
    return new ApiServer(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, credentials, router);
  }

  private int status(ApiServer server, String method, String path, String secret) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(uri(server.port(), path))
            .header("Authorization", "Bearer " + secret)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private static URI uri(int port, String path) {
    return URI.create("http://127.0.0.1:" + port + path);
  }
}
