package nearjoin.server.api;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import nearjoin.common.disk.Folders;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.server.api.admin.LogReceipts;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.api.http.ReceiptIssuer;
import nearjoin.server.api.http.Router;
import nearjoin.server.api.results.SettingsEndpoints;
import nearjoin.server.node.Node;
import nearjoin.server.node.Operator;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only node goes back whole, so only a client knows of its last change. */
class LogReceiptsTest {

  @TempDir Path folder;
  private TestCluster cluster;
  private ApiServer server;
  private String receipt;

  @BeforeEach
  void loseAChange() throws Exception {
    cluster = new TestCluster(folder.resolve("nodes"), 1, 1).up();
    Path old = new Operator(cluster, folder.resolve("voters.zip")).snapshot("a");
    persistently(() -> cluster.control("a").revoke("abc"));
    String admin = add(Role.ADMIN);
    serve();
    receipt = settings(admin, "").headers().firstValue(ReceiptIssuer.HEADER).orElseThrow();
    assertThat(settings(admin, receipt).statusCode()).isEqualTo(200);
    server.close();
    cluster.stop("a");
    cluster.putBack("a", old);
    Folders.delete(cluster.keyFolder("a"));
    cluster.up();
  }

  @AfterEach
  void stop() {
    server.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void anAuditorsReceiptStopsTheLogUntilItIsTrusted(int changesSince) throws Exception {
    for (int change = 0; change < changesSince; change++) {
      persistently(() -> cluster.control("a").revoke("def"));
    }
    String auditor = add(Role.AUDITOR);
    serve();
    assertThat(settings(auditor, "").statusCode()).isEqualTo(200);

    assertThat(settings(auditor, receipt).body()).contains("has gone back");
    assertThat(settings(auditor, "").statusCode()).isEqualTo(503);

    cluster.acceptLoss("a");
    await("it answers", () -> settings(auditor, receipt).statusCode() == 200);
  }

  @Test
  void neitherAGarbledOneNorAMonitorsDoes() throws Exception {
    String auditor = add(Role.AUDITOR);
    String monitor = add(Role.MONITOR);
    serve();

    assertThat(settings(auditor, receipt.replace("=0000", "=0001")).statusCode()).isEqualTo(400);
    assertThat(settings(monitor, receipt).headers().firstValue(ReceiptIssuer.HEADER)).isEmpty();

    assertThat(settings(auditor, "").statusCode()).isEqualTo(200);
  }

  private void serve() throws Exception {
    Node node = cluster.node("a");
    Router router = new Router();
    router.addReceipts(new LogReceipts(node.stamp().cluster(), node::runLog));
    new SettingsEndpoints(node.control()).addTo(router);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        new ApiServer(address, null, new CredentialFile(folder.resolve("credentials")), router);
  }

  private HttpResponse<String> settings(String secret, String receipts) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/v1/settings"))
              .header("Authorization", "Bearer " + secret)
              .header(ReceiptIssuer.HEADER, receipts)
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private String add(Role role) throws Exception {
    return CredentialFile.add(
        folder.resolve("credentials"), new Credential(role.label(), role, null));
  }
}
