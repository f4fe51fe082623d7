package nearjoin.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import nearjoin.records.store.RecordStore;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.Review;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.Reading;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.store.VerdictStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pair was confirmed under revision 0, which took a lone T for 1. Its judged text is gone. */
class RevisedTokeniserTest {
  @TempDir Path folder;

  @Test
  void theVerdictHoldsWhereTheNewRevisionMakesTheJudgedTokens() throws Exception {
    assertThat(afterARewrite("unit 7", "7 unit")).isEqualTo("duplicate");
  }

  @Test
  void itIsPendingWhereOnlyTheOldRevisionMakesThem() throws Exception {
    assertThat(afterARewrite("1", "T")).isEqualTo("pending");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"T | 1", "f | 0", "[\"unit\",\"T\"] | 1 unit"})
  void itIsPendingAfterARewriteThatTheOldRevisionMayHaveHidden(String judged, String now)
      throws Exception {
    assertThat(afterARewrite(judged, now)).isEqualTo("pending");
  }

  @ParameterizedTest
  @CsvSource({
    "unit 7, 7 unit, duplicate",
    "at 09:05:00.000, 09:05:00.000 at, duplicate",
    "at 09:05:00.000, at 10:05:00.000, ''"
  })
  void trimmingTimesLosesNoVerdictOfRevisionOne(String judged, String now, String finding)
      throws Exception {
    assertThat(afterARewrite(1, judged, now)).isEqualTo(finding);
  }

  private String afterARewrite(String judged, String now) throws Exception {
    return afterARewrite(0, judged, now);
  }

  private String afterARewrite(int revision, String judged, String now) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      for (String office : List.of("a", "b")) {
        cluster.put(office, "p", "k l m n o p q r s u v w", judged);
      }
      cluster.nodes.completeRun("a");
      Review review = Review.at(cluster.nodes, "a");
      Occurrence pair =
          new RunSubjects(review.pinned().report(), review.pinned().result())
              .occurrence(review.withId("p"));
      Fact.Basis old =
          new Fact.Basis(
              1, Reading.of(pair.reading().settings().inRevision(revision)), pair.basis().shares());
      Verdict verdict = new Verdict(Verdict.Finding.DUPLICATE, "", "ada", Instant.EPOCH, 1, null);
      VerdictStore verdicts = cluster.nodes.control("a").verdicts();
      verdicts.append(
          verdicts.view(),
          1,
          List.of(
              new VerdictEvent(
                  pair.subject().key(),
                  VerdictEvent.Kind.GIVEN,
                  pair.subject().versions(),
                  0,
                  2,
                  pair.names(),
                  1,
                  "ada",
                  Instant.EPOCH,
                  verdict,
                  pair.rule(),
                  List.of(old))));
      TestCluster.await("the digests are stored", () -> StoredWords.areAllRecorded(verdicts));

      cluster.put("b", "p", "k l m n o p q r s u v w", now);
      cluster.delete("b", "d2");
      RecordStore store = cluster.nodes.node("b").store();
      if (!store.retainFrom(store.position())) {
        throw new IllegalStateException("The judged text is still there.");
      }
      cluster.nodes.completeRun("a");
      JsonNode answer = cluster.get("verdicts?run=2&office_a=a&id_a=p&office_b=b&id_b=p");
      return answer.path("pending").asBoolean()
          ? "pending"
          : answer.at("/verdict/finding").asText();
    }
  }
}
