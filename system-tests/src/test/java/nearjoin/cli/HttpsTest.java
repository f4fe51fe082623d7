package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.cli.command.ExitCode;
import nearjoin.config.access.CredentialFile;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.TlsContexts;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The way to a real deployment: a URL, a credential file and an authority. */
class HttpsTest {
  @TempDir Path folder;

  @Test
  void onlyANodeThatTheAuthorityVouchesForIsShownTheSecret() throws IOException {
    Path keys = issue("ours");
    Path credentials = folder.resolve("credentials.json");
    Files.writeString(
        folder.resolve("secret"),
        Cli.run("credential", "add", credentials, "ann", "--role", "auditor").succeeded().out());
    Router router = new Router();
    router.get("/v1/runs", Access.READ_RESULTS, request -> Response.json(request.caller().name()));

    try (ApiServer server =
        new ApiServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            TlsContexts.server(KeyFiles.in(keys, "https")),
            new CredentialFile(credentials),
            router)) {
      assertThat(ask("localhost:" + server.port(), keys).succeeded().out()).contains("ann");
      for (Cli.Outcome refused :
          List.of(
              ask("localhost:" + server.port(), issue("theirs")),
              ask("127.0.0.1:" + server.port(), keys))) {
        assertThat(refused.exitCode()).as(refused.err()).isEqualTo(ExitCode.NOT_ALLOWED);
        assertThat(refused.err()).contains("No TLS connection");
      }
    }
  }

  private Path issue(String authority) {
    Path keys = folder.resolve(authority + "-north");
    Cli.run("authority", "init", folder.resolve(authority)).succeeded();
    Cli.run("authority", "issue", folder.resolve(authority), "north", keys, "--host", "localhost")
        .succeeded();
    return keys;
  }

  private Cli.Outcome ask(String address, Path keys) {
    return Cli.run(
        "runs",
        "--json",
        "--patience=0s",
        "--url=https://" + address,
        "--credential-file=" + folder.resolve("secret"),
        "--ca=" + keys.resolve("https-ca.pem"));
  }
}
