package nearjoin.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.DriverManager;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.command.ExitCode;
import nearjoin.config.ClusterAccess;
import nearjoin.config.NodeConfig;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Renewal;
import nearjoin.config.access.Role;
import nearjoin.config.access.Terms;
import nearjoin.lab.local.LocalCluster;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** North is the one voter, so south goes by its copy of the credentials. */
class CredentialTermsTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static InProcessCluster cluster;
  private static Path folder;

  @BeforeAll
  static void start(@TempDir Path temporary) throws Exception {
    folder = temporary;
    cluster = new InProcessCluster(folder);
    TestCluster.await(
        "the cluster version has risen",
        () -> cluster.run("status", "--json").json().path("cluster_version").asInt() >= 4);
  }

  @AfterAll
  static void stop() {
    HTTP.close();
    cluster.close();
  }

  @Test
  void anAdminWhoEndsTheirOwnSecretGetsTheNewOneAlthoughAnAnswerIsLost() throws Exception {
    String ops = cluster.credential("ops", "--role=admin");
    AtomicBoolean lost = new AtomicBoolean();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            HttpResponse<String> answer =
                call(
                    NORTH,
                    exchange.getRequestHeaders().getFirst("Authorization").replace("Bearer ", ""),
                    exchange.getRequestMethod() + " " + exchange.getRequestURI(),
                    new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            if (exchange.getRequestMethod().equals("GET") || lost.getAndSet(true)) {
              exchange.getResponseHeaders().add("Content-Type", "application/json");
              exchange.sendResponseHeaders(answer.statusCode(), 0);
              exchange.getResponseBody().write(answer.body().getBytes(UTF_8));
            }
          } catch (Exception e) {
            throw new IOException(e);
          }
        });
    proxy.start();
    try {
      String url = "--url=http://127.0.0.1:" + proxy.getAddress().getPort();
      String next =
          Cli.run("credential", "renew", "ops", "--overlap=0s", url, ops).succeeded().out().strip();

      assertThat(lost).isTrue();
      assertThat(List.of(me(secret("ops")), me(next))).containsExactly(401, 200);
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void plainWritesAreNamedUntilTheyAreLifted() throws Exception {
    writer("new");
    writer("old", "--plain-writes");
    assertThat(overwrite(secret("new"))).isEqualTo(428);
    assertThat(overwrite(ClusterAccess.read(folder).readToken())).isEqualTo(428);
    assertThat(overwrite(secret("old"))).isEqualTo(200);
    assertThat(cluster.run("status", "--check").succeeded().out()).contains("plain writes: old.");

    cluster.run("credential", "change", "old", "--no-plain-writes").succeeded();
    assertThat(overwrite(secret("old"))).isEqualTo(428);
    assertThat(cluster.run("status").out()).doesNotContain("plain writes");
    assertThat(cluster.run("credential", "add", "ada", "--role=auditor", "--plain-writes").err())
        .contains("Only a writer or an admin");
  }

  @Test
  void aCredentialOfAnEarlierReleaseTakesTokensUntilAnAdminSaysOtherwise() throws Exception {
    Path file = NodeConfig.read(LocalCluster.open(folder).configFile(SOUTH)).credentials();
    String secret = CredentialFile.add(file, new Credential("former", Role.WRITER, SOUTH));
    try {
      assertThat(overwrite(secret)).isEqualTo(428);
      Cli.run("credential", "change", file, "former", "--no-self-renewal").succeeded();
      assertThat(overwrite(secret)).isEqualTo(428);
      Cli.run("credential", "change", file, "former", "--plain-writes").succeeded();
      assertThat(overwrite(secret)).isEqualTo(200);
    } finally {
      CredentialFile.revoke(file, "former");
    }
  }

  @Test
  void anExpiryIsWarnedOfUntilARenewal() throws Exception {
    writer("soon", "--expires=29d");
    Cli.Outcome status = cluster.run("status", "--check");
    assertThat(status.exitCode()).isEqualTo(ExitCode.CHECK_FAILED);
    assertThat(status.out()).contains("Credentials expire: soon at 20");
    for (String office : List.of(NORTH, SOUTH)) {
      assertThat(call(office, ClusterAccess.read(folder).readToken(), "GET /metrics", "").body())
          .containsPattern("credential_expiry_timestamp_seconds\\{credential=\"soon\"} \\d{10}\n");
    }

    String next =
        cluster.run("credential", "renew", "soon", "--expires=31d").succeeded().out().strip();
    cluster.run("status", "--check").succeeded();
    assertThat(me(secret("soon"))).isEqualTo(200);
    assertThat(overwrite(next)).isEqualTo(428);

    String last =
        cluster.run("credential", "renew", "soon", "--overlap=0s").succeeded().out().strip();
    assertThat(List.of(me(secret("soon")), me(next), me(last))).containsExactly(401, 401, 200);
  }

  @Test
  void noEarlierSecretOutlastsTheExpiryThatAnAdminGives() {
    Instant now = Instant.now();
    HashedCredential renewed =
        new HashedCredential(new Credential("feed", Role.WRITER, SOUTH), "first")
            .renewed(Renewal.of("second", now, null, null))
            .renewed(Renewal.of("third", now, Duration.ofDays(7), null));

    assertThat(renewed.secrets())
        .extracting(it -> it.credential().expiresAtMillis())
        .hasSize(3)
        .containsOnly(now.plus(Duration.ofDays(7)).toEpochMilli());
  }

  @Test
  void theMetricsNameNoOtherCredentialToAChecker() throws Exception {
    writer("neighbour");
    String checker =
        cluster
            .run("credential", "add", "desk", "--role=checker", "--office=" + SOUTH)
            .succeeded()
            .out()
            .strip();

    assertThat(call(SOUTH, checker, "GET /metrics", "").body())
        .contains("credential=\"desk\"")
        .doesNotContain("neighbour");
  }

  @Test
  void aCredentialInAFileIsWarnedOfAndRenewedToo() throws Exception {
    Path file = NodeConfig.read(LocalCluster.open(folder).configFile(SOUTH)).credentials();
    String first =
        Cli.run("credential", "add", file, "root", "--role=admin", "--expires=1h").out().strip();
    assertThat(cluster.run("status", "--check").out()).contains("expire: root (in the file of");

    String next = Cli.run("credential", "renew", file, "root", "--expires=90d").out().strip();
    cluster.run("status", "--check").succeeded();
    assertThat(List.of(me(first), me(next))).containsExactly(200, 200);
  }

  @Test
  void aFileKeepsALifetimeOfExactlyAYear(@TempDir Path own) throws Exception {
    Path file = own.resolve("credentials.json");
    Cli.run("credential", "add", file, "made", "--role=monitor", "--expires=365d").succeeded();
    Cli.run("credential", "add", file, "endless", "--role=auditor").succeeded();
    Cli.run("credential", "renew", file, "endless", "--expires=365d").succeeded();
    for (String name : List.of("made", "endless", "made", "endless")) {
      Cli.run("credential", "renew", file, name).succeeded();
    }
    Instant now = Instant.now();
    assertThat(CredentialFile.list(file))
        .map(it -> it.expiry().orElseThrow())
        .allSatisfy(
            end ->
                assertThat(end)
                    .isBetween(now.plus(Duration.ofDays(364)), now.plus(Duration.ofDays(366))));
  }

  @Test
  void aWriterRenewsItselfAtItsOwnOfficeAndARevocationEndsBothSecrets() throws Exception {
    writer("feed");
    String first = secret("feed");
    Files.setPosixFilePermissions(file("feed"), PosixFilePermissions.fromString("rw-r-----"));
    renewOwn("feed").succeeded();
    assertThat(secret("feed")).isEqualTo(first);

    renewOwn("feed", "--now").succeeded();
    assertThat(List.of(me(first), me(secret("feed")))).containsExactly(200, 200);
    assertThat(secret("feed")).isNotEqualTo(first);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file("feed"))))
        .isEqualTo("rw-r-----");
    assertThat(renew(first)).isEqualTo(403);
    assertThat(cluster.run("trail", "--by=feed").out()).contains("POST /v1/me/renewal");

    cluster.run("credential", "revoke", "feed").succeeded();
    assertThat(List.of(me(first), renew(secret("feed")))).containsExactly(401, 401);
    assertThat(cluster.run("credential", "renew", "feed").exitCode()).isEqualTo(ExitCode.NOT_FOUND);
  }

  @Test
  void anExpiryThatAnAdminGaveIsFinalUnlessRenewalWasAllowedToo() throws Exception {
    writer("guest", "--expires=90d");
    writer("lasting", "--expires=90d", "--self-renewal");
    assertThat(List.of(renew(secret("guest")), renew(secret("lasting")))).containsExactly(403, 200);
    Cli.Outcome shortened =
        cluster.run("credential", "renew", "lasting", "--expires=60d").succeeded();
    assertThat(renew(shortened.out().strip())).isEqualTo(403);
  }

  @Test
  void nobodyElseRenewsItself() throws Exception {
    writer("fixed", "--no-self-renewal");
    cluster.credential("boss", "--role=admin");
    assertThat(List.of(renew(secret("fixed")), renew(secret("boss")))).containsExactly(403, 403);
    assertThat(renewOwn("fixed", "--now").err()).contains("credential renew fixed");
  }

  @Test
  void aRenewalWhoseAnswerWasLostIsTakenUp() throws Exception {
    writer("lost");
    String next = HashedCredential.newSecret();
    Path waiting =
        folder.resolve(
            "lost.secret.next-%.12s-%.12s"
                .formatted(HashedCredential.hash(secret("lost")), HashedCredential.hash(next)));
    Files.writeString(waiting, next);
    assertThat(List.of(renew(secret("lost"), next), renew(secret("lost"), next)))
        .containsExactly(200, 200);

    renewOwn("lost").succeeded();
    assertThat(secret("lost")).isEqualTo(next);
    assertThat(waiting).doesNotExist();
  }

  @Test
  void syncRenewsItsCredentialWhenItIsDue() throws Exception {
    ClusterAccess access = ClusterAccess.read(folder);
    String due = HashedCredential.newSecret();
    Credential yearOld =
        Credential.of(
            "due", Role.WRITER, List.of(SOUTH), Instant.now().plusSeconds(3600).toEpochMilli());
    cluster
        .node(NORTH)
        .credentials()
        .add(
            new HashedCredential(
                yearOld.with(
                    Terms.of(Role.WRITER, Terms.DEFAULT_LIFETIME, new Terms.Change(null, null))),
                HashedCredential.hash(due)));
    Files.writeString(file("due"), due);
    String database = "jdbc:sqlite:" + folder.resolve("registry.db");
    try (var connection = DriverManager.getConnection(database);
        var statement = connection.createStatement()) {
      statement.executeUpdate(
          "create table deeds (id primary key, owner); insert into deeds values (1, 'Ada')");
    }

    Cli.Outcome pass =
        Cli.run(
            "sync",
            "--office",
            SOUTH,
            "--database",
            database,
            "--table=deeds",
            "--id-prefix=deed/",
            "--url",
            access.offices().get(SOUTH),
            "--credential-file",
            file("due"));
    assertThat(pass.succeeded().err()).contains("Renewed the credential");
    assertThat(secret("due")).isNotEqualTo(due);
    assertThat(cluster.run("status").out()).doesNotContain("Credentials expire");
    cluster.run("credential", "revoke", "due").succeeded();
  }

  private static void writer(String name, String... options) throws IOException {
    cluster.credential(
        name,
        Stream.concat(Stream.of("--role=writer", "--office=" + SOUTH), Stream.of(options))
            .toArray(String[]::new));
  }

  private static Cli.Outcome renewOwn(String name, String... options) {
    URI south = ClusterAccess.read(folder).offices().get(SOUTH);
    return Cli.run(
        Stream.concat(
                Stream.of(
                    "credential", "renew-own", "--url=" + south, "--credential-file=" + file(name)),
                Stream.of(options))
            .toArray());
  }

  private static Path file(String name) {
    return folder.resolve(name + ".secret");
  }

  private static String secret(String name) throws IOException {
    return Files.readString(file(name)).strip();
  }

  private static int overwrite(String secret) throws Exception {
    String put = "PUT /v1/offices/%s/records/%s".formatted(SOUTH, UUID.randomUUID());
    assertThat(call(SOUTH, secret, put, "{}").statusCode()).isEqualTo(200);
    return call(SOUTH, secret, put, "{\"a\":1}").statusCode();
  }

  private static int me(String secret) throws Exception {
    return call(SOUTH, secret, "GET /v1/me", "").statusCode();
  }

  private static int renew(String secret) throws Exception {
    return renew(secret, HashedCredential.newSecret());
  }

  private static int renew(String secret, String next) throws Exception {
    String body = "{\"sha256\":\"%s\"}".formatted(HashedCredential.hash(next));
    return call(SOUTH, secret, "POST /v1/me/renewal", body).statusCode();
  }

  private static HttpResponse<String> call(String office, String secret, String call, String body)
      throws Exception {
    String[] words = call.split(" ", 2);
    return HTTP.send(
        HttpRequest.newBuilder(ClusterAccess.read(folder).offices().get(office).resolve(words[1]))
            .header("Authorization", "Bearer " + secret)
            .method(words[0], HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
