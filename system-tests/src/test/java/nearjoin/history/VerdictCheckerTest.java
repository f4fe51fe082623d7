package nearjoin.history;

import static nearjoin.history.Violation.Kind.LOST_VERDICT;
import static nearjoin.history.Violation.Kind.NOT_ERASED;
import static nearjoin.history.Violation.Kind.WRONG_RESULT;
import static nearjoin.history.Violation.Kind.WRONG_VERDICT;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.history.ReviewService.Standing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Run 2 has a's record rewritten with the same tokens, and run 3 with one more. */
class VerdictCheckerTest {
  private static final Pair EQUAL = Pair.of("a", "1", "b", "1", 4, 4);
  private static final Pair JUDGED = EQUAL.withoutScore();
  private static final Pair FOUR_OF_FIVE = Pair.of("a", "1", "b", "1", 4, 5);

  private final History history = new History(List.of("a", "b"));
  private String note;

  @BeforeEach
  void threeRunsAndAVerdictOnTheFirst() {
    write("b", 0, "P Q R S");
    List<String> versions = List.of("P Q R S", "S R Q P", "P Q R S T");
    for (int run = 1; run <= versions.size(); run++) {
      write("a", run, versions.get(run - 1));
      history.started(run, history.asking());
      Map<String, Long> cutoffs = Map.of("a", (long) run, "b", 1L);
      history.finished(new RunFacts(run, "", new BigDecimal("0.8"), cutoffs, 2, 1));
    }
    note = history.verdicts.sending(JUDGED, 1, "");
    history.verdicts.acknowledged(JUDGED, List.of(), note);
  }

  @Test
  void acceptsAVerdictThatIsCarriedOrWaitsToBeAndThenLapses() {
    read(1, Optional.of(note), note);
    read(2, new Standing(true, 0, Optional.empty(), true, List.of(note)));
    read(2, Optional.of(note), note);
    read(3, Optional.empty(), note);
    assertThat(kinds()).isEmpty();
  }

  @Test
  void findsAVerdictThatIsGoneBlankOrHidden() {
    read(1, Optional.empty());
    read(1, Optional.of(""), "");
    read(1, Optional.empty(), note);
    read(2, Optional.empty(), note);
    read(1, new Standing(true, 0, Optional.empty(), true, List.of(note)));
    assertThat(kinds()).hasSize(5).containsOnly(LOST_VERDICT);
  }

  @Test
  void findsAWriteOverOneThatItsAuditorHadNotSeen() {
    history.verdicts.acknowledged(JUDGED, List.of(), history.verdicts.sending(JUDGED, 1, ""));
    assertThat(kinds()).containsExactly(LOST_VERDICT);
  }

  @Test
  void findsAVerdictOnOtherTokensAndOneThatIsSavedTwice() {
    read(3, Optional.of(note), note);
    read(1, Optional.of(note), note, note);
    assertThat(kinds()).containsExactly(WRONG_VERDICT, WRONG_VERDICT);
  }

  @Test
  void acceptsALaterRulesNoteInAnOlderRunOnlyOnItsTokensAndUntilANewerIsGiven() {
    Pair old = JUDGED.under("whole-1");
    runUnder(4, "whole-1");
    write("a", 4, "P Q R S U");
    runUnder(5, "whole-1");
    runUnder(6, "whole-2");
    String first = give(old, 5);
    String later = give(JUDGED.under("whole-2"), 6);
    List<String> notes = List.of(note, first, later);

    read(5, old, new Standing(true, 0, Optional.of(later), false, notes));
    assertThat(kinds()).isEmpty();

    read(4, old, new Standing(true, 0, Optional.of(later), false, notes));
    assertThat(kinds()).containsExactly(WRONG_VERDICT);

    notes = List.of(note, first, later, give(old, 5));
    read(5, old, new Standing(true, 0, Optional.of(later), false, notes));
    read(5, old, new Standing(true, 0, Optional.empty(), true, notes));
    assertThat(kinds()).containsExactly(WRONG_VERDICT, LOST_VERDICT, LOST_VERDICT);
  }

  @Test
  void findsAVerdictThatOneRuleShowsAndAnotherDoesNot() {
    runUnder(4, "whole-1", "whole-2");
    String given = give(JUDGED.under("whole-1"), 4);
    List<String> notes = List.of(note, given);

    read(4, JUDGED.under("whole-2"), new Standing(true, 0, Optional.of(given), false, notes));
    assertThat(kinds()).isEmpty();

    read(4, JUDGED.under("whole-2"), new Standing(true, 0, Optional.empty(), false, notes));
    assertThat(kinds()).containsExactly(LOST_VERDICT);
  }

  @Test
  void letsARunLackARecordOnlyOnceItsErasureIsAskedFor() {
    history.read("a", 3, new Service.Reading(3, List.of()));
    history.erasing("a/1");
    history.read("b", 3, new Service.Reading(3, List.of()));
    history.read("b", 3, new Service.Reading(3, List.of(FOUR_OF_FIVE)));
    read(1, Optional.of(""), "");
    assertThat(kinds()).containsExactly(WRONG_RESULT);
  }

  @Test
  void findsAPairANoteAndAWordThatOutlastAnErasure() {
    history.erasing("a/1");
    history.erased("a/1");
    history.read("a", 3, new Service.Reading(3, List.of(FOUR_OF_FIVE)));
    read(1, Optional.of(note), note);
    history.searched("a/1", List.of("store"));
    assertThat(kinds()).containsExactly(NOT_ERASED, NOT_ERASED, NOT_ERASED);
  }

  private void write(String office, int serial, String text) {
    Edit edit = new Edit(serial, "1", false, List.of(text.split(" ", -1)));
    long sequence = history.sending(office, List.of(edit));
    history.acknowledged(office, sequence, sequence);
  }

  private void read(long run, Optional<String> shown, String... notes) {
    read(run, new Standing(true, 0, shown, false, List.of(notes)));
  }

  private void runUnder(long run, String... rules) {
    history.rulesSet(Stream.of(rules).map(it -> new ModelRule(it, Edit.SORTS, null)).toList());
    History.Request request = history.asking();
    history.started(run, request);
    int pairs =
        BruteForce.pairs(Map.of("a", history.live("a"), "b", history.live("b")), request).size();
    history.finished(
        new RunFacts(run, "", new BigDecimal("0.8"), request.acknowledged(), 2, pairs));
  }

  private String give(Pair pair, long run) {
    String sent = history.verdicts.sending(pair, run, "");
    history.verdicts.acknowledged(pair, history.verdicts.known(pair), sent);
    return sent;
  }

  private void read(long run, Standing standing) {
    read(run, JUDGED, standing);
  }

  private void read(long run, Pair pair, Standing standing) {
    VerdictRecord.Read read =
        new VerdictRecord.Read(
            "a", run, pair, history.verdicts.known(pair), history.erased(), standing);
    history.verdicts.read(read);
  }

  private List<Violation.Kind> kinds() {
    return Checker.check(history).stream().map(Violation::kind).toList();
  }
}
