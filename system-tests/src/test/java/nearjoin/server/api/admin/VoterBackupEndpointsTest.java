package nearjoin.server.api.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cluster.backup.VoterRestore;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.RuleBook;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Review;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterBackupEndpointsTest {
  @TempDir Path folder;

  @Test
  void theCommandsSaveAndRestoreWhatTheVotersHold() throws Exception {
    Path file = folder.resolve("voters.zip");
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      cluster.write("b", "1", 1);
      cluster.write("c", "1", 1);
      cluster.completeRun("a");
      Review.at(cluster, "a").judge("1", "saved");
      assertThat(call(cluster, Role.AUDITOR, "backup", file).exitCode()).isNotZero();
      assertThat(call(cluster, Role.ADMIN, "backup", file).succeeded().out()).contains("1 run,");
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
      assertThat(call(cluster, Role.ADMIN, "restore", file).err()).contains("Nothing was changed");

      cluster.stop("a");
      cluster.wipe("a");
      cluster.start("a");
      call(cluster, Role.ADMIN, "restore", file).succeeded();

      assertThat(Review.at(cluster, "a").noteOn("1")).contains("saved");
    }
  }

  @Test
  void mapsOutlastARestartAndGoBackWithARestore() throws Exception {
    Path file = folder.resolve("voters.zip");
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      put(cluster, "b", "{'id':'1','x':'Ada Roe','y':'Ida Poe'}");
      put(cluster, "c", "{'id':'ada','x':'ROE, Ada'}");
      put(cluster, "c", "{'id':'ida','x':'POE, Ida'}");
      runWithNamesOfBIn("x", cluster);
      Review.at(cluster, "a").judge("ada", "saved");
      call(cluster, Role.ADMIN, "backup", file).succeeded();
      runWithNamesOfBIn("y", cluster);

      List.of("a", "b", "c").forEach(cluster::stop);
      List.of("a", "b", "c").forEach(cluster::start);
      cluster.completeRun("a");
      assertThat(pairedOfC(cluster)).containsExactly("ida");

      cluster.stop("a");
      cluster.wipe("a");
      cluster.start("a");
      call(cluster, Role.ADMIN, "restore", file).succeeded();
      TestCluster.persistently(() -> TestCluster.confirmMembers(cluster.control("a")));
      // The offices have seen this run's number before, and so fail it.
      cluster.awaitEnd("a", cluster.startRun("a", Duration.ofMinutes(2)));
      cluster.completeRun("a");
      assertThat(pairedOfC(cluster)).containsExactly("ada");
      assertThat(Review.at(cluster, "a").noteOn("ada")).contains("saved");
    }
  }

  @Test
  void theWaitForOtherVotersCopiesEndsAndCanBeRepeated() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      cluster.completeRun("a");
      VoterRestore restore = cluster.control("a").restoreVoters();
      Semaphore link = new Semaphore(0);
      cluster.network.intercept(
          (_, _, route) -> {
            if (route.phase().equals("result-copies")) {
              link.acquireUninterruptibly();
              link.release();
            }
            return MemoryNetwork.Verdict.DELIVER;
          });
      try {
        boolean copied =
            assertTimeoutPreemptively(
                Duration.ofMinutes(1), () -> restore.awaitCopies(Duration.ofSeconds(1)));
        assertThat(copied).isFalse();
      } finally {
        link.release();
      }

      assertThat(restore.awaitCopies(Duration.ofMinutes(1))).isTrue();
    }
  }

  private static void runWithNamesOfBIn(String column, TestCluster cluster) throws Exception {
    String json =
        "{'rules':[{'name':'r','roles':['name']}],'columns':[{'offices':['*'],'roles':{'name':['x']}},{'offices':['b'],'roles':{'name':['%s']}}]}"
            .formatted(column);
    RuleBook book = RuleBook.parse(Json.MAPPER.readTree(json.replace('\'', '"')));
    cluster.control("a").changeSettings(old -> old.with(book));
    cluster.completeRun("a");
  }

  private static void put(TestCluster cluster, String office, String json)
      throws InterruptedException {
    ValidRecord record = ValidRecord.parse(json.replace('\'', '"').getBytes(UTF_8));
    cluster.node(office).requireWritable();
    cluster.node(office).store().write(List.of(Change.put(record)));
  }

  private static Stream<String> pairedOfC(TestCluster cluster) throws InterruptedException {
    var records = Review.at(cluster, "a").pinned().result().records();
    return Stream.of("ada", "ida").filter(id -> records.versionsOf("c", id).findAny().isPresent());
  }

  private Cli.Outcome call(TestCluster cluster, Role role, String command, Path file)
      throws IOException {
    Path own = Files.createTempDirectory(folder, "call");
    Path credentials = own.resolve("credentials.json");
    String secret = CredentialFile.add(credentials, new Credential("ada", role, null));
    Router router = new Router(_ -> {});
    new VoterBackupEndpoints(cluster.control("a")).addTo(router);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (ApiServer server = new ApiServer(anyPort, null, new CredentialFile(credentials), router)) {
      Path secretFile = Files.writeString(own.resolve("secret"), secret);
      return Cli.run(
          "voter",
          command,
          file,
          "--url",
          "http://127.0.0.1:" + server.port(),
          "--credential-file",
          secretFile);
    }
  }
}
