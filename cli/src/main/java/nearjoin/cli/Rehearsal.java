package nearjoin.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.cli.command.ExitCode;
import nearjoin.common.disk.Folders;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.config.ClusterAccess;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.TlsContexts;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;

/**
 * Runs the short commands once, over HTTPS, against a stand-in node that has nothing to tell. The
 * launcher has the JVM record this as a class cache, which spares later commands much of their
 * start-up.
 */
final class Rehearsal {
  private static final String OFFICE = "north";
  private static final String HOST = "127.0.0.1";

  /** Each command, and the path that it asks for. */
  private static final Map<String, String> COMMANDS =
      Map.of(
          "status", "/v1/status",
          "runs", "/v1/runs",
          "clusters", "/v1/clusters",
          "partners north deed", "/v1/partners",
          "record get north deed", "/v1/offices/north/records/deed");

  private Rehearsal() {}

  static void main() throws IOException {
    Path folder = Files.createTempDirectory("nearjoin-rehearsal-");
    try (ApiServer _ = standIn(folder)) {
      COMMANDS.keySet().forEach(command -> rehearse(command, folder));
    } finally {
      Folders.delete(folder);
    }
  }

  /** Makes the folder a cluster's, with this server as its one node. */
  private static ApiServer standIn(Path folder) throws IOException {
    Authority authority = Authority.create(folder);
    authority.issue(OFFICE, List.of(HOST), Duration.ofDays(1), folder);
    Path credentials = folder.resolve("credentials.json");
    Path secret = folder.resolve("secret");
    PrivateFiles.write(
        secret, CredentialFile.add(credentials, new Credential("actor", Role.ADMIN, null)));

    Router router = new Router();
    COMMANDS
        .values()
        .forEach(
            path ->
                router
                    .get(path, Access.ADMIN, _ -> Response.json(Map.of()))
                    .takes("office", "id", "limit"));
    ApiServer server =
        new ApiServer(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
            TlsContexts.server(KeyFiles.in(folder, KeyFiles.HTTPS)),
            new CredentialFile(credentials),
            router);
    URI api = URI.create("https://" + HOST + ":" + server.port());
    new ClusterAccess(
            new TreeMap<>(Map.of(OFFICE, api)),
            List.of(OFFICE),
            secret,
            authority.httpsRoot(),
            new TreeMap<>())
        .write(folder);
    return server;
  }

  private static void rehearse(String command, Path cluster) {
    String[] arguments =
        Stream.concat(Stream.of(command.split(" ")), Stream.of("--cluster=" + cluster))
            .toArray(String[]::new);
    OutputStream nowhere = OutputStream.nullOutputStream();
    int exitCode = Main.run(InputStream.nullInputStream(), nowhere, nowhere, arguments);
    if (exitCode != ExitCode.OK) {
      throw new IllegalStateException("The rehearsal of `" + command + "` exited " + exitCode);
    }
  }
}
