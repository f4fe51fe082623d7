package nearjoin.cluster.entities;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.Outlook;
import nearjoin.entities.Decision;
import nearjoin.entities.EntityTable;
import nearjoin.entities.EntityUpdate;
import nearjoin.entities.Link;
import nearjoin.entities.Recipe;
import nearjoin.entities.RecordName;
import nearjoin.results.format.PagedFile;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.verdicts.DistinctVerdicts;
import nearjoin.verdicts.model.RunSubjects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An office falls silent after its part in a run, while the run's entities are decided. */
@SideBySide
class SilentOfficeTest {
  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "office_a=a&id_a=d1&office_b=b&id_b=d2, false",
    "cluster=1, false",
    "cluster=1, true"
  })
  void aVerdictOfDistinctThatOnlyItCouldSettleStillPartsItsRecords(String subject, boolean grows)
      throws Exception {
    cluster.put("b", "d2", "deed", AuditedCluster.DEED + "Maier");
    if (grows) {
      cluster.put("d", "d4", "deed", AuditedCluster.DEED + "Maier");
    }
    PinnedResult run = runAndStop("b");
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + subject, "{'finding':'distinct'}");

    DistinctVerdicts verdicts =
        DistinctVerdicts.in(
            new RunSubjects(run.report(), run.result()),
            cluster.nodes.control("a").verdicts(),
            store().results());

    Recipe recipe = new Recipe(2, 7, null, null, run.result().digest(), null, 0, 1 << 20, 0, true);
    EntityTable table =
        new EntityUpdate(recipe, EntityTable.EMPTY, PagedFile::inMemory)
            .apply(
                Optional.empty(),
                run.result(),
                Decision.of(EntityTable.EMPTY, run.result(), verdicts::exclusions, List.of()));
    assertThat(table.of(new RecordName("b", "d2")).filter(it -> !it.isInConflict())).isEmpty();
  }

  @Test
  void aLinkDoesNotStayActiveOnARecordThatItMayHaveDeleted() throws Exception {
    cluster.call(cluster.secret, "PUT links?office_a=d&id_a=alone&office_b=c&id_b=d3", "{}");
    cluster.nodes.completeRun("a");
    EntityTable before = store().latest().orElseThrow();
    PinnedResult unchanged = runAndStop("d");
    assertThat(linkChanges(before, unchanged)).isEmpty();
    cluster.nodes.up();

    cluster.delete("d", "alone");
    PinnedResult changed = runAndStop("d");

    assertThatThrownBy(() -> linkChanges(before, changed))
        .isInstanceOfSatisfying(
            NearjoinException.class,
            it -> assertThat(Outlook.of(it.code())).isNotEqualTo(Outlook.LASTING));
    cluster.nodes.up();
    assertThat(TestCluster.persistently(() -> linkChanges(before, changed)))
        .extracting(Link::state)
        .containsExactly(Link.State.DORMANT);
  }

  private List<Link> linkChanges(EntityTable before, PinnedResult run) throws InterruptedException {
    return new LinkStates(
            store().context(),
            run.report(),
            run.result(),
            cluster
                .nodes
                .node("a")
                .openResult(OptionalLong.of(before.cursor().run()))
                .report()
                .cutoffs())
        .changes(before.links(), List.of());
  }

  private PinnedResult runAndStop(String office) throws Exception {
    cluster.nodes.completeRun("a");
    cluster.nodes.stop(office);
    return cluster.nodes.node("a").openResult(OptionalLong.empty());
  }

  private EntityStore store() {
    return cluster.nodes.control("a").entities();
  }
}
