package nearjoin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.FolderStamp;
import nearjoin.common.json.Json;
import nearjoin.config.NodeConfig;
import nearjoin.faults.Folders;
import nearjoin.net.pki.Authority;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.Blocks;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts today's nodes on the files that {@code scripts/release-fixture} had each release store.
 */
@Timeout(120)
class ReleasedFilesTest extends StoredCluster {
  private static final String AS_IT_WAS = "office-0000";
  private static final String WITHOUT_STORE = "office-0001";
  private static final String FROM_BACKUP = "office-0002";
  private static final String WITHOUT_MIRROR = "office-0003";

  static List<Path> releases() throws IOException {
    return archivesIn("releases");
  }

  @ParameterizedTest
  @MethodSource("releases")
  void whatAReleaseStoredOpensWholeAndRunsGoOn(Path archive) throws Exception {
    unpack(archive);
    // Otherwise one good copy would hide that the other does not open.
    lose(NodeContext.storeFolder(config(WITHOUT_STORE).data()));
    lose(config(WITHOUT_MIRROR).mirror());
    // Releases before 0.4.0 did not name their cluster by its authority, so their archives have
    // none.
    if (Files.notExists(config(FROM_BACKUP).authority())) {
      Authority.create(config(FROM_BACKUP).authority().getParent());
    }
    lose(NodeContext.storeFolder(config(FROM_BACKUP).data()));
    lose(config(FROM_BACKUP).mirror());
    Cli.run("restore", FROM_BACKUP, folder.resolve(FROM_BACKUP + ".backup"), "--cluster", folder)
        .succeeded();

    for (String office : List.of(AS_IT_WAS, WITHOUT_STORE, FROM_BACKUP, WITHOUT_MIRROR)) {
      start(config(office));
    }
    TestCluster.await("all nodes are ready", () -> nodes.stream().allMatch(Node::isReady));

    itAnswersAsTheReleaseDid();
    for (String office : servers.keySet()) {
      assertThat(config(office).data()).isDirectoryNotContaining("glob:**.damaged-*");
    }
    Blocks blocks = nodes.getFirst().openResult(OptionalLong.empty()).result().blocks();
    assertThat(blocks.blockOf(AS_IT_WAS, 1)).as("pair-1's block").isEqualTo(Blocks.NONE);
    assertThat(blocks.blockOf(AS_IT_WAS, 2)).as("copy-1's block").isNotEqualTo(Blocks.NONE);
    String pair = "office_a=office-0000&office_b=office-0001&id_a=pair-4&id_b=pair-4";
    long latest = nodes.getFirst().openResult(OptionalLong.empty()).report().run();
    String digest = Json.MAPPER.readTree(get(AS_IT_WAS, "/v1/summary")).path("digest").asText();
    send(
        AS_IT_WAS,
        "admin",
        "PUT",
        "/v1/verdicts?run=" + latest + "&digest=" + digest + "&" + pair,
        "{\"finding\":\"unsure\"}");
    aNightBuildsOnIt();
    for (Member member : TestCluster.persistently(nodes.getFirst().control()::members)) {
      if (member.voter()) {
        itsRunLogHasGainedAnIdentity(config(member.office()));
      }
    }
  }

  /** That release had an earlier revision of the tokeniser, and only the field text counts. */
  @Test
  void aVerdictOutlastsANewTokeniserRevisionThoughTheJudgedTextIsGone() throws Exception {
    startOnTheEarlierRevision();
    RecordStore store = nodes.getFirst().store();
    for (String id : List.of("pair-1", "pair-2", "pair-3")) {
      String record =
          get(AS_IT_WAS, "/v1/offices/office-0000/records/" + id)
              .replace("deed", "mortgage")
              .replace("lot2", "lot2 to office-0001");
      store.write(List.of(Change.put(ValidRecord.parse(id, record.getBytes(UTF_8)))));
    }
    assertThat(store.retainFrom(store.position())).isTrue();

    String url = "http://127.0.0.1:" + servers.get(AS_IT_WAS).port();
    Cli.run("run", "--url", url, "--credential-file", folder.resolve("admin.token")).succeeded();

    List<String> findings = new ArrayList<>();
    for (int number = 1; number <= 3; number++) {
      String path =
          "/v1/verdicts?run=6&office_a=office-0000&office_b=office-0001&id_a=pair-%1$d&id_b=pair-%1$d"
              .formatted(number);
      TestCluster.await(path, () -> get(AS_IT_WAS, path).contains("\"pending\":false"));
      findings.add(Json.MAPPER.readTree(get(AS_IT_WAS, path)).at("/verdict/finding").asText());
    }
    assertThat(findings).containsExactly("duplicate", "", "distinct");
  }

