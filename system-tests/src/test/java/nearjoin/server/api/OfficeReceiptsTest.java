package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.client.Patience;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.RunReport;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.api.http.ReceiptIssuer;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Operator;
import nearjoin.server.node.TestCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The office b and its only witness go back together, so only a client knows of the last write. */
class OfficeReceiptsTest {
  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;
  private ApiServer server;
  private int port;
  private Path secretFile;
  private Path oldWitness;
  private Path oldOffice;

  private interface Command {
    void runAt(OfficeClient office) throws Exception;
  }

  @BeforeEach
  void writeAfterTheSnapshots() throws Exception {
    cluster = new TestCluster(folder.resolve("nodes"), 3, 1).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    secretFile = Files.writeString(folder.resolve("secret"), add("feed", Role.WRITER, "b"));
    operator.save("b", 1);
    oldWitness = operator.snapshot("a");
    oldOffice = operator.snapshot("b");
    serve();
    run(office -> office.put("late", "{\"text\":\"deed\"}".getBytes(UTF_8)));
  }

  @AfterEach
  void stop() {
    server.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aLossShowsAlthoughTheOnlyWitnessWentBackToo(int writesSince) throws Exception {
    goBack();
    for (int write = 0; write < writesSince; write++) {
      operator.save("b", 10 + write);
    }
    cluster.completeRun("a");

    assertThatThrownBy(() -> run(office -> office.get("late")))
        .hasMessageContainingAll("write 2", "accept the loss");
    RunReport run = cluster.awaitEnd("a", cluster.startRun("a", Duration.ofSeconds(2)));
    assertThat(run.state()).isEqualTo(RunReport.State.FAILED);

    AcceptedLoss loss = persistently(() -> cluster.control("a").acceptLoss("b", "Snapshots"));
    assertThat(loss.survivingSequence()).isLessThan(2);
    operator.awaitReady(List.of("b"));
    run(office -> assertThat(office.get("late")).isEmpty());
    cluster.completeRun("a");
  }

  @Test
  void aRestartOrACompactionIsNoLoss() throws Exception {
    operator.save("b", 2);
    cluster.write("b", "late", 3);
    assertThat(cluster.node("b").store().retainFrom(cluster.node("b").position())).isTrue();
    server.close();
    var _ = operator.snapshot("b");
    serve();

    run(office -> assertThat(office.get("late")).isPresent());
  }

  @Test
  void neitherAGarbledReceiptNorThatOfAReaderStopsTheOffice() throws Exception {
    String writer = Files.readString(secretFile);
    String receipt = position(writer, "").headers().firstValue(ReceiptIssuer.HEADER).orElseThrow();
    goBack();

    assertThat(position(writer, receipt.replace("=0000", "=0001")).statusCode()).isEqualTo(400);
    assertThat(position(writer, "other=1.2, nonsense").statusCode()).isEqualTo(200);
    HttpResponse<String> read = position(add("ada", Role.AUDITOR, null), receipt);
    assertThat(read.statusCode()).isEqualTo(200);
    assertThat(read.headers().firstValue(ReceiptIssuer.HEADER)).isEmpty();

    assertThat(position(writer, receipt).body()).contains("RECORDS_LOST");
  }

  private void goBack() throws Exception {
    server.close();
    List.of("a", "b").forEach(cluster::stop);
    // The rest of the witness's disks stays, since its run log would show that it went back.
    Path register = cluster.parts("a").witnessFile();
    Files.copy(
        oldWitness.resolve(cluster.folder("a").relativize(register)),
        register,
        StandardCopyOption.REPLACE_EXISTING);
    cluster.putBack("b", oldOffice);
    cluster.up();
    serve();
  }

  private void serve() throws Exception {
    Router router = new Router();
    Api.addRecords(router, cluster.node("b"));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    server = new ApiServer(address, null, new CredentialFile(credentials()), router);
    port = server.port();
  }

  /** Each has a client of its own, as a command has. */
  private void run(Command command) throws Exception {
    String secret = Files.readString(secretFile);
    try (ClusterClient client =
        new ClusterClient(Map.of("b", url()), List.of(url()), secret, null, Patience.DEFAULT)) {
      command.runAt(client.keepingReceiptsBeside(secretFile, Assertions::fail).office("b"));
    }
  }

  private HttpResponse<String> position(String secret, String receipts) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(url().resolve("/v1/offices/b"))
              .header("Authorization", "Bearer " + secret)
              .header(ReceiptIssuer.HEADER, receipts)
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private String add(String name, Role role, @Nullable String office) throws Exception {
    return CredentialFile.add(credentials(), new Credential(name, role, office));
  }

  private Path credentials() {
    return folder.resolve("credentials.json");
  }

  private URI url() {
    return URI.create("http://127.0.0.1:" + port);
  }
}
