package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.OptionalLong;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.api.AuditedCluster;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OneMomentTest {
  @ParameterizedTest
  @ValueSource(strings = {"cluster=1", "office_a=a&id_a=d1&office_b=b&id_b=d2"})
  void aVerdictThatArrivesDuringAnAnswerIsInAllOfItOrInNone(String address, @TempDir Path folder)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder)) {
      cluster.call(cluster.secret, "PUT verdicts?run=1&" + address, "{'finding':'unsure'}");
      Review review =
          Review.of(
              cluster.nodes.node("a").openResult(OptionalLong.empty()),
              cluster.nodes.control("a"),
              new Credential("root", Role.ADMIN, null));
      VerdictSubject subject =
          address.startsWith("cluster")
              ? VerdictSubject.ofCluster(review, 1)
              : VerdictSubject.ofPair(review, new PairName("a", "d1", "b", "d2", ""));
      // The request takes its view of the verdicts here.
      assertThat(review.verdicts().serial()).isPositive();
      cluster.call(cluster.secret, "PUT verdicts?run=1&" + address, "{'finding':'distinct'}");

      JsonNode answer = Json.MAPPER.readTree(Json.bytes(subject.withHistory()));

      assertThat(answer.path("verdict"))
          .isEqualTo(answer.path("history").findValues("verdict").getLast());
    }
  }
}
