package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import nearjoin.server.api.AuditedCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultCommandsTest {
  private static final String HEADER = "office_a,id_a,office_b,id_b,overlap,union,jaccard";

  private AuditedCluster cluster;
  private Path secretFile;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder);
    secretFile = Files.writeString(folder.resolve("secret"), cluster.secret);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void pairsStreamsARunAndWhatChangedSinceItsBase() throws Exception {
    String first = run("pairs").out();
    assertThat(first.lines())
        .containsExactlyInAnyOrder(
            HEADER,
            "a,d1,b,d2,12,14,0.8571",
            "a,d1,c,d3,13,13,1.0000",
            "b,d2,c,d3,12,14,0.8571",
            "a,\"=1+1,\"\"<b>&#/é\",d,007,1,1,1.0000");
    assertThat(run("pairs", "--new").out()).isEqualTo(first);

    cluster.put("b", "d2", "parcel", "Nothing is like this");
    cluster.put("c", "d3", "deed", AuditedCluster.DEED + "Maier");
    cluster.nodes.completeRun("a");

    assertThat(run("pairs", "--new").out().lines())
        .containsExactly(HEADER, "b,d2,d,alone,5,5,1.0000");
    assertThat(run("pairs", "--gone").out().lines())
        .containsExactlyInAnyOrder(HEADER, "a,d1,b,d2,12,14,0.8571", "b,d2,c,d3,12,14,0.8571");
    assertThat(run("pairs", "--new", "--format", "jsonl").json().path("id_b").asText())
        .isEqualTo("alone");
    assertThat(run("pairs", "--run", "1").out()).isEqualTo(first);
  }

  @Test
  void clustersAndPartnersArePagedAndFiltered() throws Exception {
    Cli.Outcome firstPage = run("clusters", "--limit", "1");
    assertThat(firstPage.out().lines())
        .hasSize(2)
        .last()
        .asString()
        .containsSubsequence("new", "3", "3", "85-100%", "d1", "a, b, c");
    assertThat(firstPage.err()).contains("1 of 2 clusters", "--run 1 --offset 1");
    assertThat(run("clusters", "--office", "d", "--json").json().at("/items/0/first/id").asText())
        .isEqualTo(AuditedCluster.HOSTILE_ID);
    assertThat(run("clusters", "--office", "d", "--kind", "deed", "--json").json().path("items"))
        .isEmpty();

    assertThat(run("partners", "a", "d1").out())
        .containsSubsequence("d3", "1.0000", "d2", "0.8571");
    assertThat(run("partners", "a", AuditedCluster.HOSTILE_ID).out()).contains("007");
    assertThat(run("partners", "d", "alone").err()).contains("0 of 0 partners");
  }

  private Cli.Outcome run(String... words) {
    Stream<Object> reach = Stream.of("--url", cluster.url, "--credential-file", secretFile);
    return Cli.run(Stream.concat(Arrays.stream(words), reach).toArray()).succeeded();
  }
}
