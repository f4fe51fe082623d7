package nearjoin.cli.admin;

import static nearjoin.cli.InProcessCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.config.ClusterAccess;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that make a secret, through a proxy that loses answers or lets another go first. */
class UnansweredSecretsTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static InProcessCluster cluster;
  private static Path folder;
  private static String admin;

  private HttpServer proxy;
  private String url;
  private volatile boolean answersChanges;
  private volatile Consumer<String> beforeCall = _ -> {};

  @BeforeAll
  static void start(@TempDir Path temporary) throws Exception {
    folder = temporary;
    cluster = new InProcessCluster(folder);
    TestCluster.await(
        "the cluster version has risen",
        () -> cluster.run("status", "--json").json().path("cluster_version").asInt() >= 4);
    admin = cluster.credential("ops", "--role=admin");
  }

  @AfterAll
  static void stop() {
    HTTP.close();
    cluster.close();
  }

  @BeforeEach
  void startProxy() throws IOException {
    proxy =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::relay);
    proxy.start();
    url = "--url=http://127.0.0.1:" + proxy.getAddress().getPort();
  }

  @AfterEach
  void stopProxy() {
    proxy.stop(0);
  }

  @Test
  void aCredentialThatMayHaveBeenAddedHasItsSecretPrinted() {
    Cli.Outcome added =
        Cli.run("credential", "add", "ada", "--role=monitor", "--patience=1s", url, admin);

    assertThat(added.exitCode()).isNotZero();
    assertThat(added.err()).contains("may have taken effect");
    Path file = folder.resolve("printed");
    PrivateFiles.write(file, added.out());
    Cli.run("settings", url, "--credential-file=" + file).succeeded();
  }

  @Test
  void soHasAWebhook() {
    Cli.Outcome set =
        Cli.run("webhook", "set", url.replace("--url=", ""), "--patience=1s", url, admin);

    assertThat(set.exitCode()).isNotZero();
    assertThat(set.out()).startsWith("whsec_");
    assertThat(cluster.run("webhook").succeeded().out()).contains("127.0.0.1");
  }

  @Test
  void aRefusalPrintsNone() {
    assertThat(cluster.run("credential", "add", "ops", "--role=admin").out()).isEmpty();
    assertThat(cluster.run("webhook", "set", "nowhere").out()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "POST"})
  void aRenewalThatAnotherOvertakesGoesOnWithItsSecret(String method) throws Exception {
    String name = "feed" + method.length();
    String file = cluster.credential(name, "--role=writer", "--office=" + NORTH);
    String before = Files.readString(folder.resolve(name + ".secret"));
    String north = "--url=" + ClusterAccess.read(folder).offices().get(NORTH);
    AtomicBoolean overtaken = new AtomicBoolean();
    answersChanges = true;
    beforeCall =
        call -> {
          if (call.startsWith(method + " /v1/me")
              && !call.contains("members")
              && !overtaken.getAndSet(true)) {
            Cli.run("credential", "renew-own", "--now", north, file).succeeded();
          }
        };

    Cli.run("credential", "renew-own", "--now", url, file).succeeded();

    assertThat(overtaken).isTrue();
    assertThat(Files.readString(folder.resolve(name + ".secret"))).isNotEqualTo(before);
    assertThat(folder).isDirectoryNotContaining("glob:**.next-*");
    Cli.run("credential", "renew-own", "--now", north, file).succeeded();
  }

  private void relay(HttpExchange exchange) throws IOException {
    try (exchange) {
      String method = exchange.getRequestMethod();
      beforeCall.accept(method + " " + exchange.getRequestURI());
      HttpResponse<byte[]> answer =
          HTTP.send(
              HttpRequest.newBuilder(
                      ClusterAccess.read(folder)
                          .offices()
                          .get(NORTH)
                          .resolve(exchange.getRequestURI()))
                  .header("Authorization", exchange.getRequestHeaders().getFirst("Authorization"))
                  .method(
                      method,
                      HttpRequest.BodyPublishers.ofByteArray(
                          exchange.getRequestBody().readAllBytes()))
                  .build(),
              HttpResponse.BodyHandlers.ofByteArray());
      if (answersChanges || method.equals("GET")) {
        exchange.getResponseHeaders().add("Content-Type", "application/json");
        exchange.sendResponseHeaders(answer.statusCode(), 0);
        exchange.getResponseBody().write(answer.body());
      }
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }
}
