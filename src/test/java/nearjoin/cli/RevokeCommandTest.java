package nearjoin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import nearjoin.cli.command.ExitCode;
import nearjoin.net.pki.Authority;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An office is revoked during the upgrade. Each voter is a fake that has only this route. */
class RevokeCommandTest {
  private static final String REVOKED = "{\"generation\":1,\"not_told\":[]}";
  private static final String REFUSED =
      "{\"error\":{\"code\":\"BAD_INPUT\",\"message\":\"The body needs the field 'serial'.\"}}";

  @TempDir Path folder;
  private final List<HttpServer> voters = new ArrayList<>();
  private Authority authority;

  @BeforeEach
  void issue() {
    authority = Authority.create(folder.resolve("authority"));
    authority.issue("east", List.of(), Duration.ofDays(1), folder.resolve("east"));
  }

  @AfterEach
  void stop() {
    voters.forEach(voter -> voter.stop(0));
  }

  @Test
  void whatAVoterOfTheLastReleaseRefusesGoesToAnUpgradedOne() throws IOException {
    revokeAt(voter(false), voter(false), voter(true)).succeeded();

    assertThat(authority.generation("east")).isOne();
  }

  @Test
  void withoutAnUpgradedVoterItSaysWhatIsDoneAndWhatIsLeft() throws IOException {
    Cli.Outcome outcome = revokeAt(voter(false), voter(false));

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(outcome.err()).contains("are revoked", "Repeat");
    assertThat(authority.generation("east")).isZero();
  }

  private Cli.Outcome revokeAt(String... urls) throws IOException {
    return Cli.run(
        "authority",
        "revoke",
        authority.folder(),
        "east",
        "--url=" + String.join(",", urls),
        "--credential-file=" + Files.writeString(folder.resolve("secret"), "nj_secret"));
  }

  private String voter(boolean upgraded) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/revocations",
        exchange -> {
          try (exchange) {
            String asked = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            boolean taken = upgraded || asked.contains("serial");
            exchange.sendResponseHeaders(taken ? 200 : 400, 0);
            exchange.getResponseBody().write((taken ? REVOKED : REFUSED).getBytes(UTF_8));
          }
        });
    server.start();
    voters.add(server);
    return "http://localhost:" + server.getAddress().getPort();
  }
}
