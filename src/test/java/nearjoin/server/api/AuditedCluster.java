package nearjoin.server.api;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;

/**
 * Four real nodes, of which the voter {@code a} serves its results to the auditor Ada. They hold a
 * cluster of three deeds, a pair of owners whose text is hostile, and a record with no partner.
 */
public final class AuditedCluster implements AutoCloseable {
  public static final String HOSTILE_ID = "=1+1,\"<b>&#/é";
  public static final String HOSTILE_TEXT = "<img src=x onerror=\"document.title='owned'\">";
  public static final String DEED = "Renée O'Brien sells lot 14-B on Mill Road for 1,250.00 to ";

  public final TestCluster nodes;
  public final String secret;
  public final String writerSecret;
  public final String url;
  private final ApiServer server;

  public AuditedCluster(Path folder) throws Exception {
    nodes = new TestCluster(folder.resolve("nodes"), 4, 1).up();
    Path credentials = folder.resolve("credentials.json");
    secret = CredentialFile.add(credentials, new Credential("ada", Role.AUDITOR, null));
    writerSecret = CredentialFile.add(credentials, new Credential("clerk", Role.WRITER, "a"));
    Node voter = nodes.node("a");
    Router router = new Router();
    new RunEndpoints(voter.control()).addTo(router);
    new ResultEndpoints(voter::openResult, voter.control()).addTo(router);
    new ReviewEndpoints(voter::openResult, voter.control()).addTo(router);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new ApiServer(anyPort, null, new CredentialFile(credentials), router);
    url = "http://127.0.0.1:" + server.port();

    put("a", "d1", "deed", DEED + "Meier");
    put("b", "d2", "deed", DEED.toUpperCase(Locale.ROOT) + "Meyer");
    put("c", "d3", "deed", DEED + "Meier");
    put("a", HOSTILE_ID, "owner", HOSTILE_TEXT);
    put("d", "007", "owner", HOSTILE_TEXT);
    put("d", "alone", "parcel", "Nothing is like this");
    nodes.completeRun("a");
  }

  public void put(String office, String id, String kind, String text) throws InterruptedException {
    put(office, Json.bytes(Json.object().put("id", id).put("kind", kind).put("text", text)));
  }

  public void put(String office, byte[] json) throws InterruptedException {
    nodes.node(office).requireWritable();
    nodes.node(office).store().write(List.of(Change.put(ValidRecord.parse(json))));
  }

  @Override
  public void close() {
    server.close();
    nodes.close();
  }
}
