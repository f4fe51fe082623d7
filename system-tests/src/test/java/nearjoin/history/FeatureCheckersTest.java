package nearjoin.history;

import static nearjoin.history.Violation.Kind.BEYOND_SCOPE;
import static nearjoin.history.Violation.Kind.LOST_LINK;
import static nearjoin.history.Violation.Kind.LOST_MESSAGE;
import static nearjoin.history.Violation.Kind.NOT_ERASED;
import static nearjoin.history.Violation.Kind.STALE_READ;
import static nearjoin.history.Violation.Kind.UNPUBLISHED_READ;
import static nearjoin.history.Violation.Kind.WRONG_ENTITIES;
import static nearjoin.history.Violation.Kind.WRONG_FEED;
import static nearjoin.history.Violation.Kind.WRONG_ID;
import static nearjoin.history.Violation.Kind.WRONG_MESSAGE;
import static nearjoin.history.Violation.Kind.WRONG_SEARCH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import nearjoin.common.json.Json;
import nearjoin.history.EntityChecker.Change;
import nearjoin.history.EntityChecker.Export;
import nearjoin.history.EntityChecker.Replay;
import nearjoin.history.WebhookListener.Delivery;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants one fault at a time in a good history. Run 1 has one pair, run 2 two, and run 3 fails. */
class FeatureCheckersTest {
  private static final History.Erased NONE = new History.Erased(Set.of(), Set.of());
  private static final List<String> ONES = List.of("a/1", "b/1");
  private static final List<String> TWOS = List.of("a/2", "b/2");
  private static final List<String> ALL = List.of("a/1", "b/1", "a/2", "b/2");
  private static final Links.Ends BRIDGE = Links.Ends.of("a/1", "a/2");
  private static final Export FIRST = export(1, Map.of("x", ONES));
  private static final Export SECOND = export(2, Map.of("x", ONES, "y", TWOS));

  private final History history = new History(List.of("a", "b"));
  private final Links links = new Links();
  private final Separations separations = new Separations();
  private long beforeRunTwo;

  @BeforeEach
  void threeRuns() {
    addPairAndRun(1);
    beforeRunTwo = history.moment();
    addPairAndRun(2);
    history.finished(RunFacts.failed(3, "deadline"));
  }

  @Test
  void findsEntitiesThatAreMissingJoinedOrOfAnotherRun() {
    assertThat(exports(FIRST, SECOND, SECOND)).isEmpty();
    assertThat(exports(export(2, FIRST.entities()))).containsOnly(WRONG_ENTITIES);
    assertThat(exports(export(1, SECOND.entities()))).containsOnly(WRONG_ENTITIES);
    assertThat(exports(export(2, Map.of("x", ALL)))).containsOnly(WRONG_ENTITIES);
    assertThat(exports(export(3, SECOND.entities()))).containsOnly(UNPUBLISHED_READ);
    assertThat(exports(new Export("a", 2, NONE, 1, "", FIRST.entities()))).containsOnly(STALE_READ);
    assertThat(exports(new Export("a", 2, NONE, 0, "", Map.of()))).containsOnly(STALE_READ);
  }

  @Test
  void findsAnErasedRecordInAnEntity() {
    var erased = new History.Erased(Set.of("a/1"), Set.of("a/1"));
    assertThat(exports(new Export("a", 1, erased, 1, "", Map.of("x", List.of("b/1"))))).isEmpty();
    assertThat(exports(new Export("a", 1, erased, 1, "", FIRST.entities())))
        .containsOnly(NOT_ERASED);
  }

  @Test
  void findsIdsThatChangeMoveOrDifferBetweenVoters() {
    assertThat(exports(FIRST, export(2, Map.of("z", ONES, "y", TWOS)))).containsOnly(WRONG_ID);
    assertThat(exports(FIRST, export(2, Map.of("y", ONES, "x", TWOS))))
        .containsExactly(WRONG_ID, WRONG_ID);
    assertThat(exports(SECOND, export(2, Map.of("x", ONES, "z", TWOS)))).containsOnly(WRONG_ID);
  }

