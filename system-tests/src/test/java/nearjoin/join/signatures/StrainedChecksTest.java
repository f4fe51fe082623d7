package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import nearjoin.common.SmallHeap;
import nearjoin.common.concurrent.Parallel;
import nearjoin.config.Timing;
import nearjoin.issues.ExpectedToFail;
import nearjoin.join.CheckResult;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.simulation.InMemoryIfRoomy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks with little heap, or after a fault. North has the partners, and south asks and leads. */
class StrainedChecksTest {
  private static final List<String> DEED = Registry.words("deed", 8);

  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  @Test
  void anOfficeOutlivesACallWithManyPartners() throws Exception {
    SmallHeap.run(128, getClass(), "manyPartners", folder);
  }

  static void manyPartners(Path folder) throws InterruptedException {
    try (SignatureRig rig = rig(folder, 1)) {
      rig.registry.forRules = true;
      rig.settings =
          rig.settings.withRules(
              IntStream.rangeClosed(1, 6)
                  .mapToObj(n -> Registry.rule("rule" + n, "xyz", "text", "0.8" + n))
                  .toList());
      load(rig, "north", "x".repeat(200), CheckResult.MOST_PARTNERS, _ -> DEED);
      rig.awaitPublished(rig.begin(false));
      assertThat(check(rig, 1).getFirst().partners()).hasSize(6 * CheckResult.MOST_PARTNERS);

      assertThat(check(rig, 100)).hasSize(100).allMatch(it -> it.partners().size() == 6000);
    }
  }

  @Test
  void anOwnerOutlivesManyDraftsThatMeetALargeBlock() throws Exception {
    SmallHeap.run(128, getClass(), "largeBlock", folder);
  }

  static void largeBlock(Path folder) throws InterruptedException {
    try (SignatureRig rig = rig(folder, 1)) {
      load(rig, "north", "form", 50_000, _ -> DEED);
      rig.awaitPublished(rig.begin(false));

      List<Long> cutAnswers =
          Parallel.map(
              16,
              _ ->
                  check(rig, 16).stream()
                      .filter(it -> it.cut() && it.partners().size() == CheckResult.MOST_PARTNERS)
                      .count());
      assertThat(cutAnswers).containsOnly(16L);
    }
  }

  @Test
  @ExpectedToFail(bug = 2142)
  void aHubMayBeLostAfterAFirstRunOnShortRecords() throws Exception {
    Random random = new Random(1);
    try (SignatureRig rig = rig(folder, 3)) {
      for (String office : rig.stores.keySet()) {
        load(
            rig,
            office,
            "short",
            40_000,
            _ -> random.ints(8, 0, 100_000).mapToObj(n -> Registry.word("", n)).toList());
      }
      rig.registry.put("north", "deed", DEED);
      rig.awaitPublished(rig.begin(false));
      String head = rig.runs.standing.owners().getFirst();
      rig.await(
          "the copy ends or is put off",
          () ->
              hubsWithTheRun(rig) > 1
                  || rig.join(head).copies().lacking().toString().contains("a tenth of the data"));
      rig.stop(head);

      assertThat(check(rig, 1).getFirst().missing()).isEmpty();
    }
  }

  @Test
  void aLossOfLaterWritesLeavesTheRunsPartners() throws Exception {
    try (SignatureRig rig = rig(folder, 1)) {
      rig.registry.put("north", "deed", DEED);
      rig.runExactly();
      rig.registry.put("north", "lost", Registry.words("later", 8));
      rig.registry.cut("north");
      rig.acceptLoss("north", 1);

      CheckResult.Answer answer = check(rig, 1).getFirst();
      assertThat(answer.missing()).isEmpty();
      assertThat(answer.partners()).hasSize(1);
    }
  }

