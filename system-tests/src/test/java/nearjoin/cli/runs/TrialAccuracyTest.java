package nearjoin.cli.runs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.Main;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two offices have the same 400 owners, under the same ids. One rule finds 100 of them. The other
 * pairs 40 more with each other, and the rest have nothing in common.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TrialAccuracyTest {
  private static final double RECALL = 140 / 400.0;
  private static final double PRECISION = 140 / (100 + 40 * 40.0);

  private InProcessCluster cluster;
  private Path folder;
  private Path answers;

  @BeforeAll
  void loadAndAnswerQuestions(@TempDir Path scratch) throws Exception {
    folder = scratch;
    Path files = Files.createDirectory(folder.resolve("files"));
    Files.writeString(files.resolve(NORTH + ".csv"), owners("north"));
    Files.writeString(files.resolve(SOUTH + ".csv"), owners("south"));
    cluster = new InProcessCluster(folder);
    cluster.run("load", files).succeeded();
    String rules =
        """
        [{"name": "name", "fields": ["name"]}, {"name": "town", "fields": ["town"]}]
        """;
    cluster.run("rules", Files.writeString(folder.resolve("rules.json"), rules)).succeeded();

    answers = folder.resolve("answers.csv");
    var out = new ByteArrayOutputStream();
    var in = new ByteArrayInputStream("n\n".repeat(100).getBytes(UTF_8));
    String[] ask = {"trial", "--ask=100", "--seed=1", "--labels=" + answers, "--cluster=" + folder};
    assertThat(Main.run(in, out, out, ask)).as("%s", out).isZero();
    Files.writeString(
        answers, Files.readString(answers).replaceAll("(,(\\d+)," + SOUTH + ",\\2),no", "$1,yes"));
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void answersToQuestionsOnlyBoundTheRecall() throws Exception {
    JsonNode accuracy = accuracy("trial", "--json", "--labels", answers);

    assertHolds(accuracy.path("recall"), RECALL);
    assertHolds(accuracy.at("/thresholds/name/2/recall"), 100 / 400.0);
    assertThat(cluster.run("trial", "--labels", answers).out()).contains("a recall of at most");
  }

  @Test
  void eachRuleWeighsByItsPairsAndNotByItsQuestions() throws Exception {
    JsonNode precision = accuracy("trial", "--json", "--labels", answers).path("precision");

    assertHolds(precision, PRECISION);
    assertThat(precision.path("high").asDouble()).isLessThan(0.3);
  }

  @Test
  void aRandomSampleOfDuplicatesGivesTheRecall() throws Exception {
    Path sample =
        Files.writeString(
            folder.resolve("sample.csv"),
            IntStream.range(0, 100)
                .mapToObj(it -> "%s,%d,%s,%2$d,yes\n".formatted(NORTH, 4 * it, SOUTH))
                .collect(Collectors.joining("", "office_a,id_a,office_b,id_b,same\n", "")));

    JsonNode recall =
        accuracy("trial", "--json", "--labels", sample, "--random-labels").path("recall");

    assertHolds(recall, RECALL);
    assertThat(recall.path("low").asDouble()).isGreaterThan(0.25);
    assertThat(cluster.run("trial", "--labels", sample, "--random-labels", "--ask=1").err())
        .contains("no random sample");
  }

  @Test
  void noHeapIsAdvisedForMorePairsThanARunCanAdd() {
    assertThat(cluster.run("trial", "--records=2400000000", "--offices=600").succeeded().out())
        .doesNotContainPattern("\\d{4}\\.\\d GB of heap")
        .contains("Load more offices");
  }

  private JsonNode accuracy(Object... command) throws Exception {
    return cluster.run(command).succeeded().json().path("accuracy");
  }

  private static void assertHolds(JsonNode share, double truth) {
    assertThat(truth).isBetween(share.get("low").asDouble(), share.get("high").asDouble());
  }

  private static String owners(String spelling) {
    return IntStream.range(0, 400)
        .mapToObj(
            id ->
                "%d,%s%d,%s\n"
                    .formatted(id, id < 100 ? "owner" : spelling, id, id < 360 ? "" : "Lyme"))
        .collect(Collectors.joining("", "id,name,town\n", ""));
  }
}