  @Test
  void findsAnIdThatReturnsAfterAMerge() {
    bridge().withdrawn = history.moment();
    links.lives.get(BRIDGE).newestSeenBeforeWithdrawal = 2;
    run(4, 2);
    Export merged = export(2, Map.of("x", ALL));
    Export parted = export(4, SECOND.entities());
    assertThat(exports(FIRST, merged, parted)).isEmpty();
    assertThat(exports(FIRST, export(2, Map.of("z", ALL)), parted)).containsOnly(WRONG_ID);
    List<Replay> feed =
        List.of(
            new Replay(SECOND, List.of(change("merged", "y", "x", TWOS)), merged),
            new Replay(merged, List.of(change("split", "x", "y", TWOS)), parted));
    assertThat(kinds(EntityChecker.check(runs(), links, separations, List.of(), feed)))
        .containsOnly(WRONG_ID);
  }

  @Test
  void findsAFeedThatLacksAChange() {
    assertThat(feed(change("created", "y", "", TWOS))).isEmpty();
    assertThat(feed()).containsOnly(WRONG_FEED);
    assertThat(feed(change("joined", "x", "", TWOS))).containsOnly(WRONG_FEED);
  }

  @Test
  void findsALinkOrAWithdrawalThatIsLost() {
    Links.Life life = bridge();
    assertThat(exports(FIRST, export(2, Map.of("x", ALL)))).isEmpty();
    assertThat(exports(SECOND)).containsOnly(WRONG_ENTITIES);
    assertThat(listing(BRIDGE)).isEmpty();
    assertThat(listing()).containsOnly(LOST_LINK);
    life.withdrawalSent = history.moment();
    life.withdrawn = history.moment();
    assertThat(listing()).isEmpty();
    assertThat(listing(BRIDGE)).containsOnly(LOST_LINK);
  }

  @Test
  void findsADistinctVerdictThatIsIgnoredOrOutlastsItsWithdrawal() {
    Links.Life life = distinct();
    Export parted = export(2, Map.of("y", TWOS));
    assertThat(exports(FIRST, parted)).isEmpty();
    assertThat(exports(SECOND)).containsOnly(WRONG_ENTITIES);
    assertThat(exports(export(1, Map.of()))).containsOnly(WRONG_ENTITIES);
    life.newestSeenBeforeWithdrawal = 1;
    life.withdrawn = beforeRunTwo;
    assertThat(exports(SECOND)).isEmpty();
    assertThat(exports(parted)).containsOnly(WRONG_ENTITIES);
  }

  @Test
  void aDistinctVerdictMustOutlastARewriteButNoNewWord() {
    distinct();
    for (String office : history.members()) {
      var _ =
          history.sending(
              office,
              List.of(
                  new Edit(3, "1", false, List.of("W1")), new Edit(4, "1", false, List.of("W3"))));
    }
    run(4, 3);
    assertThat(exports(export(4, SECOND.entities()))).containsOnly(WRONG_ENTITIES);
    run(5, 4);
    assertThat(exports(export(5, SECOND.entities()))).isEmpty();
    assertThat(exports(export(5, Map.of("y", TWOS)))).containsOnly(WRONG_ENTITIES);
  }

  @Test
  void findsAConflictThatIsHiddenOrInvented() {
    var listed = new Separator.Conflicts(2, List.of(ALL), List.of(ALL));
    var unlisted = new Separator.Conflicts(2, List.of(ALL), List.of());
    assertThat(Separator.check(runs(), separations, unlisted)).isEmpty();
    assertThat(kinds(Separator.check(runs(), separations, listed))).containsOnly(WRONG_ENTITIES);
    distinct();
    assertThat(Separator.check(runs(), separations, listed)).isEmpty();
    assertThat(kinds(Separator.check(runs(), separations, unlisted))).containsOnly(WRONG_ENTITIES);
  }

