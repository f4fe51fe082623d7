package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import nearjoin.cli.Cli;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.SideBySide;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class SearchTest {
  @TempDir Path folder;
  private AuditedCluster cluster;

  @BeforeEach
  void start() throws Exception {
    cluster = new AuditedCluster(folder);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void itFindsPairedRecordsThatHaveAllWords_howeverTheyAreSpelt() throws Exception {
    assertThat(ids("renee o’brien")).containsExactly("d1", "d2", "d3");
    assertThat(ids("MEIER 1250")).containsExactly("d1", "d3");
    assertThat(ids("14")).containsExactly("d1", "d2", "d3");
    assertThat(ids("007")).containsExactly("007");
    assertThat(ids("Meier Meyer")).isEmpty();
    assertThat(ids("Mei")).isEmpty();
    assertThat(ids("Nothing")).as("its record is in no pair").isEmpty();
    cluster.assertRefused(cluster.secret, "POST search", "{'words':' - '}", 400, "needs a word");
    cluster.assertRefused(
        cluster.secret,
        "POST search",
        "{'words':'%s'}".formatted("a".repeat(201)),
        413,
        "at most 200");
    cluster.assertRefused(
        cluster.secret, "POST search?offset=9999", "{'words':'a'}", 413, "at most 10000");
  }

  @Test
  void eachRunIsSearchedAsOfItsCutoff_alsoInFieldsThatItDidNotCompare() throws Exception {
    cluster.runUnder(
        "[{'name':'one','fields':['text']},{'name':'two','fields':['text'],'tokeniser':'qgram:3'}]");
    cluster.put("a", "d1", "mortgage", AuditedCluster.DEED + "Meier");
    assertThat(ids("mortgage")).isEmpty();
    cluster.nodes.completeRun("a");
    cluster.delete("a", "d1");

    assertThat(search(cluster.secret, "", "mortgage").findValuesAsText("rule"))
        .containsExactly("one");
    assertThat(ids("deed")).containsOnly("d2", "d3");
    assertThat(search(cluster.secret, "run=2", "deed").findValuesAsText("id"))
        .containsOnly("d1", "d2", "d3");
  }

  @Test
  void anInterimResultIsSearchedInTheVersionsThatItPairs() throws Exception {
    cluster.put("a", AuditedCluster.HOSTILE_ID, "owner", "Someone private");
    cluster.putPairs(1);
    cluster.awaitInterimWithout("d", 5);

    assertThat(search(cluster.secret, "interim=true", "private").path("items")).isEmpty();
    JsonNode found = search(cluster.secret, "interim=true", "owner");
    assertThat(found.path("items").findValuesAsText("id"))
        .containsExactly(AuditedCluster.HOSTILE_ID);
    assertThat(found.path("absent").fieldNames()).toIterable().containsExactly("d");
  }

  @Test
  void aLimitedAuditorFindsOnlyTheirOwn_andAClerkNone() throws Exception {
    String limited = cluster.add(Credential.of("lim", Role.AUDITOR, List.of("b"), null));
    assertThat(search(limited, "", "Mill").findValuesAsText("id")).containsExactly("d2");
    assertThat(search(limited, "", "Meier").path("total").asInt()).isZero();
    cluster.assertRefused(limited, "POST search?office=a", "{'words':'Mill'}", 403, "limited to b");
    cluster.assertRefused(
        cluster.add(new Credential("cleo", Role.CLERK, "b")),
        "POST search",
        "{'words':'Mill'}",
        403,
        "may not");
    assertThat(cluster.trail).hasSize(4);
    assertThat(cluster.trail.getFirst().read()).isEqualTo(Map.of("b", List.of("d2")));
    assertThat(cluster.trail.toString()).doesNotContain("Mill", "Meier");
  }

  @Test
  void anErasedRecordIsFoundNoMore() throws Exception {
    assertThat(ids("Mill")).hasSize(3);
    cluster.erase("b", "d2");
    assertThat(ids("Mill")).containsExactly("d1", "d3");
    assertThat(ids("Meyer")).isEmpty();
  }

  @Test
  void theCommandNamesAbsentOffices_andExits5() throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), cluster.secret);
    Object[] command = {
      "search", "Mill", "Road", "--url", cluster.url, "--credential-file", secret
    };
    assertThat(Cli.run(command).succeeded().out().lines()).hasSize(4);
    cluster.nodes.stop("c");

    Cli.Outcome partial = Cli.run(command);
    assertThat(partial.exitCode()).isEqualTo(5);
    assertThat(partial.out()).contains("d1", "d2").doesNotContain("d3");
    assertThat(partial.err()).contains("could not be searched: c.");
  }

  private List<String> ids(String words) throws Exception {
    JsonNode found = search(cluster.secret, "", words);
    assertThat(found.path("absent")).isEmpty();
    return found.findValuesAsText("id");
  }

  private JsonNode search(String secret, String query, String words) throws Exception {
    return cluster.call(secret, "POST search?" + query, "{'words':'" + words + "'}");
  }
}
