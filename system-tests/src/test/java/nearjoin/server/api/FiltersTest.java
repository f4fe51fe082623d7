package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.node.SideBySide;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The same filters mean the same in every list and export. */
@SideBySide
class FiltersTest {
  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder, false);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anExportOfEntitiesTakesEveryFilter() throws Exception {
    cluster.putPairs(1);
    cluster.runUnder(
        "[{'name':'deeds','where':{'kind':['deed']}},{'name':'rest','except':{'kind':['deed']}}]");
    cluster.call(
        cluster.secret, "POST verdicts?run=1&kind=parcel", "{'finding':'unsure','assignee':'ada'}");

    for (String filter :
        List.of("kind=parcel", "verdict=unsure", "assignee=ada", "max_size=2&below_percent=100")) {
      assertThat(entities(filter)).as(filter).hasSize(2).allMatch(it -> it.contains("p0"));
    }
    assertThat(entities("rule=deeds")).hasSize(3).isEqualTo(entities("min_size=3"));
    assertThat(entities("min_percent=100")).hasSize(5).isEqualTo(entities("verdict=none"));
    assertThat(entities("max_size=2")).hasSize(4);
  }

  /** Those of a and b have a word of their own each. Only the last two of c and d are equal. */
  @Test
  void aLargeClusterIsSelectedOnlyIfOneOfItsPairsFits() throws Exception {
    String words = "a b c d e f g h i j k l";
    for (String office : List.of("a", "b")) {
      cluster
          .nodes
          .node(office)
          .store()
          .write(
              IntStream.range(0, 600)
                  .mapToObj(
                      it ->
                          Change.put(
                              ValidRecord.parse(
                                  "m" + it,
                                  Json.bytes(
                                      Map.of(
                                          "kind", "copy", "text", words + " own" + office + it)))))
                  .toList());
    }
    cluster.put("c", "m", "copy", words);
    cluster.put("d", "m", "copy", words);
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("clusters?min_size=4&min_percent=100&office=a").path("items")).isEmpty();
    assertThat(cluster.get("clusters?min_size=4&min_percent=95&below_percent=99").path("items"))
        .isEmpty();
    assertThat(cluster.get("clusters?min_size=4&min_percent=100&office=d").path("items"))
        .hasSize(1);
    assertThat(
            cluster
                .get("clusters?min_size=4&min_percent=90&below_percent=99&office=b")
                .path("items"))
        .hasSize(1);
  }

  private List<String> entities(String filter) throws Exception {
    return cluster.export("content=entities&format=jsonl&" + filter).body().lines().toList();
  }

  @Test
  void aKindIsFoundInAnyLetterCaseAndAtAnyLength() throws Exception {
    String longKind = "Assignment of mortgage, leases and rents with a power of attorney";
    List<String> kinds = List.of("Straße", "STRASSE", longKind, longKind + " and more");
    for (int at = 0; at < kinds.size(); at++) {
      for (String office : List.of("a", "b")) {
        cluster.put(office, "k" + at, kinds.get(at), "u# v# w# x# y# z#".replace("#", "" + at));
      }
    }
    cluster.nodes.completeRun("a");

    assertThat(rows("pairs?kind=strasse")).hasSize(2);
    assertThat(cluster.get("clusters?kind=strasse").path("total").asInt()).isEqualTo(2);
    assertThat(rows("pairs?kind=" + encoded(longKind.toUpperCase(Locale.ROOT)))).hasSize(1);
    assertThat(cluster.get("summary").path("kinds"))
        .hasSize(5)
        .allSatisfy(kind -> assertThat(rows("pairs?kind=" + encoded(kind.asText()))).isNotEmpty());
  }

  /** Of the three deeds, those of a and c are identical, and b's scores 0.85 with each. */
  @Test
  void aClusterIsListedOnlyIfOnePairPassesAllFilters() throws Exception {
    cluster.nodes.completeRun("a");
    String limited = cluster.add(Credential.of("lim", Role.AUDITOR, List.of("b"), null));
    for (String secret : List.of(cluster.secret, limited)) {
      for (String office : List.of("", "&office=a", "&office=b")) {
        for (String scores :
            List.of("min_percent=95", "below_percent=90", "min_percent=90&below_percent=95")) {
          String filters = "min_size=3&" + scores + office;
          long pairs = cluster.send(secret, "GET pairs?" + filters, "").body().lines().count() - 1;
          assertThat(cluster.call(secret, "GET clusters?" + filters, "").path("total").asLong())
              .as(filters)
              .isEqualTo(Math.min(1, pairs));
        }
      }
    }
    assertThat(cluster.send(limited, "GET exports", "").headers().firstValue("Content-Disposition"))
        .hasValueSatisfying(name -> assertThat(name).contains("run-1-pairs-within-b.csv"));
  }

  /** Without its pairs' verdicts, a cluster's would pass for a verdict on all of them. */
  @Test
  void anExportOfVerdictsHasAllThoseOfASelectedCluster() throws Exception {
    cluster.put("c", "d4", "copy", AuditedCluster.DEED + "Meier");
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", "{'finding':'duplicate'}");
    cluster.call(
        cluster.secret,
        "PUT verdicts?run=1&office_a=a&id_a=d1&office_b=b&id_b=d2",
        "{'finding':'distinct'}");
    List<String> all = rows("exports?content=verdicts");
    assertThat(all).hasSize(2);

    for (String filter :
        List.of("office=c", "kind=copy", "min_percent=100", "min_size=3", "verdict=duplicate")) {
      assertThat(rows("exports?content=verdicts&" + filter)).as(filter).isEqualTo(all);
    }
    assertThat(rows("exports?content=verdicts&office=d")).isEmpty();
    String limited = cluster.add(Credential.of("lim", Role.AUDITOR, List.of("c"), null));
    assertThat(cluster.send(limited, "GET exports?content=verdicts", "").body())
        .hasLineCount(2)
        .doesNotContain("distinct");
  }

  @Test
  void newAndGonePairsVerdictsAndFindingsTakeThemAll() throws Exception {
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", "{'finding':'duplicate'}");
    assertThat(rows("pairs?only=new&verdict=none")).hasSize(1);
    assertThat(rows("pairs?only=new&min_size=3&office=b")).hasSize(2);

    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=2", "{'finding':'duplicate'}");
    assertThat(rows("exports?content=verdicts")).hasSize(2);
    assertThat(rows("exports?content=verdicts&office=d"))
        .singleElement()
        .asString()
        .contains("007");
    assertThat(rows("exports?content=findings&kind=deed")).hasSize(3);
    assertThat(rows("exports?content=findings&max_size=2&office=a")).hasSize(1);

    cluster.delete("d", "007");
    cluster.delete("b", "d2");
    cluster.nodes.completeRun("a");
    assertThat(rows("exports?content=gone&max_size=2")).hasSize(1);
    assertThat(rows("pairs?only=gone&min_size=3")).hasSize(2);
    cluster.assertRefused(
        cluster.secret,
        "GET exports?content=findings&state=fixed&min_percent=90",
        "",
        400,
        "no cluster");
  }

  @Test
  void gonePairsAreFoundByAKindThatHasGoneWithThem() throws Exception {
    cluster.delete("a", "d1");
    cluster.delete("c", "d3");
    cluster.nodes.completeRun("a");
    cluster.delete("d", "007");
    cluster.nodes.completeRun("a");
    assertThat(rows("pairs?only=gone&kind=owner")).hasSize(1);
    assertThat(rows("exports?content=gone&kind=owner")).hasSize(1);
    cluster.assertRefused(cluster.secret, "GET pairs?only=gone&kind=lease", "", 404, "lease");
  }

  /** The old version is still paired with the office that is away, and the new one with another. */
  @Test
  void anInterimClusterCountsAnEditedRecordOnce() throws Exception {
    cluster.nodes.completeRun("a");
    cluster.put("a", "d1", "deed", AuditedCluster.DEED + "Meier junior");
    cluster.put("a", "new", "will", "the same few words");
    cluster.put("c", "new", "will", "the same few words");
    cluster.awaitInterimWithout("b", 5);
    JsonNode row = cluster.get("clusters?interim=true&kind=deed&members=9").at("/items/0");
    assertThat(row.path("records").asInt()).isEqualTo(3);
    assertThat(row.path("members").findValuesAsText("id"))
        .containsExactlyInAnyOrder("d1", "d2", "d3");
  }

  private List<String> rows(String resource) throws Exception {
    HttpResponse<String> answer = cluster.send(cluster.secret, "GET " + resource, "");
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return answer.body().lines().skip(1).toList();
  }

  private static String encoded(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }
}
