package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An assignment changes nothing of where a verdict holds, whatever fields count. */
@SideBySide
class AssignmentsTest {
  private static final String PAIR = "office_a=a&id_a=p0&office_b=b&id_b=p0";
  private static final String ALL = "[{'name':'all'}]";
  private static final String TEXTS = "[{'name':'all','fields':['text']}]";

  /** The first record of {@link AuditedCluster#putPairs}. */
  private static final String WORDS = "w0x0 w1x0 w2x0 w3x0 w4x0 w5x0 w6x0 w7x0";

  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder, false);
    cluster.putPairs(1);
    cluster.add(new Credential("bo", Role.AUDITOR, null));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {ALL, TEXTS})
  void itCarriesNoVerdictToAFieldThatWasEditedUnseen(String judgedUnder) throws Exception {
    cluster.runUnder(judgedUnder);
    confirm(1);
    cluster.put("a", "p0", "parcel edited", WORDS);
    cluster.runUnder(TEXTS);
    assign(2, "bo");
    assertThat(shown(2)).isEqualTo("duplicate/bo");

    cluster.runUnder(ALL);

    assertThat(shown(3)).isEqualTo("/");
    assertThat(cluster.get("findings").path("items")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itHidesNoVerdictThatHoldsUnderFewerFields(boolean takenBack) throws Exception {
    cluster.runUnder(TEXTS);
    confirm(1);
    cluster.put("a", "p0", "parcel edited", WORDS);
    cluster.runUnder(ALL);
    assign(2, "bo");
    assertThat(shown(2)).isEqualTo("/bo");
    if (takenBack) {
      assign(2, "");
    }

    cluster.runUnder(TEXTS);

    assertThat(shown(1)).isEqualTo("duplicate/");
    assertThat(shown(3)).isEqualTo("duplicate/");
    assertThat(cluster.get("findings").path("items")).hasSize(2);
  }

  @Test
  void itSavesNoVerdictFromItsWithdrawal() throws Exception {
    cluster.runUnder(ALL);
    confirm(1);
    cluster.runUnder(TEXTS);
    assign(2, "bo");
    cluster.put("a", "p0", "parcel", WORDS + " more");
    cluster.nodes.completeRun("a");
    cluster.put("a", "p0", "parcel edited", WORDS);
    cluster.nodes.completeRun("a");
    assertThat(shown(4)).isEqualTo("duplicate/bo");
    call("DELETE verdicts", 4, "");

    cluster.put("a", "p0", "parcel", WORDS);
    cluster.runUnder(ALL);

    assertThat(shown(1)).startsWith("/");
    assertThat(shown(5)).startsWith("/");
  }

  @Test
  void aWithdrawnVerdictStaysSoThroughAssignments() throws Exception {
    cluster.runUnder(ALL);
    confirm(1);
    assign(1, "bo");
    call("DELETE verdicts", 1, "");
    assertThat(shown(1)).isEqualTo("/bo");
    assign(1, "ada");
    cluster.runUnder(TEXTS);
    assertThat(shown(2)).isEqualTo("/ada");
    assign(2, "");
    assertThat(shown(2)).isEqualTo("/");
  }

  private void confirm(long run) throws Exception {
    call("PUT verdicts", run, "{'finding':'duplicate'}");
  }

  private void assign(long run, String assignee) throws Exception {
    var _ = shown(run);
    call("PUT assignments", run, "{'assignee':'" + assignee + "'}");
  }

  /** The finding and the assignee, once the pair is not pending. */
  private String shown(long run) throws Exception {
    TestCluster.await(
        "it is settled", () -> !call("GET verdicts", run, "").path("pending").asBoolean());
    JsonNode state = call("GET verdicts", run, "");
    return state.at("/verdict/finding").asText("") + "/" + state.path("assignee").asText("");
  }

  private JsonNode call(String call, long run, String body) throws Exception {
    return cluster.call(cluster.secret, call + "?rule=all&run=" + run + "&" + PAIR, body);
  }
}
