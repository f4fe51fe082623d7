package nearjoin.server.node.voter;

import nearjoin.cluster.log.Member;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.jupiter.params.ParameterizedTest;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
