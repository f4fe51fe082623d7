package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.webhook.Receiver;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts today's nodes on the second cluster of {@code scripts/release-fixture}, which has hubs,
 * witnesses, entities, links, roles, renewed credentials, a webhook and a followed database.
 */
@Timeout(120)
class ReleasedHubsTest extends StoredCluster {
  private static final List<String> HUBS = List.of("hub-0000", "hub-0001", "hub-0002");
  private static final List<String> OFFICES = List.of("office-0000", "office-0001", "office-0002");
  private static final String HUB = HUBS.getFirst();
  private static final String OFFICE = OFFICES.getFirst();
  private static final String ENTITIES = "/v1/exports?content=entities&format=jsonl";

  /** The stored webhook names it. */
  private static final String STORED_RECEIVER = "http://127.0.0.1:7480/hook";

  private final ProxySelector usualProxies = ProxySelector.getDefault();
  @AutoClose private Receiver receiver;

  static List<Path> releases() throws IOException {
    return archivesIn("releases-with-hubs");
  }

  /** The stored port may be another's by now, so the receiver acts as that address's proxy. */
  @BeforeEach
  void listen() throws IOException {
    receiver = new Receiver();
    Proxy proxy = new Proxy(Proxy.Type.HTTP, receiver.address());
    ProxySelector.setDefault(
        new ProxySelector() {
          @Override
          public List<Proxy> select(URI uri) {
            return uri.toString().equals(STORED_RECEIVER)
                ? List.of(proxy)
                : usualProxies.select(uri);
          }

          @Override
          public void connectFailed(URI uri, SocketAddress address, IOException cause) {
            usualProxies.connectFailed(uri, address, cause);
          }
        });
  }

  /** The nodes stop first, so that none posts to the stored port. */
  @AfterEach
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @Override
  void stop() {
    super.stop();
    ProxySelector.setDefault(usualProxies);
  }

  @ParameterizedTest
  @MethodSource("releases")
  void whatAReleaseStoredOpensWholeAndRunsGoOn(Path archive) throws Exception {
    unpack(archive);
    startAll();
    TestCluster.await("all nodes are ready", () -> nodes.stream().allMatch(Node::isReady));

    itAnswersAsTheReleaseDid();
    credentialsKeepTheirTerms();
    entitiesKeepTheirIdsThroughARun();
    String draft = "{\"id\":\"draft\",\"text\":\"afterwards\"}";
    assertThat(send(OFFICE, "desk", "POST", "/v1/offices/office-0000/checks", draft))
        .contains("\"witnessed\"");
    String trail = read(HUB + "/trail/" + read("written-at").substring(0, 10) + ".jsonl");
    assertThat(trail).contains("/v1/webhook");
    assertThat(lines(get(HUB, "/v1/trail")))
        .containsAll(trail.lines().filter(entry -> entry.contains("\"status\"")).toList());
    for (int run = 1; run <= 3; run++) {
      String event = "run.complete " + run;
      TestCluster.await(event + " is delivered", () -> !receiver.of(event).isEmpty());
      assertThat(receiver.of(event).getFirst().isSignedBy(read("webhook.token"))).isTrue();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void itsBackupOfTheVotersIsRestored(Path archive) throws Exception {
    unpack(archive);
    for (String hub : HUBS) {
      lose(config(hub).data());
    }
    startAll();

    String notes = command("voter", "restore", folder.resolve("voters.zip")).succeeded().err();
    // Before cluster version 4, nothing recorded which credentials were revoked since the backup.
    for (String note : notes.lines().filter(it -> it.contains("credential confirm")).toList()) {
      command((Object[]) note.replaceFirst(".*: nearjoin ", "").split(" ")).succeeded();
    }
    command(Stream.concat(Stream.of("office", "confirm"), OFFICES.stream()).toArray()).succeeded();

    itAnswersAsTheReleaseDid();
    credentialsKeepTheirTerms();
    entitiesKeepTheirIdsThroughARun();
  }

  @ParameterizedTest
  @MethodSource("releases")
  void itsWitnessesShowTheLossOfAWriteThatNoRunHad(Path archive) throws Exception {
    unpack(archive);
    String office = OFFICES.getLast();
    lose(NodeContext.storeFolder(config(office).data()));
    lose(config(office).mirror());
    Cli.run("restore", office, folder.resolve(office + ".backup"), "--cluster", folder).succeeded();
    startAll();

    String path = "/v1/offices/" + office + "/records/next";
    assertThat(call(office, "admin", "PUT", path, "{\"text\":\"next\"}").body())
        .contains("RECORDS_LOST");
  }

  private void credentialsKeepTheirTerms() throws Exception {
    String record = "/v1/offices/office-0000/records/alone";
    assertThat(call(OFFICE, "feed", "DELETE", record, "").statusCode()).isEqualTo(428);
  }

  private void entitiesKeepTheirIdsThroughARun() throws Exception {
    List<String> before = lines(get(HUB, ENTITIES));
    command("run").succeeded();
    assertThat(lines(get(HUB, ENTITIES + "&run=4")))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(before);
  }

  private void startAll() throws IOException {
    for (String node : Stream.concat(HUBS.stream(), OFFICES.stream()).toList()) {
      start(config(node));
    }
  }

  private Cli.Outcome command(Object... words) {
    String urls =
        HUBS.stream()
            .map(hub -> "http://127.0.0.1:" + servers.get(hub).port())
            .collect(Collectors.joining(","));
    Stream<Object> access =
        Stream.of("--url", urls, "--credential-file", folder.resolve("admin.token"));
    return Cli.run(Stream.concat(Stream.of(words), access).toArray());
  }
}
