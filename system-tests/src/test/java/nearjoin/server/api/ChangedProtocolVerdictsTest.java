package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import nearjoin.cluster.log.Settings;
import nearjoin.config.Protocol;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangedProtocolVerdictsTest {
  private static final String PAIR = "&office_a=a&id_a=p&office_b=b&id_b=p";
  private static final String WORDS = "one two three four five six seven eight nine ten";

  @Test
  void aVerdictDoesNotHoldOnOtherTextThatOnlyARunUnderPostingsSaw(@TempDir Path folder)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      cluster.put("a", "p", "parcel", WORDS);
      run(cluster, Protocol.SIGNATURES, WORDS);
      String middle = run(cluster, Protocol.POSTINGS, WORDS + " junior");
      String last = run(cluster, Protocol.SIGNATURES, WORDS);

      cluster.call(cluster.secret, "PUT " + last, "{'finding':'duplicate'}");

      TestCluster.await("the offices have answered", () -> !isPending(cluster.get(middle)));
      assertThat(cluster.get(middle).at("/verdict/finding").asText()).isEmpty();
      assertThat(cluster.get(last).at("/verdict/finding").asText()).isEqualTo("duplicate");
    }
  }

  /** Returns the address of the pair's verdict in that run. */
  private static String run(AuditedCluster cluster, Protocol protocol, String text)
      throws Exception {
    cluster.put("b", "p", "parcel", text);
    cluster
        .nodes
        .control("a")
        .changeSettings(
            old ->
                new Settings(
                    old.match(), old.nightly(), old.keepRuns(), old.deadlineSeconds(), protocol));
    return "verdicts?run=" + cluster.nodes.completeRun("a").run() + PAIR;
  }

  private static boolean isPending(JsonNode answer) {
    return answer.path("pending").asBoolean();
  }
}
