package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.cli.Cli;
import nearjoin.client.ClusterClient;
import nearjoin.client.Patience;
import nearjoin.lab.local.Ports;
import nearjoin.server.api.LoneOffice;
import nearjoin.server.node.TestCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands through a real nginx. */
class BehindProxyTest {
  private static final Path NGINX = Path.of("/usr/sbin/nginx");
  private static final int ROWS = 6_000;
  private static final String WORDING = " of land".repeat(70);

  @TempDir Path folder;
  private LoneOffice north;
  private @Nullable Process nginx;
  private int port;

  @BeforeEach
  void start() throws IOException {
    assumeTrue(Files.isExecutable(NGINX), "nginx is not installed");
    north = new LoneOffice(folder, "north");
  }

  @AfterEach
  void stop() throws InterruptedException {
    if (nginx != null) {
      nginx.destroy();
      nginx.waitFor();
      north.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "client_max_body_size 12k;",
        "client_max_body_size 100k; lingering_close off;",
        "limit_req zone=few; limit_req_status 429;"
      })
  void aLoadAndItsDeletionsGetThrough(String settings) throws Exception {
    serve(settings);
    run("load", deeds(WORDING)).succeeded();
    assertThat(north.records()).hasSize(ROWS);

    Path gone = folder.resolve("north.deletes");
    Files.write(gone, IntStream.range(0, ROWS / 3).mapToObj("deed-%06d"::formatted).toList());
    run("load", gone).succeeded();
    assertThat(north.records()).hasSize(ROWS - ROWS / 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"client_max_body_size 100k;", "limit_req zone=few; limit_req_status 429;"})
  void aSyncGetsThrough(String settings) throws Exception {
    serve(settings);
    String database = "jdbc:sqlite:" + folder.resolve("registry.db");
    try (var connection = DriverManager.getConnection(database);
        var statement = connection.createStatement()) {
      statement.executeUpdate(
          "create table deeds as with recursive n(id) as (select 1 union all select id + 1 from n limit %d) select id, '%s' as wording from n"
              .formatted(ROWS, WORDING));
    }
    run("sync", "--database", database, "--table=deeds", "--id-column=id").succeeded();
    assertThat(north.records()).hasSize(ROWS);
  }

  @Test
  void aListOfManyIdsGetsThrough() throws Exception {
    serve("client_max_body_size 2k;");
    List<String> ids = IntStream.range(0, 250).mapToObj("deed-%06d"::formatted).toList();
    URI proxy = URI.create("http://127.0.0.1:" + port);
    try (var client =
        new ClusterClient(Map.of(), List.of(proxy), north.secret(), null, Patience.DEFAULT)) {
      client.office("north").put(ids.getLast(), new byte[] {'{', '}'});
      List<String> found = new ArrayList<>();
      client.office("north").list(ids, record -> found.add(record.id()));
      assertThat(found).containsExactly(ids.getLast());
    }
  }

  @Test
  void aRecordThatIsTooLargeAloneNamesTheSetting() throws Exception {
    serve("client_max_body_size 500;");
    Cli.Outcome load =
        run("load", Files.writeString(folder.resolve("one.csv"), "id,text\n1,a" + WORDING));
    assertThat(load.exitCode()).isNotZero();
    assertThat(load.err()).contains("client_max_body_size");
  }

  @Test
  void aWaitThatIsAskedForIsKept() throws Exception {
    serve("add_header Retry-After 2 always; return 429;");
    Cli.Outcome load = run("load", deeds(""), "--patience=1s");
    assertThat(load.err()).contains("asks for fewer requests");
    // Without the wait, the pauses between tries would fit five into that second.
    assertThat(Files.readAllLines(folder.resolve("access"))).hasSizeBetween(1, 2);
  }

  private Path deeds(String wording) throws IOException {
    return Files.writeString(
        folder.resolve("north.csv"),
        IntStream.range(0, ROWS)
            .mapToObj(id -> "deed-%06d,Deed %d%s\n".formatted(id, id, wording))
            .collect(Collectors.joining("", "id,wording\n", "")));
  }

  private Cli.Outcome run(Object... command) {
    List<Object> words = new ArrayList<>(List.of(command));
    words.addAll(List.of("--office=north", "--url=http://127.0.0.1:" + port));
    words.addAll(List.of("--credential-file", north.options().getLast()));
    return Cli.run(words.toArray());
  }

  private void serve(String settings) throws Exception {
    port = Ports.findFree(1).base();
    Files.writeString(
        folder.resolve("conf"),
        """
        daemon off; master_process off; pid pid; events {}
        http {
          access_log access; client_body_temp_path t1; proxy_temp_path t2;
          fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;
          limit_req_zone $server_port zone=few:1m rate=20r/s;
          server {
            listen 127.0.0.1:%d;
            location / { proxy_http_version 1.1; proxy_pass http://127.0.0.1:%d; %s }
          }
        }
        """
            .formatted(port, north.port(), settings));
    nginx =
        new ProcessBuilder(NGINX.toString(), "-p", folder.toString(), "-e", "errors", "-c", "conf")
            .start();
    TestCluster.await("nginx listens", () -> Files.exists(folder.resolve("pid")));
  }
}
