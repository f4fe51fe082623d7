package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Settings;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.records.roles.RoleReader;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.RuleBook;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules by roles, on real nodes whose offices each have other columns. */
class RolesTest {
  private static final String RULES =
      "[{'name':'r','roles':['name','town'],'same':['birth_date'],'none':['1900-01-01'],'threshold':'0.5'}]";
  private static final String OF_A = "'name':['first','last'],'birth_date':['dob'],'town':['city']";
  private static final String OF_B = "'name':['x'],'birth_date':['y']";
  private static final String OF_C = "'name':['y'],'birth_date':['y']";
  private static final String PAIR = "office_a=a&id_a=p&office_b=b&id_b=p";

  @TempDir Path folder;

  @Test
  void eachOfficeIsReadThroughItsOwnMap() throws Exception {
    try (AuditedCluster cluster = people()) {
      cluster.runUnder(book(OF_B, OF_C));

      assertThat(pairs(cluster, "")).containsExactly("a,p,b,p,2,4", "a,p,c,p,2,4", "b,p,c,p,2,2");
      JsonNode compared = cluster.get("comparison?" + PAIR);
      assertThat(compared.at("/rules/0/only_a")).hasToString("[\"MAY\",\"BATH\"]");
      assertThat(compared.at("/sides/1/fields").findValuesAsText("name"))
          .containsExactly("name", "birth_date", "z");
      assertThat(compared.at("/sides/0/fields/0/parts").findValuesAsText("text"))
          .containsExactly("Ada ", "May", " Petrova");
      assertThat(compared.at("/sides/1/fields/1/parts").findValuesAsText("differs"))
          .containsExactly("false");
      assertThat(
              cluster
                  .get("comparison?office_a=a&id_a=p&office_b=d&id_b=p")
                  .path("why_not")
                  .asText())
          .isEqualTo("The rule does not cover d p. It needs a real value in birth_date.");
      assertThat(cluster.get("runs/1").at("/columns/1/roles/name")).hasToString("[\"x\"]");

      cluster.erase("c", "p");
      cluster.nodes.completeRun("a");
      assertThat(pairs(cluster, "")).containsExactly("a,p,b,p,2,4");
    }
  }

  @Test
  void aChangedMapResendsOnlyItsOffice() throws Exception {
    try (AuditedCluster cluster = people()) {
      cluster
          .nodes
          .node("d")
          .store()
          .write(
              IntStream.range(0, 20_000)
                  .mapToObj(
                      it ->
                          "{\"id\":\"n%d\",\"first\":\"f%<d g%<d\",\"last\":\"l%<d\",\"dob\":\"1950-01-01\"}"
                              .formatted(it))
                  .map(it -> Change.put(ValidRecord.parse(it.getBytes(UTF_8))))
                  .toList());
      cluster
          .nodes
          .node("c")
          .store()
          .write(
              IntStream.range(0, 20_000)
                  .mapToObj(
                      it -> "{\"id\":\"n%d\",\"y\":\"h%<d i%<d j%<d 1950-01-01\"}".formatted(it))
                  .map(it -> Change.put(ValidRecord.parse(it.getBytes(UTF_8))))
                  .toList());
      cluster.runUnder(book(OF_B, OF_C));
      cluster.runUnder(book(OF_B + ",'town':['z']", OF_C));

      assertThat(pairs(cluster, "")).containsExactly("a,p,b,p,3,4", "a,p,c,p,2,4", "b,p,c,p,2,3");
      JsonNode first = cluster.get("runs/1");
      JsonNode second = cluster.get("runs/2");
      assertThat(second.path("columns_digest")).isNotEqualTo(first.path("columns_digest"));
      assertThat(second.at("/bytes_by_phase/signatures").asLong())
          .isLessThan(first.at("/bytes_by_phase/signatures").asLong() / 20);
    }
  }

