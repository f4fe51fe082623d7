package nearjoin.cluster.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import nearjoin.cli.Cli;
import nearjoin.cluster.backup.BackupArchive;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.TlsContexts;
import nearjoin.server.api.admin.StatusEndpoint;
import nearjoin.server.api.admin.VoterBackupEndpoints;
import nearjoin.server.api.admin.WebhookEndpoints;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.TestCluster;
import nearjoin.server.trail.TrailEntry;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookTest {
  private final List<TrailEntry> trail = new CopyOnWriteArrayList<>();
  @TempDir Path folder;
  private TestCluster cluster;
  private Receiver receiver;

  private void start(int offices, int voters) throws Exception {
    receiver = new Receiver();
    cluster = new TestCluster(folder, offices, voters).up();
    cluster.write("b", "1", 1);
    cluster.write("c", "1", 1);
  }

  @AfterEach
  void stop() {
    cluster.close();
    receiver.close();
  }

  @Test
  void completeInterimAndFailedRunsAreToldAndSigned() throws Exception {
    start(4, 1);
    cluster.completeRun("a");
    String secret = set(receiver.url());
    cluster.completeRun("a");
    cluster.stop("d");
    long waiting = cluster.startRun("a", Duration.ofMinutes(5));
    arrival("run.interim 3");
    cluster.control("a").cancelRun(waiting);

    assertThat(arrival("run.failed 3").body()).endsWith("\"data\":{\"run\":3}}");
    assertThat(arrival("run.complete 2").body()).contains("\"pairs\":1");
    assertThat(receiver.of("run.complete 1")).isEmpty();
    assertThat(receiver.messages).allMatch(message -> message.isSignedBy(secret));
    assertThat(Instant.ofEpochSecond(Long.parseLong(arrival("run.failed 3").timestamp())))
        .isBetween(Instant.now().minusSeconds(300), Instant.now());
    awaitNoneWaiting("a");
  }

  @Test
  void aMessageOutlivesTheLeaderThatWasSendingIt_andHoldsUpNoRun() throws Exception {
    start(3, 3);
    CountDownLatch never = new CountDownLatch(1);
    receiver.answer(
        (_, _) -> {
          never.await();
          return 200;
        });
    String secret = set(receiver.url());
    cluster.completeRun("a");
    Receiver.Message first = arrival("run.complete 1");
    cluster.completeRun("a");
    String leader = cluster.leader();
    receiver.answer((_, _) -> 200);
    cluster.stop(leader);

    await(
        "the next leader posts, though no client calls",
        () -> receiver.of("run.complete 1").size() > 1);
    assertThat(receiver.of("run.complete 1"))
        .allMatch(
            it ->
                it.id().equals(first.id())
                    && it.body().equals(first.body())
                    && it.isSignedBy(secret));
    assertThat(arrival("run.complete 2").id()).isNotEqualTo(first.id());
    awaitNoneWaiting(leader.equals("a") ? "b" : "a");
  }

  @Test
  void aRedirectIsAFailure_whichBlocksNoOtherMessage() throws Exception {
    start(3, 1);
    receiver.answer(
        (message, answer) -> {
          answer.set("Location", "/elsewhere");
          return message.event().equals("run.complete 1") ? 307 : 200;
        });
    set(receiver.url());
    cluster.completeRun("a");
    cluster.completeRun("a");

    await("a retry", () -> receiver.of("run.complete 1").size() > 1);
    await(
        "the other is accepted",
        () -> cluster.control("a").webhook().status().waiting().size() == 1);
    assertThat(receiver.messages).extracting(Receiver.Message::path).containsOnly("/hook");
    assertThat(as(Role.ADMIN, "webhook").out()).contains("1 message waiting", "run 1 (HTTP 307)");
    assertThat(as(Role.MONITOR, "status").out()).contains("HTTP 307").doesNotContain("/hook");

    as(Role.ADMIN, "webhook", "remove").succeeded();
    assertThat(as(Role.ADMIN, "webhook").out()).contains("No webhook");
    assertThat(as(Role.MONITOR, "status").out()).doesNotContain("webhook");
  }

  @Test
  void aMalformedAnswerIsAFailureLikeAnyOther() throws Exception {
    start(3, 1);
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      set("http://127.0.0.1:" + server.getLocalPort());
      cluster.completeRun("a");
      try (Socket call = server.accept()) {
        assertThat(call.getInputStream().read()).isEqualTo('P');
        call.getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: x\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        await("it is reported", () -> cluster.control("a").webhook().status().problem() != null);
        assertThat(as(Role.ADMIN, "webhook").out()).contains("run 1 (a malformed answer)");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-Length: 5", "Transfer-Encoding: chunked"})
  void anAnswerWithoutContentIsTakenWhateverItSaysOfItsLength(String header) throws Exception {
    start(3, 1);
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      set("http://127.0.0.1:" + server.getLocalPort());
      cluster.completeRun("a");
      try (Socket call = server.accept()) {
        assertThat(call.getInputStream().read()).isEqualTo('P');
        call.getOutputStream()
            .write(
                ("HTTP/1.1 204 No Content\r\n" + header + "\r\n\r\n")
                    .getBytes(StandardCharsets.UTF_8));
        await("it is taken", () -> cluster.control("a").webhook().status().waiting().isEmpty());
      }
    }
  }

  @Test
  void aReceiverThatIsGoneGetsNoMore_andTheNextGetsAll() throws Exception {
    start(3, 1);
    receiver.answer((message, _) -> message.path().equals("/hook") ? 410 : 200);
    String former = set(receiver.url());
    cluster.completeRun("a");
    await("it is suspended", () -> as(Role.ADMIN, "webhook").out().contains("HTTP 410"));
    cluster.completeRun("a");
    set(receiver.url() + "2");

    awaitNoneWaiting("a");
    assertThat(receiver.messages)
        .extracting(it -> it.path() + " " + it.event())
        .containsExactly("/hook run.complete 1", "/hook2 run.complete 1", "/hook2 run.complete 2");
    assertThat(receiver.messages.getLast().isSignedBy(former)).isFalse();
  }

  @Test
  void aReceiversCertificateMustBeTrusted() throws Exception {
    start(3, 1);
    Authority authority = Authority.create(folder.resolve("authority"));
    authority.issue("crm", List.of("127.0.0.1"), Duration.ofDays(1), folder.resolve("crm"));
    receiver.close();
    receiver =
        Receiver.over(TlsContexts.server(KeyFiles.in(folder.resolve("crm"), KeyFiles.HTTPS)));
    set(receiver.url());
    cluster.completeRun("a");
    await("it is refused", () -> as(Role.ADMIN, "webhook").out().contains("SSLHandshake"));
    assertThat(receiver.messages).isEmpty();

    as(Role.ADMIN, "webhook", "set", receiver.url(), "--receiver-ca", authority.httpsRoot())
        .succeeded();
    arrival("run.complete 1");
  }

  @Test
  void aFormerSecretSignsForADay() throws Exception {
    start(3, 1);
    List<String> secrets = List.of(set(receiver.url()), set(receiver.url()));
    cluster.completeRun("a");
    assertThat(secrets).allMatch(arrival("run.complete 1")::isSignedBy);

    cluster.shiftClock(Duration.ofHours(25));
    cluster.completeRun("a");
    assertThat(secrets)
        .filteredOn(arrival("run.complete 2")::isSignedBy)
        .containsExactly(secrets.getLast());
  }

  @Test
  void theSecretIsInNoAnswerTrailOrBackup_andARestoreKeepsTheMessages() throws Exception {
    start(3, 1);
    receiver.answer((_, _) -> 500);
    String secret = set(receiver.url());
    cluster.completeRun("a");
    String id = arrival("run.complete 1").id();
    Path backup = folder.resolve("voters.zip");
    as(Role.ADMIN, "voter", "backup", backup).succeeded();

    byte[] snapshot = new BackupArchive(backup).state().snapshot();
    try (InputStream json =
        new InflaterInputStream(new ByteArrayInputStream(snapshot, 1, snapshot.length))) {
      assertThat(
              List.of(
                  new String(json.readAllBytes(), UTF_8),
                  as(Role.ADMIN, "webhook", "--json").out()))
          .allMatch(text -> text.contains(receiver.url()) && !text.contains(secret.substring(6)));
    }
    // A path may hold a token, so the trail has only the host.
    assertThat(trail.toString())
        .contains(receiver.url().replace("/hook", ""))
        .doesNotContain(receiver.url(), secret.substring(6));

    cluster.stop("a");
    cluster.wipe("a");
    cluster.start("a");
    assertThat(as(Role.ADMIN, "voter", "restore", backup).succeeded().err())
        .contains("webhook set");
    receiver.answer((_, _) -> 200);
    assertThat(as(Role.MONITOR, "status").out()).contains("backups lack its secret");
    receiver.messages.clear();
    Path file = Files.writeString(folder.resolve("secret"), secret + "\n");
    assertThat(
            as(Role.ADMIN, "webhook", "set", receiver.url(), "--secret-file", file)
                .succeeded()
                .out())
        .doesNotContain(secret);
    assertThat(arrival("run.complete 1"))
        .matches(it -> it.id().equals(id) && it.isSignedBy(secret));
  }

  @Test
  void onlyAnAdminSetsIt_andOnlyToAUsableAddress() throws Exception {
    start(3, 1);
    assertThat(as(Role.AUDITOR, "webhook", "set", receiver.url()).exitCode()).isEqualTo(4);
    assertThat(as(Role.AUDITOR, "webhook").exitCode()).isEqualTo(4);
    String url = receiver.url();
    for (String bad :
        List.of(
            "/hook",
            url.replace("http", "ftp"),
            url.replace("//", "//ada:pw@"),
            url + " x",
            url + "x".repeat(2000))) {
      assertThat(as(Role.ADMIN, "webhook", "set", bad).err()).contains("A webhook's address is");
    }
    assertThat(as(Role.ADMIN, "webhook").out()).contains("No webhook");
  }

  private String set(String url) throws IOException {
    return as(Role.ADMIN, "webhook", "set", url).succeeded().out().strip();
  }

  private Receiver.Message arrival(String event) throws Exception {
    await(event, () -> !receiver.of(event).isEmpty());
    return receiver.of(event).getFirst();
  }

  private void awaitNoneWaiting(String voter) throws Exception {
    await(
        "all is delivered",
        () -> persistently(() -> cluster.control(voter).webhook().status()).waiting().isEmpty());
  }

  private Cli.Outcome as(Role role, Object... command) throws IOException {
    Path own = Files.createTempDirectory(folder, "call");
    Path credentials = own.resolve("credentials.json");
    Path secret =
        Files.writeString(
            own.resolve("secret"),
            CredentialFile.add(credentials, new Credential("ada", role, null)));
    Router router = new Router(trail::add);
    new WebhookEndpoints(cluster.control("a")).addTo(router);
    new VoterBackupEndpoints(cluster.control("a")).addTo(router);
    new StatusEndpoint(cluster.control("a")).addTo(router);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (ApiServer server = new ApiServer(anyPort, null, new CredentialFile(credentials), router)) {
      return Cli.run(
          Stream.concat(
                  Stream.of(command),
                  Stream.of(
                      "--url", "http://127.0.0.1:" + server.port(), "--credential-file", secret))
              .toArray());
    }
  }
}
