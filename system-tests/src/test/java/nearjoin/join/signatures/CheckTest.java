package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.config.Timing;
import nearjoin.join.CheckResult;
import nearjoin.join.JoinedRun;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import nearjoin.records.store.Position;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks of unsaved records against brute force, in stories that say what each must lack. */
class CheckTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d");
  private static final List<String> DEED = Registry.words("deed", 30);
  private static final int IDS = 150;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  private final Random random = new Random(1);
  private SignatureRig rig;

  @AfterEach
  void stop() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({"0,1,false", "0,3,true", "3,1,true", "3,2,false"})
  void answersAreWholeNightAfterNightUnderAmendments(int hubs, int cells, boolean ruled)
      throws Exception {
    begin(hubs, cells, hubs > 0 && cells == 1, ruled);
    for (int night = 0; night < 12; night++) {
      rig.registry.randomDay(100, IDS);
      OFFICES.forEach(rig.registry::cut);
      assertThat(missingFromMany()).isEmpty();
      rig.awaitComplete(rig.begin(false, () -> OverlappingRunsTest.amend(rig, random)));
    }
  }

  @ParameterizedTest
  @CsvSource({"0,false", "3,false", "3,true"})
  void restartedNodesAnswerFromTheirFiles(int hubs, boolean sliced) throws Exception {
    begin(hubs, 1, sliced, false);
    everyNode().forEach(node -> rig.restart(node, _ -> {}));
    assertThat(missingFromMany()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyOneHubMayBeLost(boolean sliced) throws Exception {
    begin(3, 1, sliced, false);
    awaitCopies();
    for (String hub : rig.runs.hubs.keySet()) {
      rig.stop(hub);
      assertThat(missingFromMany()).as("without " + hub).isEmpty();
      rig.start(hub);
    }
    List.copyOf(rig.runs.hubs.keySet()).forEach(rig::stop);
    assertThat(missingFromMany()).containsExactly("cell 0");
  }

  @ParameterizedTest
  @CsvSource({"0,false", "3,true"})
  void anErasedOfficeIsNamedUntilTheNextRun(int hubs, boolean sliced) throws Exception {
    begin(hubs, 1, sliced, false);
    assertThat(check("a", DEED).partners()).hasSize(1);
    rig.registry.delete("c", "deed");
    rig.stores.get("c").erase("deed", rig.registry.cut("c").sequence());
    assertThat(check("a", DEED).partners()).isEmpty();
    for (String node : everyNode()) {
      rig.forget(node, "c");
    }
    assertThat(missing(check("a", DEED))).containsExactly("c");
    assertThat(missing(check("b", Registry.words("other", 20)))).containsExactly("c");
    rig.runExactly();
    assertThat(missingFromMany()).isEmpty();
  }

  @Test
  void anAbsentOfficeIsNamedOnlyIfItMayHaveAPartner() throws Exception {
    begin(0, 1, false, false);
    rig.stop("c");
    assertThat(missing(check("b", DEED))).containsExactly("c");
    assertThat(check("b", Registry.words("other", 20)).isWhole()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0,1,false", "3,1,true", "3,2,false"})
  void soAfterNightsWithoutItUnderAmendments(int hubs, int cells, boolean ruled) throws Exception {
    begin(hubs, cells, hubs > 0 && cells == 1, ruled);
    rig.lead("a");
    for (String[] away : new String[][] {{"c"}, {"c", "d"}}) {
      rig.stop(away[away.length - 1]);
      for (int night = 0; night < 3; night++) {
        rig.registry.randomDay(100, IDS);
        rig.awaitInterim(rig.begin(true, () -> OverlappingRunsTest.amend(rig, random)), away);
        assertThat(missing(check("b", DEED))).containsOnly("c");
        assertThat(missing(check("b", Registry.words("other", 20)))).isEmpty();
      }
    }
    // They are up, but no newer result has their cutoffs.
    rig.stopAttempt();
    List.of("c", "d").forEach(rig::start);
    rig.await("both to be asked again", () -> missingFromManyOrAll().isEmpty());
    assertThat(rig.checks.get("a").check(List.of(rig.registry.fieldsOf(DEED))).behind())
        .extracting(CheckResult.Behind::office)
        .containsExactly("c", "d");
  }

  private Set<String> missingFromManyOrAll() {
    try {
      return missingFromMany();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void aFormerHeadThatReturnsKeepsNoOfficeOnAnOldRun() throws Exception {
    begin(3, 1, false, false);
    awaitCopies();
    String head = rig.runs.standing.owners().getFirst();
    // This office's basis outlasts the story.
    Timing brief = rig.timing;
    rig.timing = Timing.DEFAULT;
    rig.restart("b", _ -> {});
    rig.timing = brief;
    check("b", DEED);
    rig.stop(head);
    rig.registry.put("a", "copy", DEED);
    rig.runExactly();
    rig.stopAttempt();
    rig.start(head);
    assertThat(check("b", DEED).partners()).hasSize(2);
  }

  @Test
  void anInterimRunCountsUntilItFails() throws Exception {
    begin(0, 1, false, false);
    rig.registry.put("a", "copy", DEED);
    rig.stop("c");
    long run = rig.begin(true);
    rig.awaitInterim(run, "c");
    CheckResult.Answer during = check("b", DEED);
    assertThat(during.partners()).extracting(CheckResult.Partner::id).containsExactly("copy");
    assertThat(missing(during)).containsExactly("c");
    rig.stopAttempt();
    rig.runs.fail(run);
    rig.start("c");
    assertThat(check("b", DEED).partners())
        .extracting(CheckResult.Partner::id)
        .containsExactly("deed");
    assertThat(missingFromMany()).isEmpty();
  }

  @Test
  void thousandsOfPartnersAreCutAndLookAlikesAreNotAskedAbout() throws Exception {
    begin(0, 1, false, false);
    List<String> notice = Registry.words("passage", 60);
    IntFunction<List<String>> lookAlike =
        n ->
            Stream.concat(
                    notice.stream(), Registry.words(Registry.word("own", n) + "x", 12).stream())
                .toList();
    for (int i = 0; i < 2500; i++) {
      rig.registry.put(OFFICES.get(i % 4), "copy" + i, DEED);
      rig.registry.put(OFFICES.get(i % 4), "alike" + i % 400, lookAlike.apply(i % 400));
    }
    rig.awaitPublished(rig.begin(false));
    CheckResult.Answer answer = check("b", DEED);
    assertThat(answer.cut()).isTrue();
    assertThat(answer.partners()).hasSize(CheckResult.MOST_PARTNERS);
    rig.stop("c");
    assertThat(check("b", lookAlike.apply(4)).isWhole()).isTrue();
  }

  @Test
  void aBusyDayOfTheAskingOfficeCounts() throws Exception {
    begin(0, 1, false, false);
    for (int i = 0; i < 17_000; i++) {
      rig.registry.put("b", "new" + i, Registry.words(Registry.word("today", i) + "x", 6));
    }
    rig.registry.cut("b");
    for (int i : new int[] {0, 16_383, 16_384, 16_999}) {
      assertThat(check("b", Registry.words(Registry.word("today", i) + "x", 5)).partners())
          .hasSize(1);
    }
  }

  @Test
  void anOwnRecordThatIsRewrittenBetweenTwoOverlappingChecksCounts() throws Exception {
    begin(0, 1, false, false);
    List<String> words = Registry.words("own", 30);
    List<byte[]> draft = List.of(rig.registry.fieldsOf(words));
    rig.registry.put("b", "own", words);
    rig.registry.cut("b");
    rig.afterPosition =
        () -> {
          rig.afterPosition = () -> {};
          rig.registry.put("b", "own", words.subList(0, 29));
          rig.registry.cut("b");
          assertThatCode(() -> rig.checks.get("b").check(draft)).doesNotThrowAnyException();
        };
    assertThat(rig.checks.get("b").check(draft).answers().getFirst().partners())
        .extracting(CheckResult.Partner::id)
        .containsExactly("own");
  }

  @Test
  void aCheckWithoutACandidateIsOneSmallCall() throws Exception {
    begin(0, 1, false, false);
    rig.bePatient();
    check("b", DEED);
    List<Route> calls = new CopyOnWriteArrayList<>();
    rig.network.intercept(
        (_, _, route) -> {
          calls.add(route);
          return MemoryNetwork.Verdict.DELIVER;
        });
    long before = rig.bytes("checks");
    check("b", Registry.words("other", 70));
    assertThat(rig.bytes("checks") - before).isBetween(1L, 250L);
    assertThat(calls).extracting(Route::id).containsExactly(115);
  }

  private void begin(int hubs, int cells, boolean sliced, boolean ruled) {
    rig = new SignatureRig(folder, OFFICES, cells, hubs + cells);
    rig.owners = OFFICES.subList(0, cells);
    rig.portions = rig.portions.withLeastSlices(sliced ? hubs : 1);
    IntStream.range(0, hubs).forEach(hub -> rig.addHub("hub-" + hub, "site"));
    rig.registry.forRules = ruled;
    if (ruled) {
      rig.settings =
          rig.settings.withRules(
              List.of(
                  Registry.rule("one", "xy", "text", "0.8"),
                  Registry.rule("two", "yz", "part", "0.5")));
    }
    rig.registry.randomDay(500, IDS);
    rig.registry.put("c", "deed", DEED);
    rig.runExactly();
  }

  /** Copies follow a run, which does not wait for them. */
  private void awaitCopies() {
    rig.await(
        "a standby", () -> rig.runs.hubs.keySet().stream().filter(this::holdsTheRun).count() == 2);
    rig.await("two of each segment", () -> copiesOfSegments().allMatch(copies -> copies >= 2));
  }

  private Stream<Long> copiesOfSegments() {
    return rig.runs.hubs.keySet().stream()
        .flatMap(hub -> filesIn(rig.work(hub).toFile(), "slice-"))
        .flatMap(slice -> filesIn(slice, "office-"))
        .flatMap(office -> filesIn(office, "index-"))
        .collect(Collectors.groupingBy(File::getName, Collectors.counting()))
        .values()
        .stream();
  }

  private static Stream<File> filesIn(File folder, String prefix) {
    return Stream.ofNullable(folder.listFiles((_, name) -> name.startsWith(prefix)))
        .flatMap(Stream::of);
  }

  private boolean holdsTheRun(String hub) {
    return rig.committedCell(hub)
        .filter(it -> it.wholeIn(_ -> 1, 0).size() == OFFICES.size())
        .isPresent();
  }

  private List<String> everyNode() {
    return Stream.concat(OFFICES.stream(), rig.runs.hubs.keySet().stream()).toList();
  }

  private Set<String> missingFromMany() throws InterruptedException {
    Set<String> missing = new TreeSet<>();
    for (int i = 0; i < 40; i++) {
      missing.addAll(missing(check(OFFICES.get(i % OFFICES.size()), rig.registry.nearCopy())));
    }
    return missing;
  }

  private static List<String> missing(CheckResult.Answer answer) {
    return answer.missing().stream()
        .map(it -> Objects.requireNonNullElse(it.office(), "cell " + it.cell()))
        .toList();
  }

  /** The answer must be of the newest run, and exact but for what it names. */
  private CheckResult.Answer check(String office, List<String> words) throws InterruptedException {
    CheckResult result = rig.checks.get(office).check(List.of(rig.registry.fieldsOf(words)));
    JoinedRun run = rig.runs.joined();
    assertThat(result.run()).isEqualTo(run.run());
    assertThat(result.complete()).isEqualTo(run.complete());
    Map<String, Position> cutoffs = new TreeMap<>(run.cutoffs());
    cutoffs.put(office, rig.stores.get(office).position());
    List<CheckResult.Partner> right = rig.registry.partnersOf(words, cutoffs, run.settings());
    CheckResult.Answer answer = result.answers().getFirst();
    assertThat(answer.partners()).doesNotHaveDuplicates().isSubsetOf(right);
    if (!answer.cut() && answer.missing().stream().allMatch(it -> it.office() != null)) {
      assertThat(right)
          .filteredOn(it -> !missing(answer).contains(it.office()))
          .isSubsetOf(answer.partners());
    }
    return answer;
  }
}
