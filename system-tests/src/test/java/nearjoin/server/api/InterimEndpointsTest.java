package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.cluster.log.RunReport;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterimEndpointsTest {
  @Test
  void anInterimResultThatAnErasureTookAwayDoesNotReturnWithTheNext(@TempDir Path folder)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder)) {
      cluster.putPairs(1);
      cluster.awaitInterimWithout("d", 5);
      String old = cluster.get("interim").at("/interim/id").asText();
      var _ = cluster.nodes.control("a").eraser().erase("b", "p0", "root");
      cluster.nodes.startRun("a", Duration.ofMinutes(5));
      TestCluster.await(
          "another interim result",
          () -> catchThrowable(() -> cluster.nodes.node("a").openInterim()) == null);

      cluster.assertRefused(cluster.secret, "GET pairs?interim=" + old, "", 404, "any more");
    }
  }

  @Test
  void anInterimResultIsLabelledNeverTheDefaultAndTakesVerdicts(@TempDir Path folder)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder)) {
      String ada = cluster.secret;
      assertThat(cluster.get("interim").path("interim").isNull()).isTrue();
      cluster.assertRefused(ada, "GET pairs?interim=true", "", 404, "no interim result");
      cluster.call(ada, "PUT verdicts?run=1&cluster=1", "{'finding':'unsure'}");
      cluster.putPairs(2);
      long run = cluster.awaitInterimWithout("d", 6);

      JsonNode summary = cluster.get("summary?interim=true");
      assertThat(summary.path("state").asText()).isEqualTo("incomplete");
      assertThat(summary.at("/interim/lacking_offices").toString()).isEqualTo("[\"d\"]");
      String interim = "interim=" + summary.at("/interim/id").asText();
      for (String view :
          List.of(
              "clusters?",
              "clusters/1?",
              "lookup?id=p0&",
              "partners?office=a&id=p0&",
              "findings?")) {
        assertThat(cluster.get(view + interim).at("/interim/run").asLong()).isEqualTo(run);
      }
      HttpResponse<String> pairs = cluster.send(ada, "GET pairs?only=new&" + interim, "");
      assertThat(pairs.body().lines().skip(1))
          .containsExactlyInAnyOrder("a,p0,b,p0,9,10,0.9000", "a,p1,b,p1,9,10,0.9000");
      assertThat(pairs.headers().map())
          .containsKey("Nearjoin-Incomplete")
          .doesNotContainKey("Nearjoin-Run");
      assertThat(cluster.export(interim).headers().firstValue("Content-Disposition").orElseThrow())
          .contains("INCOMPLETE");
      assertThat(cluster.get("summary").path("pairs").asInt()).isEqualTo(4);

      cluster.assertRefused(ada, "GET pairs?only=gone&" + interim, "", 400, "Only a complete run");
      cluster.assertRefused(
          ada,
          "POST exports?content=findings&state=fixed&" + interim,
          "",
          400,
          "Only a complete run");
      cluster.assertRefused(ada, "GET pairs?run=" + run, "", 404, "not complete");
      cluster.assertRefused(ada, "GET pairs?interim=2-0", "", 404, "any more");
      cluster.assertRefused(
          ada, "PUT verdicts?interim=true&cluster=1", "{'finding':'unsure'}", 400, "needs the id");

      assertThat(cluster.get("clusters?verdict=unsure&" + interim).findValuesAsText("id"))
          .contains("d1");
      cluster.call(ada, "POST verdicts?kind=parcel&" + interim, "{'finding':'duplicate'}");
      cluster.nodes.start("d");
      assertThat(cluster.nodes.awaitEnd("a", run).state()).isEqualTo(RunReport.State.COMPLETE);
      assertThat(cluster.get("clusters?verdict=duplicate").findValuesAsText("id"))
          .containsExactlyInAnyOrder("p0", "p1");
      cluster.assertRefused(ada, "GET clusters?" + interim, "", 404, "no interim result");
    }
  }
}