  @Test
  void findsALimitedAuditorWhoSeesTooMuchOrTooLittle() {
    Set<Pair> pairs = Set.of(Pair.of("a", "1", "b", "1", 1, 1));
    assertThat(view("a", pairs, ONES, BRIDGE)).isEmpty();
    assertThat(view("a", Set.of(), ONES)).containsOnly(Violation.Kind.WRONG_RESULT);
    assertThat(view("a", pairs, ALL)).containsOnly(BEYOND_SCOPE);
    assertThat(view("b", pairs, ONES, BRIDGE)).containsOnly(BEYOND_SCOPE);
    assertThat(view("c", pairs, List.of())).containsOnly(BEYOND_SCOPE);
    List<Export> full = List.of(FIRST);
    List<Export> own = List.of(export(1, Map.of("x", List.of("a/1"))));
    assertThat(EntityChecker.checkLimited(runs(), "a", full, own, List.of())).isEmpty();
    assertThat(kinds(EntityChecker.checkLimited(runs(), "a", full, full, List.of())))
        .containsOnly(WRONG_ENTITIES);
    var search =
        new Searcher.Search(
            List.of("W1"), 2, NONE, 2, List.of(List.of("a/1", "")), false, Set.of("b"));
    assertThat(Searcher.check(runs(), search, "a"::equals)).isEmpty();
    assertThat(kinds(Searcher.check(runs(), search, "b"::equals))).containsOnly(WRONG_SEARCH);
  }

  @Test
  void findsASearchThatLacksMoreThanItSaysOrAddsARecord() {
    assertThat(search(ONES, Set.of())).isEmpty();
    assertThat(search(List.of("a/1"), Set.of("b"))).isEmpty();
    assertThat(search(List.of("a/1"), Set.of("a"))).containsOnly(WRONG_SEARCH);
    assertThat(search(ALL, Set.of())).containsOnly(WRONG_SEARCH);
    assertThat(search(List.of("a/1", "b/1", "b/1"), Set.of())).containsOnly(WRONG_SEARCH);
  }

  @Test
  void theLastSearchMustReachEveryOfficeAndFindARecordWhileAnyHasAPair() {
    assertThat(isConclusive(ONES, Set.of())).isTrue();
    assertThat(isConclusive(List.of("a/1"), Set.of("b"))).isFalse();
    assertThat(isConclusive(List.of(), Set.of())).isFalse();
    run(4, 0);
    assertThat(isConclusive(List.of(), Set.of())).isTrue();
    assertThat(isConclusive(List.of(), Set.of("b"))).isFalse();
  }

  @Test
  void findsMessagesThatAreLostOrUntrue() {
    JsonNode end = body("run.complete", 2, 2);
    Delivery refused = new Delivery("2", end, true, false);
    Delivery taken = new Delivery("2", end, true, true);
    assertThat(messages(refused, taken, taken)).isEmpty();
    assertThat(messages(refused)).containsOnly(LOST_MESSAGE);
    assertThat(messages(new Delivery("2", end, false, true))).containsOnly(WRONG_MESSAGE);
    assertThat(messages(new Delivery("1", end, true, true))).containsOnly(WRONG_MESSAGE);
    assertThat(messages(refused, new Delivery("9", end, true, true))).containsOnly(WRONG_MESSAGE);
    assertThat(messages(new Delivery("2", body("run.complete", 2, 1), true, true)))
        .containsOnly(WRONG_MESSAGE);
    assertThat(messages(taken, new Delivery("9", body("run.complete", 3, 2), true, true)))
        .containsOnly(WRONG_MESSAGE);
  }

  @Test
  void aLoadMayCountFewerChangesOnlyAfterOneThatBrokeOff() {
    var right = new LoadService.Counts(5, 4, 3, 3);
    var fewer = new LoadService.Counts(5, 1, 3, 0);
    assertThat(new FileLoader.Load("a", right, right, false).isRight()).isTrue();
    assertThat(new FileLoader.Load("a", right, fewer, true).isRight()).isTrue();
    assertThat(new FileLoader.Load("a", right, fewer, false).isRight()).isFalse();
    assertThat(new FileLoader.Load("a", fewer, right, true).isRight()).isFalse();
  }

