package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.issues.ExpectedToFail;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.StoredWords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column that is renamed, dropped or spoilt fixes no finding and ends no entity. */
@SideBySide
class UnreadColumnsTest {
  private static final String MAP =
      "'columns':[{'offices':['*'],'roles':{'name':['first','last'],'birth_date':['born'],'address':['street']}}],";
  private static final String BY_ROLE =
      MAP + "'rules':[{'name':'r','same':['birth_date'],'roles':['name','address']}]";
  private static final String BY_FIELD =
      "'rules':[{'name':'r','same':['born'],'fields':['first','last','street']}]";
  private static final String ADA =
      "'first':'Ada Augusta','last':'Roe King','born':'1950-04-17','street':'Mill Lane'";

  private AuditedCluster cluster;
  private String entity = "";

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder, false);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      delimiter = '|',
      value = {
        "true  | 'born'            | 'dob'",
        "true  | 'last'            | 'surname'",
        "true  | 'street'          | 'address'",
        "true  | 1950-04-17        | 99X99",
        "true  | 'last':'Roe King', | \"\"",
        "false | 'born'            | 'dob'",
        "false | 'street'          | 'address'",
        "false | 'last':'Roe King', | \"\""
      })
  void untilItIsBack(boolean byRole, String before, String after) throws Exception {
    confirm(byRole ? BY_ROLE : BY_FIELD, "a", "b");

    put("a", ADA.replace(before, after));
    for (int night = 0; night < 2; night++) {
      cluster.nodes.completeRun("a");
      assertThat(cluster.get("clusters").path("items")).isEmpty();
      assertThat(cluster.export("content=gone&run=2").body()).contains("column_lost");
      assertThat(cluster.get("findings?state=unpaired").findValuesAsText("cause"))
          .containsExactly("not_compared", "not_compared");
      assertThat(offices()).containsExactly("a", "b");
    }

    put("a", ADA);
    cluster.nodes.completeRun("a");
    assertThat(cluster.get("findings").path("items")).hasSize(2);
    assertThat(offices()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'remark':'new'"})
  void anEmptiedValueIsAnEdit(String more) throws Exception {
    confirm(BY_ROLE, "a", "b");
    put("a", ADA.replace("Roe King", "") + more);
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("findings?state=fixed").path("items")).hasSize(2);
    assertThat(offices()).isEmpty();
  }

  @Test
  void butNotIfTheWholeOfficeHasLostItsValues() throws Exception {
    confirm(BY_ROLE, "a", "b");
    for (String id : List.of("r", "s", "t")) {
      cluster.put(
          "a",
          Json.bytes(
              Json.object()
                  .put("id", id)
                  .put("first", "Ada")
                  .put("last", "")
                  .put("born", "1950-04-17")
                  .put("street", id)));
    }
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("findings?state=unpaired").path("items")).hasSize(2);
    assertThat(offices()).containsExactly("a", "b");
  }

  @Test
  @ExpectedToFail(bug = 3660)
  void norIfItDropsAColumnUnderDefaultSettings() throws Exception {
    // Such settings pair the cluster's own records too.
    cluster.delete("a", "d1");
    cluster.delete("b", "d2");
    cluster.delete("a", AuditedCluster.HOSTILE_ID);
    for (int id = 0; id < 20; id++) {
      cluster.put(
          "a",
          Json.bytes(Json.object().put("id", "u" + id).put("first", "f" + id).put("last", "Poe")));
    }
    confirm("'rules':[]", "a", "b");
    assertThat(offices()).containsExactly("a", "b");

    for (int id = 0; id < 20; id++) {
      cluster.put("a", Json.bytes(Json.object().put("id", "u" + id).put("first", "f" + id)));
    }
    put("a", ADA.replace("'last':'Roe King',", ""));
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("findings?state=fixed").path("items"))
        .as("fixed findings, with the entity at %s", offices())
        .isEmpty();
    assertThat(offices()).containsExactly("a", "b");
  }

  @Test
  void theEntityEndsOnceTheColumnIsBackWithAnotherValue() throws Exception {
    confirm(BY_ROLE, "a", "b");
    renameAt("a");
    put("a", ADA.replace("1950", "1980"));
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("findings?state=fixed").path("items")).hasSize(2);
    assertThat(offices()).isEmpty();
  }

  @Test
  void itKeepsItsIdWhenTheMapNamesTheNewColumn() throws Exception {
    confirm(BY_ROLE, "a", "b");
    renameAt("a");
    runUnder(BY_ROLE.replace("['born']", "['born','dob']"));

    assertThat(cluster.get("clusters").path("items")).hasSize(1);
    assertThat(offices()).containsExactly("a", "b");
  }

  @Test
  void meanwhileItLosesTheRecordsThatAreDeletedOrErased() throws Exception {
    confirm(BY_ROLE, "a", "b", "c", "d");
    renameAt("a");

    cluster.delete("b", "r");
    cluster.nodes.completeRun("a");
    assertThat(offices()).containsExactly("a", "c", "d");
    cluster.erase("c", "r");
    cluster.nodes.completeRun("a");
    assertThat(offices()).containsExactly("a", "d");
    cluster.erase("a", "r");
    cluster.nodes.completeRun("a");
    assertThat(offices()).isEmpty();
  }

  @Test
  void andThoseThatAreJudgedDistinct() throws Exception {
    confirm(BY_ROLE, "a", "b", "c");
    renameAt("a");
    cluster.call(cluster.secret, "POST verdicts?run=2", "{'finding':'distinct'}");
    cluster.nodes.completeRun("a");

    assertThat(offices()).containsExactly("a", "b");
  }

  private void confirm(String rules, String... offices) throws Exception {
    for (String office : offices) {
      put(office, ADA);
    }
    runUnder(rules);
    cluster.call(cluster.secret, "POST verdicts?run=1", "{'finding':'duplicate'}");
    TestCluster.await(
        "the digests are stored",
        () -> StoredWords.areAllRecorded(cluster.nodes.control("a").verdicts()));
    entity = cluster.get("entities").at("/items/0/entity").asText();
  }

  private void renameAt(String office) throws Exception {
    put(office, ADA.replace("born", "dob"));
    cluster.nodes.completeRun("a");
  }

  /** Those of the first run's entity. */
  private List<String> offices() throws Exception {
    return cluster.get("entities/" + entity).path("records").findValuesAsText("office");
  }

  private void runUnder(String rules) throws Exception {
    String admin = cluster.add(new Credential("admin" + cluster.trail.size(), Role.ADMIN, null));
    cluster.call(admin, "PUT rules", "{" + rules + "}");
    cluster.nodes.completeRun("a");
  }

  private void put(String office, String fields) throws InterruptedException {
    cluster.put(
        office, ("{'id':'r'," + fields + "}").replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }
}
