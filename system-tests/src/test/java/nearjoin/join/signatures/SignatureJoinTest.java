package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.faults.Folders;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.messages.Slicing;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.query.Result;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One story for each rule of the protocol. Offices a and b own the cells, and e leads. */
class SignatureJoinTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d", "e");
  private static final List<String> DEED = Registry.words("deed", 60);

  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  private SignatureRig rig;
  private Registry records;

  @BeforeEach
  void start() {
    rig = new SignatureRig(folder, OFFICES, 2, 1);
    records = rig.registry;
    records.randomDay(500, 500);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aWriteThatKeepsTheTokensMovesNothing() {
    records.put("c", "x", DEED);
    records.put("d", "y", DEED);
    Result before = rig.runExactly().result();
    long sent = recordBytes();
    for (int night = 0; night < 3; night++) {
      records.rewrite("c", "x");
      records.delete("d", "y");
      records.put("d", "y", DEED.reversed());
      assertThat(rig.runExactly().result().summary().pairs()).isEqualTo(before.summary().pairs());
    }
    assertThat(recordBytes()).isEqualTo(sent);

    records.put("e", "z", DEED);
    assertThat(pairs(rig.runExactly())).contains("c x, e z: 60/60");
    records.delete("c", "x");
    assertThat(pairs(rig.runExactly())).doesNotContain("c x, d y: 60/60");
  }

  @Test
  void aRecordThatDiesBeforeItsLateMatchArrivesIsInTheEarlierRun() {
    rig.runExactly();
    records.put("c", "x", DEED);
    records.put("d", "y", DEED);
    rig.stop("d");
    long first = rig.begin(false);
    rig.awaitInterim(first, "d");
    records.delete("c", "x");
    long second = rig.begin(false);
    rig.awaitInterim(second, "d");
    rig.start("d");

    assertThat(pairs(rig.awaitComplete(second))).doesNotContain("c x, d y: 60/60");
    MemoryRuns.Published earlier = rig.runs.published.get(1);
    assertThat(earlier.run().number()).isEqualTo(first);
    assertThat(pairs(earlier)).contains("c x, d y: 60/60");
    rig.requireExact(earlier);
  }

  @Test
  void twoOfficesNeedNeverBeUpTogether() {
    records.put("c", "x", DEED);
    rig.runExactly();
    records.put("d", "y", DEED.subList(3, 60));
    // From every candidate, or the cells would move to one that reaches it.
    List.of("a", "b", "d", "e").forEach(owner -> rig.network.cut(owner, "c"));
    long run = rig.begin(true);
    rig.await(
        "c's absence",
        () -> rig.runs.standing.awaited().getOrDefault("c", "").contains("unreachable"));
    rig.awaitInterim(run, "c");
    rig.stop("d");
    rig.network.heal();
    rig.await(
        "all that c can give",
        () -> rig.runs.offered.getLast().interim().lackingOffices().equals(List.of("d")));
    rig.stop("c");
    rig.start("d");
    rig.await(
        "all that d can give",
        () ->
            !rig.runs.isOpen()
                || rig.runs.offered.getLast().interim().lackingOffices().equals(List.of("c")));
    rig.stop("d");
    rig.start("c");
    assertThat(pairs(rig.awaitComplete(run))).contains("c x, d y: 57/60");
  }

  @Test
  void ofSeveralNightsOnlyTheNewestCompleteOneIsPublished() {
    rig.runExactly();
    rig.stop("d");
    long last = 0;
    for (int night = 0; night < 3; night++) {
      records.randomDay(40, 500);
      last = rig.begin(true);
      rig.awaitInterim(last, "d");
    }
    rig.start("d");
    rig.awaitComplete(last);
    assertThat(rig.runs.published).hasSize(2);
  }

  @Test
  void aPairIsNotGoneFromTheInterimResultForLackOfAnOffice() {
    records.put("c", "x", DEED);
    records.put("d", "y", DEED);
    records.put("e", "z", DEED);
    rig.runExactly();
    rig.stop("d");
    records.put("c", "x", DEED.subList(1, 60));

    List<String> interim = Registry.pairsOf(rig.awaitInterim(rig.begin(true), "d").result());

    assertThat(interim)
        .contains("c x, d y: 60/60", "c x, e z: 59/60", "d y, e z: 60/60")
        .doesNotContain("c x, e z: 60/60");
  }

  @ParameterizedTest
  @CsvSource({"c, verify", "d, verify", "d, ids"})
  void norIsItGoneIfTheOfficeLeavesDuringTheRun(String corrects, String leavesAt) {
    records.put("c", "x", DEED);
    records.put("d", "x", DEED);
    long base = rig.runExactly().run().number();
    records.put(corrects, "x", DEED.subList(1, 60));
    rig.network.intercept(
        (_, to, route) ->
            to.equals("d") && route.phase().equals(leavesAt)
                ? MemoryNetwork.Verdict.LOSE_REQUEST
                : MemoryNetwork.Verdict.DELIVER);

    MemoryRuns.Offered offered = rig.awaitInterim(rig.begin(true), "d");

    assertThat(Registry.pairsOf(offered.result())).contains("c x, d x: 60/60");
    assertThat(offered.interim().behind()).containsExactly(Map.entry("d", base));
    rig.requireSound(offered);
  }

  @Test
  void aBlocksMemberThatIsCorrectedKeepsItsPairsWithAnAbsentOffice() {
    for (int i = 0; i < 200; i++) {
      records.put(OFFICES.get(i % 3), "copy" + i, DEED);
    }
    List<String> drift = new ArrayList<>(DEED);
    drift.addAll(Registry.words("other", 12));
    records.put("c", "x", drift.subList(6, 66));
    records.put("d", "y", drift.subList(12, 72));
    records.put("d", "member", DEED);
    assertThat(Registry.pairsOf(rig.runExactly().result())).contains("c x, d y: 54/66");
    rig.stop("d");
    records.put("c", "x", drift.subList(5, 66));
    records.put("c", "copy2", Registry.words("unlike", 60));

    List<String> interim = Registry.pairsOf(rig.awaitInterim(rig.begin(true), "d").result());

    assertThat(interim).containsOnlyOnce("c x, d y: 54/66", "c copy2, d member: 60/60");
    assertThat(interim).filteredOn(pair -> pair.startsWith("c x, d member:")).hasSize(1);
  }

  @Test
  void aRecordThatIsCorrectedIntoItsPartnersBlockIsPairedWithItOnce() {
    for (int i = 0; i < 200; i++) {
      records.put(OFFICES.get(i % 4), "copy" + i, DEED);
    }
    List<String> drift = new ArrayList<>(DEED);
    drift.addAll(Registry.words("other", 12));
    records.put("d", "y", drift.subList(6, 66));
    records.put("c", "x", drift.subList(12, 72));
    assertThat(Registry.pairsOf(rig.runExactly().result())).contains("c x, d y: 54/66");
    rig.stop("d");
    records.put("c", "x", DEED);

    List<String> interim = Registry.pairsOf(rig.awaitInterim(rig.begin(true), "d").result());

    assertThat(interim).filteredOn(pair -> pair.startsWith("c x, d y:")).hasSize(1);
  }

  @Test
  void aRunByHandIsWaitedForThoughALaterOneNeedsLess() {
    rig.runExactly();
    List.of("a", "b").forEach(rig::stop);
    List.of("c", "d").forEach(office -> records.put(office, "x", DEED));
    long first = rig.begin(false);
    List.of("c", "d").forEach(office -> records.delete(office, "x"));
    long second = rig.begin(false);
    rig.awaitInterim(second, "a", "b");
    rig.stop("d");
    List.of("a", "b").forEach(rig::start);

    for (int turn = 0; turn < 8 && rig.runs.isOpen(); turn++) {
      String away = turn % 2 == 0 ? "d" : "c";
      rig.await(
          "all that can be done without " + away,
          () ->
              !rig.runs.isOpen()
                  || rig.runs.offered.getLast().interim().lackingOffices().equals(List.of(away)));
      rig.stop(turn % 2 == 0 ? "c" : "d");
      rig.start(away);
    }
    List.copyOf(rig.away).forEach(rig::start);

    rig.awaitComplete(second);
    assertThat(rig.runs.published).extracting(it -> it.run().number()).contains(first);
  }

  @Test
  void aNewLeaderLeavesACellWithTheOwnerThatHoldsItsWork() {
    rig.stop("d");
    rig.awaitInterim(rig.begin(true), "d");
    byte[] owners = rig.runs.kept("owners").orElseThrow();

    rig.stopAttempt();
    rig.stop("a");
    AtomicInteger calls = new AtomicInteger();
    rig.network.intercept(
        (_, to, route) -> {
          calls.addAndGet(to.equals("a") && route.equals(SignatureRoutes.ASSIGN) ? 1 : 0);
          return MemoryNetwork.Verdict.DELIVER;
        });
    rig.lead("c");
    // The pauses between so many tries outlast the grace of an owner without work.
    rig.await(
        "many tries, or a move",
        () -> calls.get() > 25 || !Arrays.equals(rig.runs.kept("owners").orElseThrow(), owners));

    assertThat(rig.runs.kept("owners").orElseThrow()).isEqualTo(owners);
  }

  @Test
  void aLaterRunThatFailsCostsNoSignatures() {
    rig.runExactly();
    records.randomDay(20, 500);
    rig.runExactly();
    long ofTwoRuns = rig.bytes("signatures");
    rig.stop("d");
    long waiting = rig.begin(true);
    rig.awaitInterim(waiting, "d");
    List.of("c", "e").forEach(office -> records.put(office, "x", DEED));
    long failing = rig.begin(false);
    rig.awaitInterim(failing, "d");
    long before = rig.bytes("signatures");

    rig.stopAttempt();
    rig.runs.fail(failing);
    rig.start("d");
    rig.lead(rig.leader());

    assertThat(pairs(rig.awaitComplete(waiting))).doesNotContain("c x, e x: 60/60");
    assertThat(pairs(rig.runExactly())).contains("c x, e x: 60/60");
    assertThat(rig.bytes("signatures") - before).isLessThan(ofTwoRuns / 20);
  }

  /** With its old files, c passes over the failed run, and so never hears of the record. */
  @Test
  void anOfficeThatGoesBackToOldFilesLeavesNoDeadPairInAnAbsentOwnersCell() {
    Path old = folder.resolve("old");
    rig.runExactly();
    rig.stop("d");
    rig.awaitInterim(rig.begin(true), "d");
    rig.restart("c", work -> Folders.replace(old, work));
    List.of("c", "e").forEach(office -> records.put(office, "x", DEED));
    long failing = rig.begin(false);
    assertThat(Registry.pairsOf(rig.awaitInterim(failing, "d").result()))
        .contains("c x, e x: 60/60");

    rig.stopAttempt();
    rig.runs.fail(failing);
    List.of("a", "b").forEach(rig::stop);
    rig.restart("c", work -> Folders.replace(work, old));
    records.delete("c", "x");

    rig.requireSound(rig.awaitInterim(rig.begin(true), "a", "b", "d"));
  }

  @Test
  void aLargeClusterInOneOfficeIsNotVerifiedPairByPair() {
    for (int i = 0; i < 600; i++) {
      records.put("c", "copy" + i, nearCopy(i));
    }
    rig.runExactly();

    for (int night = 0; night < 2; night++) {
      records.put("d", "copy" + night, nearCopy(600 + night));
      assertThat(rig.runExactly().notes()).containsEntry("candidates", "0");
    }
  }

  @Test
  void anOwnerThatIsAwayHoldsUpOnlyItsCell() {
    rig.runExactly();
    records.randomDay(60, 500);
    rig.stop("a");
    long run = rig.begin(true);
    assertThat(rig.awaitInterim(run, "a").interim().lackingCells().values()).containsExactly("a");
    rig.start("a");
    assertThat(rig.awaitComplete(run).notes()).containsEntry("mode", "changes only");
  }

  @Test
  void anOwnerThatGoesAwayWhileItAwaitsAnOfficeLeavesItsCellLacking() {
    rig.network.cut("a", "d");
    long run = rig.begin(true);
    assertThat(rig.awaitInterim(run, "d").interim().lackingCells()).isEmpty();
    rig.stop("a");
    rig.await(
        "news of a", () -> rig.runs.offered.getLast().interim().lackingOffices().contains("a"));
    assertThat(rig.runs.offered.getLast().interim().lackingCells().values()).containsExactly("a");
  }

  @Test
  void aRunIsNotSaidToFetchIdsWhileAnOwnerStillAwaitsSignatures() {
    rig.network.cut("a", "d");
    rig.awaitInterim(rig.begin(true), "d");
    assertThat(rig.runs.standing.phase()).isIn("signatures", "join", "verify");
  }

  @Test
  void theWorkOfAFailedRunIsNotDoneAgain() {
    rig.stop("d");
    rig.awaitInterim(rig.begin(false), "d");
    long ofOthers = rig.bytes("signatures");
    rig.stopAttempt();
    rig.runs.fail(new Random(1));
    OFFICES.stream()
        .filter(office -> !office.equals("d"))
        .forEach(office -> rig.restart(office, _ -> {}));
    rig.start("d");
    rig.runExactly();
    assertThat(rig.bytes("signatures") - ofOthers).isLessThan(ofOthers * 2 / 3);
  }

  @Test
  void writesAfterTwoFailedFirstRunsCostOnlyThemselves() {
    rig.stop("d");
    long first = rig.begin(false);
    rig.awaitInterim(first, "d");
    long ofOthers = rig.bytes("signatures");
    rig.stopAttempt();
    rig.runs.fail(first);
    rig.runs.fail(rig.runs.begin(MatchSettings.DEFAULT, OFFICES, rig.owners, false));
    records.randomDay(20, 20);
    rig.start("d");
    rig.runExactly();
    assertThat(rig.bytes("signatures") - ofOthers).isLessThan(ofOthers * 2 / 3);
  }

  @Test
  void anOwnerWithAFullDiskIsNamedAndFetchesFromOneOfficeAtATime() {
    rig.owners = List.of("a");
    rig.runExactly();
    FaultyDisk disk = new FaultyDisk(1);
    Arrays.stream(rig.work("a").toFile().listFiles((_, name) -> name.startsWith("cell-")))
        .forEach(cell -> disk.limitRoom(cell.toPath(), 0));
    rig.disks.put("a", disk);
    rig.restart("a", _ -> {});
    records.randomDay(500, 500);
    long run = rig.begin(false);
    rig.await(
        "the cause", () -> rig.runs.standing.awaited().getOrDefault("a", "").contains("space"));
    long before = rig.bytes("signatures");
    LockSupport.parkNanos(1_000_000_000);
    assertThat(rig.bytes("signatures") - before).isLessThan(before);
    disk.heal();
    rig.awaitComplete(run);
  }

  @Test
  void anOwnerThatHasLostItsCellVerifiesNoOldPairAgain() {
    rig.runExactly();
    long ids = rig.bytes("ids");
    for (String owner : List.of("a", "b")) {
      rig.restart(owner, work -> deleteCells(work));
    }
    assertThat(rig.runExactly().notes())
        .containsEntry("candidates", "0")
        .containsEntry("crowded", "0")
        .containsKey("signatures_resent")
        .doesNotContainKey("offices_afresh")
        .hasEntrySatisfying(
            "mode",
            mode ->
                assertThat(mode).matches("all resent: . had lost cell 0, .* had lost cell 1, .*"));
    assertThat(rig.bytes("ids")).isEqualTo(ids);
    records.randomDay(60, 500);
    assertThat(rig.runExactly().notes())
        .containsEntry("mode", "changes only")
        .doesNotContainKey("signatures_resent");
  }

  /** The lost cell's old signatures are not joined with each other, but must meet the new ones. */
  @Test
  void anOldSignatureThatComesLateToARebuiltCellMeetsTheNewOnes() {
    rig.owners = List.of("a", "b");
    for (int i = 0; i < 100; i++) {
      records.put(i < 50 ? "d" : "e", "copy" + i, nearCopy(i));
    }
    records.put("d", "x", Registry.words("lone", 60));
    rig.runExactly();
    List.of("a", "b").forEach(owner -> rig.restart(owner, work -> deleteCells(work)));
    records.put("c", "x", Registry.words("lone", 59));
    records.put("c", "copy", nearCopy(100));
    rig.stop("d");
    long run = rig.begin(false);
    rig.awaitInterim(run, "d");

    rig.start("d");

    assertThat(pairs(rig.awaitComplete(run))).contains("c x, d x: 59/60", "c copy, d copy0: 60/62");
  }

  @Test
  void theModeNamesAnOfficeThatSentAllAgain() {
    rig.runExactly();
    rig.restart("c", Folders::wipe);
    records.put("c", "x", DEED);
    assertThat(rig.runExactly().notes().get("mode"))
        .startsWith("changes, and some resent: c began afresh");
  }

  @Test
  void oneMoreMemberOfALargeClusterCostsLittle() {
    for (int i = 0; i < 2000; i++) {
      records.put(OFFICES.get(i % 5), "copy" + i, nearCopy(i));
    }
    rig.awaitPublished(rig.begin(false));
    long before = rig.bytes("findings") + recordBytes();
    records.put("c", "one more", nearCopy(2000));
    Result result = rig.awaitPublished(rig.begin(false)).result();
    assertThat(result.partners(result.records().withId("c", "one more").orElseThrow()))
        .hasSize(1600);
    assertThat(rig.bytes("tokens")).isPositive();
    assertThat(rig.bytes("findings") + recordBytes() - before).isLessThan(6000);
  }

  @Test
  void aFormerLeadersLateAssignmentDoesNotStallTheRun() throws InterruptedException {
    rig.network.cut("a", "d");
    long run = rig.begin(false);
    rig.awaitInterim(run, "d");
    SortedMap<String, Assignment.Owed> unknown = new TreeMap<>();
    OFFICES.forEach(office -> unknown.put(office, Assignment.Owed.UNKNOWN));
    long plan = Plan.decode(rig.runs.kept("plan").orElseThrow()).digest();
    int cell = rig.runs.standing.owners().indexOf("a");
    byte[] late =
        new Assignment(
                run,
                plan,
                cell,
                0,
                Slicing.NONE,
                OptionalLong.empty(),
                0,
                1,
                0,
                0,
                run,
                false,
                unknown)
            .encode();
    rig.network.join("former").call("a", SignatureRoutes.ASSIGN, late, Duration.ofSeconds(5));
    rig.network.heal();
    rig.awaitComplete(run);
  }

  @Test
  void officesJoinAndRetireOwnersIncluded() {
    rig.runExactly();
    rig.retire("a");
    rig.add("f");
    records.randomDay(200, 500);
    assertThat(rig.runExactly().notes().get("mode"))
        .matches("changes, and some resent: cell . moved from a to .");
  }

  @Test
  void aRunLogThatHasGoneBackGivesExactRuns() {
    rig.runExactly();
    Optional<OpenRuns.Base> backup = rig.runs.base();
    for (int night = 0; night < 2; night++) {
      records.randomDay(60, 500);
      rig.runExactly();
    }
    rig.stopAttempt();
    rig.runs.rollBackTo(backup);
    records.randomDay(60, 500);
    rig.runExactly();
  }

  @Test
  void aPlanThatIsOutgrownIsRenewedAndTheResultCarriesOver() {
    rig.runExactly();
    byte[] plan = rig.runs.kept("plan").orElseThrow();
    for (int i = 0; i < 2000; i++) {
      records.put(OFFICES.get(i % 5), "more" + i, Registry.words(Registry.word("more", i), 3));
    }
    assertThat(rig.runExactly().notes().get("mode")).startsWith("all resent: the plan was renewed");
    assertThat(rig.runs.kept("plan").orElseThrow()).isNotEqualTo(plan);
  }

  @Test
  void anotherThresholdStartsFromNothing() {
    rig.runExactly();
    rig.settings = new MatchSettings(Threshold.parse("0.6"), "words", List.of());
    assertThat(rig.runExactly().notes().get("mode")).startsWith("from nothing");
  }

  private long recordBytes() {
    return Stream.of("signatures", "crowds", "verify", "ids", "tokens").mapToLong(rig::bytes).sum();
  }

  private static List<String> nearCopy(int number) {
    return Stream.concat(DEED.stream(), Stream.of(Registry.word("own", number))).toList();
  }

  private static void deleteCells(Path work) {
    Arrays.stream(work.toFile().listFiles((_, name) -> name.startsWith("cell-")))
        .forEach(cell -> Folders.wipe(cell.toPath()));
  }

  private static List<String> pairs(MemoryRuns.Published run) {
    return Registry.pairsOf(run.result());
  }
}