  @Test
  void anInterimResultKeepsNoScoreOfAnOfficesFormerMap() throws Exception {
    try (AuditedCluster cluster = people()) {
      cluster.runUnder(book(OF_B, OF_C));
      cluster.call(
          admin(cluster),
          "PUT rules",
          "{'rules':" + book("'name':['z'],'birth_date':['y']", OF_C) + "}");

      assertThat(cluster.awaitInterimWithout("d", 1)).isEqualTo(2);
      assertThat(pairs(cluster, "?interim=true")).containsExactly("a,p,c,p,2,4");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVerdictOutlastsAnotherMapButNotAnotherText(boolean judgedTextIsGone) throws Exception {
    try (AuditedCluster cluster = people()) {
      cluster.runUnder(book(OF_B, OF_C));
      cluster.call(cluster.secret, "PUT verdicts?run=1&rule=r&" + PAIR, "{'finding':'duplicate'}");
      put(cluster, "b", "'x':'Ada Petrova','y':'10.12.1815','z':'Bath'");
      cluster.runUnder(book(OF_B, "'name':['y']"));
      assertThat(finding(cluster, 2)).as("the same name in another script").isEqualTo("duplicate");

      put(cluster, "b", "'x':'Ада Петрова','y':'10.12.1815','z':'Bath'");
      cluster.nodes.completeRun("a");
      RecordStore store = cluster.nodes.node("b").store();
      assertThat(!judgedTextIsGone || store.retainFrom(store.position())).isTrue();
      cluster.runUnder(book(OF_B + ",'town':['z']", OF_C));
      assertThat(finding(cluster, 4)).isEqualTo("duplicate");

      put(cluster, "b", "'x':'Ida May Petrova','y':'10.12.1815','z':'Bath'");
      cluster.nodes.completeRun("a");
      assertThat(pairs(cluster, "")).contains("a,p,b,p,3,5");
      assertThat(finding(cluster, 5)).isEmpty();
    }
  }

  @Test
  void aColumnThatChangedUnseenLapsesAVerdictOnceItHasARole() throws Exception {
    try (AuditedCluster cluster = people()) {
      cluster.runUnder(book(OF_B, OF_C));
      cluster.call(cluster.secret, "PUT verdicts?run=1&rule=r&" + PAIR, "{'finding':'duplicate'}");
      put(cluster, "b", "'x':'ПЕТРОВА, Ада','y':'10.12.1815','z':'Bath Spa'");
      cluster.nodes.completeRun("a");
      assertThat(finding(cluster, 2)).isEqualTo("duplicate");

      cluster.runUnder(book(OF_B + ",'town':['z']", OF_C));
      assertThat(pairs(cluster, "")).contains("a,p,b,p,3,5");
      assertThat(finding(cluster, 3)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noVerdictHoldsOnTheSameWordsInAnOrderThatARoleReadsOtherwise(boolean judgedTextIsGone)
      throws Exception {
    String book =
        "[{'name':'r','roles':[%s],'threshold':'0.5'}],"
            + "'columns':[{'offices':['*'],'roles':{'name':['x'],'reference':['y']}}]";
    try (var cluster = new AuditedCluster(folder, false)) {
      put(cluster, "a", "'x':'Ada Roe','y':'Book 12 Page 34'");
      put(cluster, "b", "'x':'Ada Roe','y':'Book 12 Page 34'");
      cluster.runUnder(book.formatted("'name'"));
      cluster.call(cluster.secret, "PUT verdicts?run=1&rule=r&" + PAIR, "{'finding':'duplicate'}");
      put(cluster, "b", "'x':'Ada Roe','y':'Book 34 Page 12'");
      cluster.nodes.completeRun("a");
      assertThat(finding(cluster, 2)).isEqualTo("duplicate");

      RecordStore store = cluster.nodes.node("b").store();
      assertThat(!judgedTextIsGone || store.retainFrom(store.position())).isTrue();
      cluster.runUnder(book.formatted("'name','reference'"));
      assertThat(pairs(cluster, "")).containsExactly("a,p,b,p,2,4");
      assertThat(finding(cluster, 3)).isEmpty();
    }
  }

  /** The judged text is gone by the time that the rule changes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'roles':['name']              | Lot 12.10 | Lot 12.1  | 'roles':['name','address'] | pending
          'fields':['x']                | Lot 12.10 | Lot 12.1  | 'roles':['name','address'] | pending
          'roles':['name']              | Elm...Oak | Oak...Elm | 'roles':['name','address'] | pending
          'roles':['name','house_number'] | 7 Elm   | 7 Oak     | 'roles':['name','address'] | pending
          'roles':['name','birth_year'] | 1950 2 3  | 1950 3 2  | 'roles':['name','birth_date'] | pending
          'roles':['name']              | Elm St    | Elm Street | 'roles':['name','address'] | pending
          'roles':['name']              | Elm St    | Elm St    | 'roles':['name','address'] | duplicate
          'roles':['name']              | Elm St    | Elm St    | 'fields':['x','y']         | duplicate
          'roles':['name','address']    | 7 Elm     | Elm 7     | 'roles':['name','house_number'] | duplicate
          """)
  void aVerdictHoldsUnderOtherRolesOnlyOnEvidence(
      String judgedUnder, String judged, String rewritten, String readUnder, String expected)
      throws Exception {
    String book =
        "[{'name':'r',%s,'threshold':'0.5'},{'name':'s','roles':['town']}],'columns':"
            + "[{'offices':['*'],'roles':{'name':['x'],'address':['y'],'birth_date':['z'],'town':['t']}}]";
    String record = "'x':'Ada May Roe','y':'%s','z':'%<s','note':'%s'";
    String longGap = " ".repeat(RoleReader.MOST_CHARACTERS);
    try (var cluster = new AuditedCluster(folder, false)) {
      put(cluster, "a", record.formatted(judged.replace("...", longGap), "old"));
      put(cluster, "b", record.formatted(judged.replace("...", longGap), "old"));
      cluster.runUnder(book.formatted(judgedUnder));
      cluster.call(cluster.secret, "PUT verdicts?run=1&rule=r&" + PAIR, "{'finding':'duplicate'}");
      put(cluster, "b", record.formatted(rewritten.replace("...", longGap), "new"));
      cluster.nodes.completeRun("a");
      assertThat(finding(cluster, 2)).isEqualTo("duplicate");

      RecordStore store = cluster.nodes.node("b").store();
      assertThat(store.retainFrom(store.position())).isTrue();
      cluster.runUnder(book.formatted(readUnder));
      JsonNode answer = cluster.get("verdicts?rule=r&run=3&" + PAIR);
      assertThat(
              answer.path("pending").asBoolean()
                  ? "pending"
                  : answer.at("/verdict/finding").asText())
          .isEqualTo(expected);
    }
  }

  @Test
  void badMapsAndRolesAreRefusedAndOtherSettingsKeepTheMaps() throws Exception {
    try (AuditedCluster cluster = people()) {
      String admin = admin(cluster);
      Map<String, String> causes =
          Map.of(
              RULES,
              "needs the offices' maps",
              book("'nmae':['x']", OF_C),
              "Map 2 under 'columns': Unknown role 'nmae'",
              book(OF_B, OF_C).replace("['c']", "['e']"),
              "'e', which is no office",
              book(OF_B, OF_C).replace("['c']", "['b']"),
              "'b' has a map already",
              "[{'name':'r','roles':['name'],'same':['dob']}]",
              "Unknown role 'dob'",
              "[{'name':'r','roles':['name'],'fields':['x']}]",
              "has no 'fields'");
      for (Map.Entry<String, String> cause : causes.entrySet()) {
        cluster.assertRefused(
            admin, "PUT rules", "{'rules':" + cause.getKey() + "}", 400, cause.getValue());
      }
      JsonNode saved = cluster.call(admin, "PUT rules", "{'rules':" + book(OF_B, OF_C) + "}");
      cluster.call(admin, "PATCH settings", "{'keep_runs':5}");
      assertThat(cluster.call(admin, "PUT rules", "{'rules':" + RULES + "}")).isEqualTo(saved);

      Settings settings = Settings.DEFAULT.with(RuleBook.parse(saved));
      assertThat(new Entry.ChangeSettings(null, settings, 0).sinceVersion())
          .isEqualTo(Release.THIRD_VERSION);
    }
  }

  private static String admin(AuditedCluster cluster) throws IOException {
    return cluster.add(new Credential("root", Role.ADMIN, null));
  }

  private static String book(String ofB, String ofC) {
    return RULES
        + ",'columns':[{'offices':['*'],'roles':{%s}},{'offices':['b'],'roles':{%s},'dates':'dmy'},{'offices':['c'],'roles':{%s}}]"
            .formatted(OF_A, ofB, ofC);
  }

  private AuditedCluster people() throws Exception {
    var cluster = new AuditedCluster(folder, false);
    put(cluster, "a", "'first':'Ada May','last':'Petrova','dob':'18151210','city':'Bath'");
    put(cluster, "b", "'x':'ПЕТРОВА, Ада','y':'10.12.1815','z':'Bath'");
    put(cluster, "c", "'y':'Mrs Ada Petrova (10 Dec 1815)'");
    put(cluster, "d", "'first':'Ada','last':'Petrova','dob':'1 January 1900'");
    return cluster;
  }

  private static void put(AuditedCluster cluster, String office, String fields)
      throws InterruptedException {
    cluster.put(office, ("{'id':'p'," + fields + "}").replace('\'', '"').getBytes(UTF_8));
  }

  private static List<String> pairs(AuditedCluster cluster, String query) throws Exception {
    return cluster
        .send(cluster.secret, "GET pairs" + query, "")
        .body()
        .lines()
        .filter(it -> it.contains(",p,"))
        .map(it -> it.substring(0, "a,p,b,p,2,4".length()))
        .sorted()
        .toList();
  }

  private static String finding(AuditedCluster cluster, long run) throws Exception {
    return cluster.get("verdicts?rule=r&run=" + run + "&" + PAIR).at("/verdict/finding").asText();
  }
}
