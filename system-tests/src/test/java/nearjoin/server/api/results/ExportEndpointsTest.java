package nearjoin.server.api.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.io.StringReader;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import nearjoin.common.json.Json;
import nearjoin.config.access.CredentialFile;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.SideBySide;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class ExportEndpointsTest {
  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aWorklistTakesFieldsThatOnlyOnePairHas() throws Exception {
    // A block of 1,024 pairs makes the list longer than two samples.
    for (int copy = 0; copy < 64; copy++) {
      cluster.put(copy % 2 == 0 ? "a" : "b", "form" + copy, "deed", "a standard form");
    }
    for (String field : List.of("lien", "lease")) {
      for (String office : List.of("a", "b")) {
        cluster.put(office, Json.bytes(Json.object().put("id", field).put(field, field)));
      }
    }
    cluster.nodes.completeRun("a");

    assertThat(cluster.export("content=worklist&fields=lien,lease").body()).contains("a_lien");
    cluster.assertRefused(
        cluster.secret, "GET exports?content=worklist&fields=lein", "", 404, "'lein'");
  }

  @Test
  void neitherAFieldNorItsNameBecomesAFormulaAtASemicolon() throws Exception {
    byte[] record = "{\"id\":\"f\",\"x;=2\":\"lot 9;=1+1;\"}".getBytes(StandardCharsets.UTF_8);
    cluster.put("a", record);
    cluster.put("b", record);
    cluster.nodes.completeRun("a");
    assertThat(cluster.export("content=worklist&fields=x%3B%3D2").body())
        .contains("a_x;'=2", "lot 9;'=1+1;")
        .doesNotContain(";=");
  }

  @Test
  void aLinkEndsWithTheCredentialThatMadeIt() throws Exception {
    String link = cluster.call(cluster.secret, "POST exports", "").path("url").asText();
    CredentialFile.revoke(cluster.credentials, "ada");

    cluster.assertRefused("nobody", "GET " + link, "", 403, "ada has been revoked");
  }

  @Test
  void aClientThatAcceptsGzipGetsTheSameFileCompressed() throws Exception {
    String link = cluster.call(cluster.secret, "POST exports", "").path("url").asText();
    URLConnection download = URI.create(cluster.url + link).toURL().openConnection();
    download.setRequestProperty("Accept-Encoding", "br, gzip;q=0.8");
    try (InputStream in = new GZIPInputStream(download.getInputStream())) {
      assertThat(new String(in.readAllBytes(), UTF_8))
          .isEqualTo(cluster.export("content=pairs").body());
    }
    assertThat(download.getContentEncoding()).isEqualTo("gzip");
  }

  @Test
  void anExportIsOnePlainTableThatHoldsNoFormula() throws Exception {
    assertThat(cluster.export("kind=owner").body().lines())
        .satisfiesExactly(
            header -> assertThat(header).startsWith("\uFEFFoffice_a,"),
            pair -> assertThat(pair).startsWith("\"a\",\"'=1+1,\"\"<b>&#/é\",\"d\",\"007\","));
    assertThat(cluster.export("cluster=1&min_percent=90&format=jsonl").body().lines())
        .singleElement()
        .asString()
        .contains("\"id_b\":\"d3\"");
    assertThat(cluster.export("content=verdicts").body().lines())
        .singleElement()
        .asString()
        .contains("finding");
  }

  @Test
  void filtersOfClustersApplyAndEachKindOfFileHasItsOwnName() throws Exception {
    cluster.putPairs(2);
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "PUT verdicts?run=2&cluster=1", "{'finding':'unsure'}");

    assertThat(cluster.export("show=new").body().lines()).hasSize(1 + 2);
    assertThat(cluster.export("show=unreviewed").body().lines()).hasSize(1 + 5);
    List<String> names = new ArrayList<>();
    for (String query :
        List.of("", "only=new", "only=gone", "office=b&verdict=none&below_percent=90")) {
      names.add(
          cluster
              .export(query)
              .headers()
              .firstValue("Content-Disposition")
              .orElseThrow()
              .split("\"", -1)[1]);
    }
    assertThat(names)
        .containsExactly(
            "nearjoin-run-2-pairs.csv",
            "nearjoin-run-2-pairs-new.csv",
            "nearjoin-run-2-pairs-gone.csv",
            "nearjoin-run-2-pairs-verdict-none-b-under-90.csv");
  }

  @Test
  void aWorklistHasClustersVerdictsAndFieldsAndSaysWhoseAreMissing() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", "{'finding':'duplicate'}");
    cluster.assertRefused(
        cluster.secret, "POST exports?content=worklist&fields=txet", "", 404, "'txet'");
    cluster.nodes.stop("c");

    String file = cluster.export("content=worklist&fields=Text,%20kind").body();
    List<CSVRecord> rows =
        CSVFormat.RFC4180
            .builder()
            .setHeader()
            .get()
            .parse(new StringReader(file.substring(1)))
            .getRecords();

    assertThat(rows)
        .extracting(
            row ->
                String.join(
                    " ",
                    row.get("cluster"),
                    row.get("id_b"),
                    row.get("verdict"),
                    row.get("b_kind"),
                    row.get("missing").split(",", -1)[0]))
        .containsExactlyInAnyOrder(
            "1 d2 duplicate deed ",
            "1 d3 duplicate  c is down or cut off",
            "1 d3 duplicate  c is down or cut off",
            "2 007  owner ");
    assertThat(rows.getFirst().get("a_Text")).isEqualTo(AuditedCluster.DEED + "Meier");
    assertThat(rows.getLast().get("a_Text")).isEqualTo(AuditedCluster.HOSTILE_TEXT);
    assertThat(cluster.trail.getLast().read()).containsOnlyKeys("a", "b", "d");
  }
}
