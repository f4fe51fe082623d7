package nearjoin.server.node;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.cli.Cli;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.enrolment.EnrolmentToken;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Positions;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.office.LodgedPositionsTest;
import org.junit.jupiter.api.Test;

/** Nodes of earlier releases are played by hand. */
class OldReleasesTest extends VoterCluster {
  private static final Release OLD = new Release("0.4.0", Release.FIRST_VERSION);
  private static final String REFUSAL = "d runs release 0.4.0";

  @Test
  void anOldOfficeIsRefusedAndNamedAndRunsWaitForItsUpgrade() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).fromVersionOne()) {
      VOTERS.forEach(cluster::start);
      await(
          "the voters are ready", () -> VOTERS.stream().allMatch(it -> cluster.node(it).isReady()));
      Transport old = playOldOffice(cluster);
      AtomicInteger cutoffs = new AtomicInteger();
      old.serve(
          OfficeCalls.CUTOFF.route(),
          (_, _) -> {
            cutoffs.incrementAndGet();
            throw new NearjoinException(ErrorCode.NOT_READY, "It should not have been asked.");
          });

      byte[] hello = ControlCodec.encode(Map.of("rosterVersion", 0, "release", OLD));
      assertFails(
          ErrorCode.NOT_READY,
          REFUSAL,
          () -> old.call("a", NodeCalls.CHECK_IN.route(), hello, TestCluster.TIMING.patience()));
      long run = cluster.startRun("a", Duration.ofMinutes(5));
      await(
          "the run waits for it",
          () -> String.valueOf(cluster.control("a").status().progress()).contains(REFUSAL));
      assertThat(cutoffs).hasValue(0);
      await(
          "status names it",
          () ->
              cluster
                  .control("a")
                  .status()
                  .nodes()
                  .getLast()
                  .warnings()
                  .toString()
                  .contains(REFUSAL));

      cluster.network.down("d");
      cluster.start("d");
      assertThat(cluster.awaitEnd("a", run).state()).isEqualTo(RunReport.State.COMPLETE);
    }
  }

  @Test
  void anOfficeThatWentBackToBeforeItsUpgradeGivesNoCutoffUnchecked() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      for (String office : List.of("a", "d")) {
        cluster.write(office, "deed", 1);
        LodgedPositionsTest.awaitLodged(cluster, office);
      }
      NodeContext parts = cluster.parts("d");
      cluster.stop("d");
      Transport old = cluster.network.join("d");
      OfficeCalls.ROSTER.serve(old, (_, _) -> Call.Nothing.NOTHING);
      old.serve(OfficeCalls.CUTOFF.route(), (_, request) -> cutOffAtTheStart(parts, request));

      long run = cluster.startRun("a", Duration.ofMinutes(5));
      await(
          "the run waits for it",
          () -> String.valueOf(cluster.control("a").status().progress()).contains("Upgrade it"));

      cluster.network.down("d");
      cluster.start("d");
      assertThat(cluster.awaitEnd("a", run).facts().pairs()).isOne();
    }
  }

  /** It ignores the witnesses, and remembers its answer. */
  private static byte[] cutOffAtTheStart(NodeContext office, byte[] bytes) {
    OfficeCalls.CutoffRequest request = ControlCodec.decode(bytes, OfficeCalls.CutoffRequest.class);
    byte[] given =
        ControlCodec.encode(
            Map.of(
                "run", request.run(), "identity", request.identity(), "position", Positions.START));
    new SealedFile(office.disk(), office.cutoffFile(), new FileFormat("last-cutoff", 1))
        .write(given);
    return ControlCodec.encode(Map.of("position", Positions.START, "lastRun", request.run()));
  }

  @Test
  void noOfficeEnrolsWithAnOldAuthority() throws Exception {
    List<String> asked = new CopyOnWriteArrayList<>();
    HttpServer authority =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    authority.createContext(
        "/",
        exchange -> {
          asked.add(exchange.getRequestURI().getPath());
          byte[] description =
              "paths: {/v1/revocations: {serial: string}}".getBytes(StandardCharsets.UTF_8);
          exchange.getResponseHeaders().set("Content-Type", "application/yaml");
          exchange.sendResponseHeaders(200, description.length);
          exchange.getResponseBody().write(description);
          exchange.close();
        });
    authority.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + authority.getAddress().getPort());
      Path token =
          Files.writeString(
              folder.resolve("token"), new EnrolmentToken("east", url, null, "s").text());

      Cli.Outcome outcome = Cli.run("enrol", token, folder.resolve("east"));

      assertThat(outcome.exitCode()).isNotZero();
      assertThat(outcome.err()).contains("before 0.5.0");
      assertThat(asked).noneMatch(path -> path.endsWith("enrolment"));
    } finally {
      authority.stop(0);
    }
  }

  /** Its health is that of another node, but for the release. */
  private static Transport playOldOffice(TestCluster cluster) throws Exception {
    Route route = NodeCalls.HEALTH.route();
    byte[] nothing = ControlCodec.encode(Call.Nothing.NOTHING);
    byte[] real =
        persistently(
            () ->
                cluster
                    .parts("a")
                    .transport()
                    .call("b", route, nothing, TestCluster.TIMING.patience()));
    ObjectNode health = ControlCodec.decode(real, ObjectNode.class);
    health.remove("overview");
    health.withObject("/vitals").putPOJO("release", OLD);
    Transport old = cluster.network.join("d");
    old.serve(route, (_, _) -> ControlCodec.encode(health));
    return old;
  }
}
