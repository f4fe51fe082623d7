package nearjoin.history;

import static nearjoin.history.Violation.Kind.LOST_WRITE;
import static nearjoin.history.Violation.Kind.STALE_READ;
import static nearjoin.history.Violation.Kind.UNPUBLISHED_READ;
import static nearjoin.history.Violation.Kind.WRONG_CUTOFF;
import static nearjoin.history.Violation.Kind.WRONG_INTERIM;
import static nearjoin.history.Violation.Kind.WRONG_RESULT;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test spoils a good history of two runs in one way. */
class CheckerTest {
  private static final BigDecimal THRESHOLD = new BigDecimal("0.8");
  private static final Pair FOUR_OF_FIVE = Pair.of("a", "1", "b", "1", 4, 5);
  private static final Pair EQUAL = Pair.of("a", "2", "b", "1", 4, 4);

  private final History history = new History(List.of("a", "b"));

  @BeforeEach
  void twoGoodRuns() {
    write("a", new Edit(1, "1", false, List.of("P", "Q", "R", "S", "T")));
    write("b", new Edit(2, "1", false, List.of("P", "Q", "R", "S")));
    complete(1, Map.of("a", 1L, "b", 1L), 2, 1);
    read(1, FOUR_OF_FIVE);
    write("a", new Edit(3, "1", true, List.of()));
    write("a", new Edit(4, "2", false, List.of("S", "R", "Q", "P")));
    complete(2, Map.of("a", 3L, "b", 1L), 2, 1);
    read(2, EQUAL);
    history.audited("a", Map.of("2", "{\"id\":\"2\",\"f4\":\"S R Q P\"}"));
  }

  @Test
  void acceptsTheGoodHistory() {
    assertThat(kinds()).isEmpty();
  }

  @Test
  void acceptsAnOlderRunFromAReadThatBeganBeforeTheNewerWasSeen() {
    history.read("a", 1, new Service.Reading(1, List.of(FOUR_OF_FIVE)));
    assertThat(kinds()).isEmpty();
  }

  @Test
  void findsMissingRepeatedMixedAndMisscoredPairs() {
    read(2);
    read(2, EQUAL, EQUAL);
    read(2, EQUAL, FOUR_OF_FIVE);
    read(2, Pair.of("a", "2", "b", "1", 4, 5));
    assertThat(kinds()).containsExactly(WRONG_RESULT, WRONG_RESULT, WRONG_RESULT, WRONG_RESULT);
  }

  @Test
  void findsAnOldRunOrNoneReadAfterANewerOne() {
    read(1, FOUR_OF_FIVE);
    read(History.NO_RUN);
    assertThat(kinds()).containsExactly(STALE_READ, STALE_READ);
  }

  @Test
  void findsAReadOfAFailedRun() {
    history.finished(RunFacts.failed(3, "deadline"));
    read(3, EQUAL);
    assertThat(kinds()).containsExactly(UNPUBLISHED_READ);
  }

  @Test
  void findsACutoffBeforeAnAcknowledgedWrite() {
    complete(3, Map.of("a", 1L, "b", 1L), 2, 1);
    assertThat(kinds()).containsExactly(WRONG_CUTOFF);
  }

  @Test
  void findsASkippedOffice() {
    history.joined("c");
    complete(3, Map.of("a", 3L, "b", 1L), 2, 1);
    assertThat(kinds()).containsExactly(WRONG_CUTOFF);
  }

  @Test
  void findsAWrongCountThatNobodyRead() {
    complete(3, Map.of("a", 3L, "b", 1L), 2, 0);
    assertThat(kinds()).containsExactly(WRONG_RESULT);
  }

  @Test
  void findsALostRecordAndAReusedSequenceNumber() {
    history.audited("b", Map.of());
    history.acknowledged("b", history.sending("b", List.of(new Edit(5, "2", false, List.of()))), 1);
    assertThat(kinds()).containsExactly(LOST_WRITE, LOST_WRITE);
  }