  private void addPairAndRun(int number) {
    for (String office : history.members()) {
      Edit put = new Edit(number, Integer.toString(number), false, List.of("W" + number));
      var _ = history.sending(office, List.of(put));
    }
    run(number, number);
  }

  private void run(long run, long cutoff) {
    history.askedAt.put(run, history.moment());
    history.started(run, history.asking());
    Map<String, Long> cutoffs = Map.of("a", cutoff, "b", cutoff);
    history.finished(new RunFacts(run, "", new BigDecimal("0.8"), cutoffs, 2 * cutoff, cutoff));
  }

  private Links.Life distinct() {
    Links.Life life = new Links.Life(beforeRunTwo, 1);
    life.saved = beforeRunTwo;
    separations.verdicts.put(Links.Ends.of("a/1", "b/1"), new Separations.Verdict(1, "", life));
    return life;
  }

  private List<Violation.Kind> view(
      String office, Set<Pair> pairs, List<String> records, Links.Ends... listed) {
    var view = new LimitedAuditor.View(1, NONE, pairs, Set.copyOf(records), Set.of(listed));
    return kinds(LimitedAuditor.check(runs(), links, office, view));
  }

  private Links.Life bridge() {
    Links.Life life = new Links.Life(beforeRunTwo, 1);
    life.saved = beforeRunTwo;
    links.lives.put(BRIDGE, life);
    return life;
  }

  private List<Violation.Kind> exports(Export... exports) {
    return kinds(EntityChecker.check(runs(), links, separations, List.of(exports), List.of()));
  }

  private List<Violation.Kind> feed(Change... changes) {
    Replay replay = new Replay(FIRST, List.of(changes), SECOND);
    return kinds(EntityChecker.check(runs(), links, separations, List.of(), List.of(replay)));
  }

  private List<Violation.Kind> listing(Links.Ends... listed) {
    links.listings.clear();
    links.listings.add(
        new Links.Listing("a", history.moment(), history.moment(), NONE, Set.of(listed)));
    return kinds(links.check());
  }

  private List<Violation.Kind> search(List<String> found, Set<String> absent) {
    return kinds(Searcher.check(runs(), searchWith(found, absent)));
  }

  private boolean isConclusive(List<String> found, Set<String> absent) {
    return Searcher.isConclusive(runs(), searchWith(found, absent));
  }

  private static Searcher.Search searchWith(List<String> found, Set<String> absent) {
    List<List<String>> rows = found.stream().map(it -> List.of(it, "")).toList();
    return new Searcher.Search(List.of("W1"), 2, NONE, 2, rows, false, absent);
  }

  private List<Violation.Kind> messages(Delivery... ofRunTwo) {
    List<Delivery> all = new ArrayList<>();
    all.add(new Delivery("1", body("run.complete", 1, 1), true, true));
    all.add(new Delivery("3", body("run.failed", 3, 0), true, true));
    all.addAll(List.of(ofRunTwo));
    return kinds(WebhookListener.check(runs(), all));
  }

  private RightRuns runs() {
    return new RightRuns(history);
  }

  private static JsonNode body(String type, long run, long pairs) {
    return Json.MAPPER.valueToTree(
        Map.of("type", type, "data", Map.of("run", run, "pairs", pairs)));
  }

  private static Export export(long run, Map<String, List<String>> entities) {
    return new Export("a", History.NO_RUN, NONE, run, "", entities);
  }

  private static Change change(String kind, String entity, String into, List<String> records) {
    return new Change(kind, entity, into, records, Optional.empty());
  }

  private static List<Violation.Kind> kinds(List<Violation> violations) {
    return violations.stream().map(Violation::kind).toList();
  }
}
