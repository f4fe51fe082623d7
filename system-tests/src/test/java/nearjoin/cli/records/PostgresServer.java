package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.lab.local.Ports;

/** A real PostgreSQL on a free loopback port, which asks for a password. */
public record PostgresServer(Path programs, Path folder, int port) {
  /** PostgreSQL refuses to run as root, so root runs it as the user that its package made. */
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  public static PostgresServer startOrSkip(Path folder, String user, String password)
      throws Exception {
    return startOrSkip(folder, user, password, freePort());
  }

  static PostgresServer startOrSkip(Path folder, String user, String password, int port)
      throws Exception {
    return startOrSkip(findPrograms(), folder, user, password, port);
  }

  /** From {@code POSTGRES18_HOME}, or else from where {@code .ci/run} installs it. */
  static PostgresServer startVersion18OrSkip(Path folder, String user, String password)
      throws Exception {
    Path programs =
        Path.of(System.getenv().getOrDefault("POSTGRES18_HOME", "/opt/postgresql-18"), "bin");
    return startOrSkip(
        Optional.of(programs).filter(Files::isDirectory), folder, user, password, freePort());
  }

  private static PostgresServer startOrSkip(
      Optional<Path> programs, Path folder, String user, String password, int port)
      throws Exception {
    assumeTrue(programs.isPresent(), "PostgreSQL is not installed");
    PostgresServer server = new PostgresServer(programs.get(), folder, port);
    Path passwordFile = Files.writeString(folder.resolve("password"), password);
    if (IS_ROOT) {
      var users = folder.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(folder, users.lookupPrincipalByName("postgres"));
      Files.setOwner(passwordFile, Files.getOwner(folder));
    }
    server.run(
        "initdb",
        "-N",
        "-E",
        "UTF8",
        "--no-locale",
        "-A",
        "scram-sha-256",
        "-U",
        user,
        "--pwfile=password");
    server.start();
    return server;
  }

  public void start() throws Exception {
    String options = "-h 127.0.0.1 -p " + port + " -k '' -F -c wal_level=logical";
    run("pg_ctl", "start", "-w", "-l", "log", "-o", options);
  }

  public String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
  }

  public void stop() throws Exception {
    run("pg_ctl", "stop", "-w", "-m", "immediate");
  }

  private void run(String program, String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups"));
    }
    command.addAll(List.of(programs.resolve(program).toString(), "-D", "data"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Debian keeps the server's programs off the PATH, in a folder for each version. */
  private static Optional<Path> findPrograms() throws IOException {
    Path debian = Path.of("/usr/lib/postgresql");
    try (Stream<Path> versions = Files.isDirectory(debian) ? Files.list(debian) : Stream.empty()) {
      return Stream.concat(
              versions.map(version -> version.resolve("bin")),
              Stream.of(System.getenv("PATH").split(":", -1)).map(Path::of))
          .filter(folder -> Files.isExecutable(folder.resolve("initdb")))
          .findFirst();
    }
  }

  /** A port that the system chose could go to an outgoing connection before the server binds it. */
  private static int freePort() {
    return Ports.findFree(1).base();
  }
}