  @Test
  void soDoesItAtTheAskerButALossOfTheRunsOwnWritesIsNamed() throws Exception {
    try (SignatureRig rig = rig(folder, 1)) {
      rig.registry.put("south", "deed", DEED);
      rig.runExactly();
      rig.registry.put("south", "lost", DEED);
      rig.registry.cut("south");
      assertThat(check(rig, 1).getFirst().partners()).hasSize(2);

      rig.acceptLoss("south", 1);
      rig.registry.put("south", "new", DEED);
      rig.registry.cut("south");
      CheckResult.Answer answer = check(rig, 1).getFirst();
      assertThat(answer.missing()).isEmpty();
      assertThat(answer.partners()).map(CheckResult.Partner::id).containsExactly("deed", "new");

      rig.acceptLoss("south", 0);
      assertThat(check(rig, 1).getFirst().missing())
          .singleElement()
          .matches(it -> it.reason().contains("The next run"));
    }
  }

  @Test
  void aCallWaitsOnlyOnceForASilentOffice() throws Exception {
    int draftsAtOnce = 16;
    int scoringRoute = 116;
    try (SignatureRig rig = rig(folder, 1)) {
      rig.registry.put("north", "deed", DEED);
      rig.runExactly();
      AtomicInteger waits = new AtomicInteger();
      rig.network.intercept(
          (_, callee, route) -> {
            if (callee.equals("north") && route.id() == scoringRoute) {
              waits.incrementAndGet();
            }
            return MemoryNetwork.Verdict.DELIVER;
          });
      rig.network.pause("north");

      assertThat(check(rig, 2 * draftsAtOnce)).noneMatch(CheckResult.Answer::isWhole);
      assertThat(waits.get()).isBetween(1, draftsAtOnce);

      rig.network.resume("north");
      for (int tries = 1; !check(rig, 1).getFirst().isWhole(); tries++) {
        assertThat(tries).isLessThan(20);
      }
    }
  }

  @Test
  void aHolderThatReachesNoVoterDoesNotVouchForItsRun() throws Exception {
    try (SignatureRig rig = new SignatureRig(folder, List.of("north", "south", "west"), 1, 1)) {
      rig.addHub("hub-0", "site");
      rig.addHub("hub-1", "site");
      // So that the asker does not turn to the voters of its own accord.
      rig.timing = Timing.DEFAULT;
      rig.restart("south", _ -> {});
      rig.runExactly();
      assertThat(check(rig, 1).getFirst().partners()).isEmpty();

      rig.network.partition(rig.runs.standing.owners(), List.of(rig.leader()));
      rig.registry.put("north", "deed", DEED);
      rig.runExactly();

      assertThat(check(rig, 1).getFirst().partners()).hasSize(1);
    }
  }

  private static SignatureRig rig(Path folder, int hubs) {
    SignatureRig rig = new SignatureRig(folder, List.of("north", "south"), 1, 1);
    IntStream.range(0, hubs).forEach(hub -> rig.addHub("hub-" + hub, "site"));
    return rig;
  }

  /** Past the rig's registry, which would keep every word on the heap. */
  private static void load(
      SignatureRig rig,
      String office,
      String idPrefix,
      int records,
      IntFunction<List<String>> words) {
    IntStream.range(0, records)
        .mapToObj(
            n -> Change.put(new ValidRecord(idPrefix + n, rig.registry.fieldsOf(words.apply(n)))))
        .gather(Gatherers.windowFixed(2000))
        .forEach(rig.stores.get(office)::write);
  }

  private static long hubsWithTheRun(SignatureRig rig) {
    return rig.runs.hubs.keySet().stream()
        .flatMap(hub -> rig.committedCell(hub).stream())
        .filter(cell -> cell.wholeIn(_ -> 1, 0).size() == rig.stores.size())
        .count();
  }

  private static List<CheckResult.Answer> check(SignatureRig rig, int drafts)
      throws InterruptedException {
    return rig.checks
        .get("south")
        .check(Collections.nCopies(drafts, rig.registry.fieldsOf(DEED)))
        .answers();
  }
}
