package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.issues.ExpectedToFail;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Findings of a confirmed cluster whose records leave it in different nights. */
@SideBySide
class ShrunkClustersTest {
  private AuditedCluster cluster;

  /** The records of b and d are equal, and score 0.875 with that of a. */
  @BeforeEach
  void confirmThree(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder, false);
    for (String office : List.of("a", "b", "d")) {
      int first = office.equals("a") ? 0 : 2;
      cluster.put(
          office,
          "r",
          "copy",
          IntStream.range(first, first + 29)
              .mapToObj(it -> "w" + it)
              .collect(Collectors.joining(" ")));
    }
    confirmInANewRun();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theRetirementOfAFormerPartnerHidesNoFixedFinding() throws Exception {
    cluster.put("d", "r", "copy", "corrected long ago");
    confirmInANewRun();
    cluster.put("b", "r", "copy", "quite another deed");
    cluster.call(cluster.add(new Credential("boss", Role.ADMIN, null)), "DELETE members/d", "");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("a", "b");
  }

  @Test
  @ExpectedToFail(bug = 2209)
  void aRecordIsNotFixedWhileOnlyASettingPartsItFromOnePartner() throws Exception {
    cluster.runUnder("[{'name':'strict','threshold':'0.9'}]");
    cluster.put("d", "r", "copy", "corrected");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("d");
  }

  private void confirmInANewRun() throws Exception {
    long run = cluster.nodes.completeRun("a").run();
    cluster.call(cluster.secret, "POST verdicts?kind=copy&run=" + run, "{'finding':'duplicate'}");
  }

  private List<String> fixed() throws Exception {
    TestCluster.await(
        "the verdicts are carried",
        () -> cluster.send(cluster.secret, "GET findings?state=fixed", "").statusCode() == 200);
    return cluster.get("findings?state=fixed").findValuesAsText("office");
  }
}