  @Test
  void anUpgradedClusterTrimsTimesOnceItIsToldTo() throws Exception {
    startOnTheEarlierRevision();
    TestCluster.await(
        "the upgrade ends",
        () -> nodes.getFirst().peering().roster().get().clusterVersion() >= Release.FIFTH_VERSION);
    for (int at = 0; at < 2; at++) {
      String fields = "{\"text\":\"09:05:00%s\"}".formatted(at == 0 ? "" : ".000");
      nodes
          .get(at)
          .store()
          .write(List.of(Change.put(ValidRecord.parse("time", fields.getBytes(UTF_8)))));
    }
    String url = "--url=http://127.0.0.1:" + servers.get(AS_IT_WAS).port();
    String admin = "--credential-file=" + folder.resolve("admin.token");
    Cli.run("settings", url, admin, "--keep-runs=9").succeeded();
    Cli.run("run", url, admin).succeeded();
    assertThat(Cli.run("pairs", url, admin).succeeded().out()).doesNotContain(",time,");
    String verdicts = get(AS_IT_WAS, "/v1/exports?content=verdicts");

    Cli.run("settings", url, admin, "--tokeniser-revision=4").succeeded();
    Cli.run("run", url, admin).succeeded();

    assertThat(Cli.run("pairs", url, admin).succeeded().out()).contains(",time,");
    UnaryOperator<String> withoutNumbers = table -> table.replaceAll("(?m)^[0-9]+,", "");
    assertThat(withoutNumbers.apply(get(AS_IT_WAS, "/v1/exports?content=verdicts")).lines())
        .anyMatch(it -> it.contains("duplicate"))
        .hasSameElementsAs(withoutNumbers.apply(verdicts).lines().toList());
    assertThat(Cli.run("settings", url, admin, "--tokeniser-revision=1").err())
        .contains("can only be raised");
  }

  @Test
  void aNewTokeniserRevisionIsNotBlamedForADeletion() throws Exception {
    startOnTheEarlierRevision();
    nodes.getFirst().store().write(List.of(Change.delete("pair-1")));
    String url = "http://127.0.0.1:" + servers.get(AS_IT_WAS).port();
    Cli.run("run", "--url", url, "--credential-file", folder.resolve("admin.token")).succeeded();

    assertThat(get(AS_IT_WAS, "/v1/exports?content=gone"))
        .contains("deleted")
        .doesNotContain("settings_changed");
  }

  private void startOnTheEarlierRevision() throws Exception {
    unpack(Path.of("system-tests/src/test/resources/releases/7a9cd33.tar.xz"));
    for (String office : List.of(AS_IT_WAS, WITHOUT_STORE, FROM_BACKUP, WITHOUT_MIRROR)) {
      start(config(office));
    }
    TestCluster.await("all nodes are ready", () -> nodes.stream().allMatch(Node::isReady));
    TestCluster.await(
        "the revision is taken up",
        () -> nodes.getFirst().control().settings().match().revision() > 0);
  }

  private static void itsRunLogHasGainedAnIdentity(NodeConfig voter) throws Exception {
    assertThat(voter.data()).isDirectoryNotContaining("glob:**/run-log.*");
    Path log = voter.data().resolve("run-log");
    assertThat(new FolderStamp(Disk.REAL, log).read().orElseThrow().cluster())
        .isEqualTo(voter.stamp().cluster());
    // An epoch is a time in milliseconds, in the term's high bits.
    assertThat(Folders.named(log, "raft-meta").getFirst())
        .content()
        .containsPattern("term=[0-9]{19}");
  }

  /** The upgrade's step for a program that sends no fencing tokens. */
  private void itsWriterIsGivenPlainWrites() throws Exception {
    Cli.run("credential", "change", config(WITHOUT_MIRROR).credentials(), "clerk", "--plain-writes")
        .succeeded();
  }

  private void aNightBuildsOnIt() throws Exception {
    List<String> expected = new ArrayList<>(lines(get(AS_IT_WAS, "/v1/pairs")));
    itsWriterIsGivenPlainWrites();
    // One record of a listed pair goes, and one of the block. Another gets a partner.
    for (String id : List.of("pair-4", "copy-4")) {
      send(WITHOUT_MIRROR, "clerk", "DELETE", "/v1/offices/office-0003/records/" + id, "");
      assertThat(expected.removeIf(pair -> pair.contains("office-0003," + id))).isTrue();
    }
    String twin = get(AS_IT_WAS, "/v1/offices/office-0000/records/alone").replace("alone", "twin");
    send(WITHOUT_MIRROR, "clerk", "PUT", "/v1/offices/office-0003/records/twin", twin);
    expected.add("office-0000,alone,office-0003,twin,1,1,1.0000");
    // The release's last day came after its last run.
    for (int a = 0; a < 4; a++) {
      for (int b = a + 1; b < 4; b++) {
        expected.add("office-000%d,new-6,office-000%d,new-6,1,1,1.0000".formatted(a, b));
      }
    }

    String url = "http://127.0.0.1:" + servers.get(AS_IT_WAS).port();
    Cli.run("run", "--url", url, "--credential-file", folder.resolve("admin.token")).succeeded();

    assertThat(get(AS_IT_WAS, "/v1/pairs?run=6").lines())
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(get(AS_IT_WAS, "/v1/runs/6")).contains("\"values\":\"canonical\"");
    String pair = "office_a=office-0000&office_b=office-0001&id_a=pair-%1$d&id_b=pair-%1$d";
    assertThat(get(AS_IT_WAS, "/v1/comparison?" + pair.formatted(1))).contains("Before the snap");
    assertThat(get(AS_IT_WAS, "/v1/comparison?" + pair.formatted(3))).contains("After the snap");
  }
}
