package nearjoin.server.node.voter;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.Member;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The trail of a retired node is missed, also once the voters have lost when it retired. */
@SideBySide
class ForgottenRetirementTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theVotersNameItAsRetiredLately(boolean fromABackup) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      operator.backUp("a");
      cluster.control("a").putMember(new Member("c", "c:1", "https://c:2", false, false));
      persistently(() -> cluster.control("a").retire("c"));
      long retired = cluster.control("a").retiredAtMillis().get("c");
      operator.awaitSettled("a", List.of("b"));

      operator.emptyDataDisks(List.of("a"));
      if (fromABackup) {
        operator.restore("a");
      } else {
        cluster.found(FoundingKind.ANEW);
      }

      assertThat(cluster.control("a").retiredAtMillis())
          .containsOnlyKeys("c")
          .allSatisfy((_, at) -> assertThat(at).isGreaterThanOrEqualTo(retired));
    }
  }
}
