package nearjoin.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import nearjoin.cli.Cli;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands that are pointed at something other than a node. */
class ForeignAnswersTest {
  @TempDir Path folder;
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private volatile String type = "text/html";
  private HttpServer server;
  private String url;

  @BeforeEach
  void serveAPageForSigningIn() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            asked.add(exchange.getRequestURI().getPath());
            exchange.getResponseHeaders().set("Content-Type", type);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("Please sign in".getBytes(UTF_8));
          }
        });
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "status,text/html,2",
    "status,text/plain,2",
    "status,application/json,5",
    "pairs --run=1,text/html; charset=utf-8,2",
    "export pairs --run=1,text/plain,2"
  })
  void itsPageIsNeitherAResultNorLostData(String command, String given, int exit) throws Exception {
    type = given;

    Cli.Outcome outcome = run(command, url);

    assertThat(outcome.err()).contains("not as nearjoin does");
    assertThat(outcome.exitCode()).isEqualTo(exit);
    assertThat(outcome.out()).isEmpty();
  }

  @Test
  void noSecretGoesToAnotherPathThanTheOneGiven() throws Exception {
    assertThat(run("status", url + "/registry").err()).contains("has no path");
    assertThat(asked).isEmpty();
    assertThat(run("status", url + "/").err()).contains("not as nearjoin does");
  }

  @Test
  void anUnderscoreIsNamedAsTheCause() throws Exception {
    assertThat(run("status", "https://north_node.invalid:7443").err()).contains("underscore");
  }

  private Cli.Outcome run(String command, String at) throws IOException {
    Path secret = Files.writeString(folder.resolve("secret"), "none");
    String line = command + " --patience=1s --url=" + at + " --credential-file=" + secret;
    return Cli.run((Object[]) line.split(" "));
  }
}
