package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.SideBySide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasing notes reaches no other cluster's. */
@SideBySide
class NoteErasureTest {
  private static final String PAIR = "office_a=a&id_a=d1&office_b=c&id_b=d3";

  @Test
  void aClusterKeepsItsNoteThoughTheTwoRecordsInItAreNoLongerAPair(@TempDir Path folder)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder)) {
      cluster.call(
          cluster.secret, "PUT verdicts?run=1&" + PAIR, "{'finding':'unsure','note':'goes'}");
      String words = "a b c d e f g h i j k l";
      cluster.put("a", "d1", "deed", words + " w x");
      cluster.put("b", "d2", "deed", words);
      cluster.put("c", "d3", "deed", words + " y z");
      cluster.nodes.completeRun("a");
      String whole =
          "verdicts?run=2&cluster=" + cluster.get("clusters?min_size=3").at("/items/0/cluster");
      cluster.call(cluster.secret, "PUT " + whole, "{'finding':'unsure','note':'stays'}");

      cluster.call(
          cluster.add(new Credential("root", Role.ADMIN, null)), "DELETE notes?run=2&" + PAIR, "");

      assertThat(cluster.get(whole).at("/verdict/note").asText()).isEqualTo("stays");
      assertThat(cluster.get("verdicts?run=1&" + PAIR).toString()).doesNotContain("goes");
    }
  }

  /** Two of the three deeds are equal. */
  @ParameterizedTest
  @ValueSource(strings = {PAIR, PAIR + "&rule=equal", "cluster=NUMBER"})
  void theLargerClusterOfAnotherRuleKeepsItsNote(String subject, @TempDir Path folder)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      cluster.runUnder("[{'name':'alike'},{'name':'equal','threshold':'1'}]");
      String larger =
          "verdicts?run=1&cluster=" + cluster.get("clusters?min_size=3").at("/items/0/cluster");
      String number = cluster.get("clusters?rule=equal&kind=deed").at("/items/0/cluster").asText();
      String pair = "verdicts?run=1&cluster=" + number;
      cluster.call(cluster.secret, "PUT " + larger, "{'finding':'unsure','note':'stays'}");
      cluster.call(cluster.secret, "PUT " + pair, "{'finding':'unsure','note':'goes'}");

      cluster.call(
          cluster.add(new Credential("root", Role.ADMIN, null)),
          "DELETE notes?run=1&" + subject.replace("NUMBER", number),
          "");

      assertThat(cluster.get(pair).findValuesAsText("note")).containsOnly("");
      assertThat(cluster.get(larger).findValuesAsText("note")).containsOnly("stays");
    }
  }
}
