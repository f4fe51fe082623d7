package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import nearjoin.lab.local.Ports;
import nearjoin.server.node.TestCluster;

/** A real MariaDB or MySQL on a free loopback port, with its own driver and the schema registry. */
final class BinlogServer {
  static final String USER = "clerk";
  static final String PASSWORD = "correct horse";

  private static final Path MARIADB = Path.of("/usr/sbin/mariadbd");
  private static final Path MARIADB_JAR = Path.of("/usr/share/java/mariadb-java-client.jar");

  /** Debian has no MySQL, so CI puts it and its driver here. */
  private static final Path MYSQL = Path.of(".mysql").toAbsolutePath();

  final Path jar;
  final Path folder;
  private final int port = Ports.findFree(1).base();
  private final Driver driver;
  private final ProcessBuilder command;
  private Process process;

  private BinlogServer(Path folder, Path program, Path jar, String... options) throws Exception {
    this.folder = folder;
    this.jar = jar;
    var loader =
        new URLClassLoader(new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
    driver = ServiceLoader.load(Driver.class, loader).findFirst().orElseThrow();
    Path setUp =
        Files.writeString(
            folder.resolve("init.sql"),
            """
        CREATE DATABASE IF NOT EXISTS registry;
        CREATE USER IF NOT EXISTS %s IDENTIFIED BY '%s';
        GRANT ALL ON *.* TO %1$s WITH GRANT OPTION;
        """
                .formatted(USER, PASSWORD));
    command =
        command(
            folder,
            program.toString(),
            "--character-set-server=utf8mb4",
            "--bind-address=127.0.0.1",
            "--skip-name-resolve",
            "--socket=socket",
            "--port=" + port,
            "--init-file=" + setUp,
            "--server-id=7",
            "--log-bin=log");
    command.command().addAll(List.of(options));
    start();
  }

  static BinlogServer mariaDbOrSkip(Path folder, String... options) throws Exception {
    assumeTrue(Files.exists(MARIADB) && Files.exists(MARIADB_JAR), "MariaDB is not installed");
    String small = "--innodb-log-file-size=8M";
    assertThat(command(folder, "mariadb-install-db", small).start().waitFor()).isZero();
    return new BinlogServer(
        folder,
        MARIADB,
        MARIADB_JAR,
        Stream.concat(Stream.of(small, "--binlog-format=ROW"), Stream.of(options))
            .toArray(String[]::new));
  }

  static BinlogServer mySqlOrSkip(Path folder) throws Exception {
    Path program = MYSQL.resolve("bin/mysqld");
    Path jar = MYSQL.resolve("mysql-connector-j.jar");
    assumeTrue(Files.exists(program) && Files.exists(jar), "MySQL is not installed");
    String small = "--innodb-redo-log-capacity=16M";
    assertThat(
            command(folder, program.toString(), "--initialize-insecure", small).start().waitFor())
        .isZero();
    return new BinlogServer(
        folder,
        program,
        jar,
        small,
        "--mysqlx=OFF",
        "--gtid-mode=ON",
        "--enforce-gtid-consistency");
  }

  String url() {
    return "jdbc:%s://127.0.0.1:%d/registry"
        .formatted(jar.equals(MARIADB_JAR) ? "mariadb" : "mysql", port);
  }

  Connection connect() throws SQLException {
    Properties login = new Properties();
    login.setProperty("user", USER);
    login.setProperty("password", PASSWORD);
    return driver.connect(url(), login);
  }

  void start() throws Exception {
    process = command.start();
    TestCluster.await(
        "the server starts",
        () -> Files.readString(folder.resolve("messages")).contains("ready for connections"));
  }

  void kill() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  private static ProcessBuilder command(Path folder, String program, String... options) {
    List<String> words =
        new ArrayList<>(
            List.of(
                program,
                "--no-defaults",
                "--datadir=" + folder.resolve("data"),
                "--tmpdir=" + folder,
                "--user=" + System.getProperty("user.name")));
    words.addAll(List.of(options));
    return new ProcessBuilder(words)
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("messages").toFile());
  }
}
