package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.lab.local.Ports;

/** A real PgBouncer in transaction mode, which gives each transaction the next of its sessions. */
record PgBouncer(Process process, int port) implements AutoCloseable {
  private static final Path PROGRAM = Path.of("/usr/sbin/pgbouncer");

  static PgBouncer startOrSkip(PostgresServer server, String user, String password)
      throws Exception {
    assumeTrue(Files.isExecutable(PROGRAM), "PgBouncer is not installed");
    int port = Ports.findFree(1).base();
    Path users =
        Files.writeString(
            server.folder().resolve("users"), "\"%s\" \"%s\"\n".formatted(user, password));
    String settings =
        """
        [databases]
        postgres = host=127.0.0.1 port=%d
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = scram-sha-256
        auth_file = %s
        pool_mode = transaction
        server_round_robin = 1
        ignore_startup_parameters = extra_float_digits
        %s
        """
            .formatted(
                server.port(),
                port,
                users,
                System.getProperty("user.name").equals("root") ? "user = postgres" : "");
    Path file = Files.writeString(server.folder().resolve("pgbouncer.ini"), settings);
    Path log = server.folder().resolve("pgbouncer.log");
    Process process =
        new ProcessBuilder(PROGRAM.toString(), file.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    while (!listens(port)) {
      assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
      Thread.sleep(10);
    }
    return new PgBouncer(process, port);
  }

  String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
  }

  @Override
  public void close() {
    var _ = process.destroyForcibly().onExit().join();
  }

  private static boolean listens(int port) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}