  @ParameterizedTest
  @CsvSource({
    "true,0,5,true",
    "true,0,7,false",
    "true,1,5,true",
    "true,1,6,false",
    "true,1,7,true",
    "true,1,9,false",
    "true,2,9,true",
    "false,1,7,false"
  })
  void onlyAnUnansweredDeletionMayBeLoggedAgainOnceAndWhole(
      boolean deletes, int failures, long found, boolean right) {
    List<Edit> batch =
        List.of(new Edit(5, "2", deletes, List.of()), new Edit(6, "3", deletes, List.of()));
    long expected = history.sending("a", batch);
    for (int i = 0; i < failures; i++) {
      history.unanswered("a", batch);
    }
    history.acknowledged("a", expected, found);
    assertThat(kinds()).isEqualTo(right ? List.of() : List.of(LOST_WRITE));
  }

  @ParameterizedTest
  @CsvSource({"9,true", "1,false"})
  void aLateDeletionMayBeLoggedUnlessItsRecordIsBack(String written, boolean right) {
    history.unanswered("a", List.of(new Edit(3, "1", true, List.of())));
    write("a", new Edit(5, written, false, List.of("X")));
    history.acknowledged(
        "a", history.sending("a", List.of(new Edit(6, "8", false, List.of("Y")))), 6);
    assertThat(kinds()).isEqualTo(right ? List.of() : List.of(LOST_WRITE));
  }

  @Test
  void acceptsAnInterimPairWithAnAbsentOfficeAsOfTheBase() {
    write("a", new Edit(5, "2", true, List.of()));
    interim(Map.of("a", 4L, "b", 1L), Set.of("b"), EQUAL);
    assertThat(kinds()).isEmpty();
  }

  @Test
  void findsInterimPairsThatAreRepeatedOlderThanTheBaseOrLost() {
    interim(Map.of("a", 3L, "b", 1L), Set.of("b"), EQUAL, EQUAL);
    interim(Map.of("a", 3L, "b", 1L), Set.of("b"), EQUAL, FOUR_OF_FIVE);
    interim(Map.of("a", 3L, "b", 1L), Set.of("b"));
    assertThat(kinds()).containsExactly(WRONG_INTERIM, WRONG_INTERIM, WRONG_INTERIM);
  }

  @Test
  void findsThatACorrectedRecordHasLostItsPairWithAnAbsentOffice() {
    Edit published = history.live("a", 3).get(Pair.idOf(EQUAL.first()));
    write("a", new Edit(5, published.id(), false, published.tokens()));
    interim(Map.of("a", 4L, "b", 1L), Set.of("b"));
    assertThat(kinds()).containsExactly(WRONG_INTERIM);
  }

  @Test
  void findsAnInterimResultThatLacksMoreThanItSays() {
    write("a", new Edit(5, "3", false, List.of("P", "Q", "R", "S")));
    interim(Map.of("a", 4L, "b", 1L), Set.of(), EQUAL);
    interim(Map.of("a", 3L, "b", 1L), Set.of(), EQUAL);
    assertThat(kinds()).containsExactly(WRONG_INTERIM, WRONG_CUTOFF);
  }

  @Test
  void findsAnInterimResultThatIsReadAsTheLatestOrAfterItsRunIsPublished() {
    write("a", new Edit(5, "3", false, List.of("P", "Q", "R", "S")));
    complete(3, Map.of("a", 4L, "b", 1L), 3, 2);
    read(3, EQUAL);
    interim(Map.of("a", 4L, "b", 1L), Set.of("b"), EQUAL);
    assertThat(kinds()).containsExactly(WRONG_RESULT, STALE_READ);
  }

  private void interim(Map<String, Long> cutoffs, Set<String> lacking, Pair... pairs) {
    history.started(3, history.asking());
    history.read(
        "a",
        history.newestSeen(),
        history.erased(),
        new InterimReading(3, 2, cutoffs, lacking, Set.of(), List.of(pairs)));
  }

  private void write(String office, Edit edit) {
    long sequence = history.sending(office, List.of(edit));
    history.acknowledged(office, sequence, sequence);
  }

  private void complete(long run, Map<String, Long> cutoffs, long records, long pairs) {
    history.started(run, history.asking());
    history.finished(new RunFacts(run, "", THRESHOLD, cutoffs, records, pairs));
  }

  private void read(long run, Pair... pairs) {
    history.read("a", history.newestSeen(), new Service.Reading(run, List.of(pairs)));
  }

  private List<Violation.Kind> kinds() {
    return Checker.check(history).stream().map(Violation::kind).toList();
  }
}
