package nearjoin.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.config.Protocol;
import nearjoin.server.node.context.JoinFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangingProtocolTest {
  @Test
  void aClusterGoesFromOneProtocolToTheOtherAndBack(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).under(Protocol.POSTINGS).up()) {
      Path work = cluster.parts("b").workFolder();
      cluster.write("a", "x", 1);
      cluster.write("b", "y", 1);
      assertThat(run(cluster, Protocol.POSTINGS).pairs()).isEqualTo(1);
      assertThat(work.toFile().list()).anyMatch(name -> name.startsWith("generation-"));

      cluster.write("c", "z", 1);
      assertThat(run(cluster, Protocol.SIGNATURES).pairs()).isEqualTo(3);
      assertThat(work.toFile().list()).containsExactly(JoinFactory.SIGNATURES_FOLDER);

      cluster.write("a", "x", 2);
      assertThat(run(cluster, Protocol.POSTINGS).pairs()).isEqualTo(1);
      cluster.write("a", "w", 1);
      assertThat(run(cluster, Protocol.SIGNATURES).pairs()).isEqualTo(3);
    }
  }

  private static RunReport.Published run(TestCluster cluster, Protocol protocol) throws Exception {
    cluster
        .control("a")
        .changeSettings(
            old ->
                new Settings(old.match(), null, old.keepRuns(), old.deadlineSeconds(), protocol));
    RunReport.Published facts = cluster.completeRun("a").facts();
    assertThat(facts.notes().get("mode")).startsWith("from nothing");
    return facts;
  }
}
