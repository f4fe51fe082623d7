package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.config.Timing;
import nearjoin.faults.Folders;
import nearjoin.issues.ExpectedToFail;
import nearjoin.join.signatures.messages.CopyOrders;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hubs are lost, added and retired, and no office sends a signature twice. */
class StandbysTest {
  private static final List<String> OFFICES = List.of("a", "b", "c");
  private static final String SITE = "north";
  private static final int WRITES = 30;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  private SignatureRig rig;

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void oneHeadAfterAnotherIsDestroyed(long seed) {
    found(4, 1, seed);
    for (int lost = 0; lost < 3; lost++) {
      awaitCopies();
      destroy(head());
      nightWithoutResend();
    }
    assertThat(rig.join(head()).copies().lacking()).singleElement().asString().contains("cell 0");
  }

  @Test
  void aHeadThatReturnsWithAnEmptyOldOrDamagedDiskLeavesTheCellToItsStandby() throws IOException {
    found(2, 1, 1);
    awaitCopies();
    rig.restart(head(), Folders::wipe);
    nightWithoutResend();

    for (String hub : rig.owners) {
      rig.restart(hub, work -> Folders.replace(folder.resolve("old-" + hub), work));
    }
    for (int night = 0; night < 3; night++) {
      awaitCopies();
    }
    Path old = folder.resolve("old-" + head());
    rig.restart(head(), work -> Folders.replace(work, old));
    awaitCopies();

    String head = head();
    rig.stop(head);
    for (Path file : rowFiles(head)) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
    rig.start(head);
    nightWithoutResend();
  }

  @Test
  void aStandbyThatIsOneRunBehindFollowsTheChains() {
    found(2, 1, 1);
    awaitCopies();
    rig.runs.unerased = Set.copyOf(rig.owners);
    Set<String> copied = rig.registry.tokenSets();
    // An amendment would have unchanged records signed again, which the standby would lack too.
    assertThat(night())
        .doesNotContainKeys("signatures_resent", "words_moved")
        .containsEntry("mode", "changes only");
    long missed = rig.registry.tokenSets().stream().filter(it -> !copied.contains(it)).count();
    destroy(head());
    Map<String, String> notes = night();
    assertThat(notes).containsEntry("signatures_resent", String.valueOf(missed));
    assertThat(notes.get("mode")).startsWith("changes, and some resent: cell 0 moved");
    nightWithoutResend();
  }

  @ParameterizedTest
  @CsvSource({"1, 1500, 1500", "2, 1500, 1500", "1, 4300, 100", "2, 4300, 100"})
  void aHeadThatIsLostBetweenAFetchAndItsCopyTakesAboutAThirdOfTheNight(
      int fetches, int busy, int others) {
    foundLarge();
    long calm = -rig.bytes("signatures");
    largeNight(busy, others);
    calm += rig.bytes("signatures");
    awaitCopies();
    String head = head();
    String standby = head.equals("hub-0") ? "hub-1" : "hub-0";
    AtomicInteger asked = new AtomicInteger();
    rig.network.intercept(
        (from, _, route) -> {
          if (route.equals(SignatureRoutes.BATCHES)) {
            asked.incrementAndGet();
          } else if (route.equals(SignatureRoutes.OFFER)
              && from.equals(head)
              && asked.get() >= fetches) {
            rig.network.down(head);
            return MemoryNetwork.Verdict.LOSE_REQUEST;
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    long before = rig.bytes("signatures");

    largeNight(busy, others);

    assertThat(head()).isEqualTo(standby);
    assertThat(rig.bytes("signatures") - before).isBetween(calm * 6 / 5, calm * 3 / 2);
  }

  @Test
  void aCopyToAnotherSiteThatReachesARunsLimitGoesOnInTheNextRuns() {
    rig = new SignatureRig(folder, OFFICES, 1, 1);
    rig.transports = wire -> limiting(wire, 12_000);
    rig.registry.randomDay(2000, 2000);
    rig.runs.copiesAtTwoSites = true;
    rig.addHub("south-hub", "south");
    found(1);
    rig.await(
        "the head stops",
        () -> rig.join(head()).copies().lacking().toString().contains("a tenth of the data"));
    nightsUntil("the copy is whole", () -> rig.join(head()).copies().lacking().isEmpty());
  }

  @Test
  void aCopyThatReachesARunsLimitGoesOnInTheNextRuns() {
    rig = new SignatureRig(folder, OFFICES, 1, 1);
    rig.transports = wire -> limiting(wire, 12_000);
    rig.registry.randomDay(2000, 2000);
    found(2);

    rig.await(
        "the head stops",
        () -> rig.join(head()).copies().lacking().toString().contains("a tenth of the data"));
    nightsUntil("the copy is whole", () -> rig.join(head()).copies().lacking().isEmpty());
  }

  @Test
  void aStandbyThatTakesNothingDoesNotHoldANightUp() {
    foundLarge();
    awaitCopies();
    rig.network.pause(head().equals("hub-0") ? "hub-1" : "hub-0");

    assertThat(largeNight(1500, 1500)).containsEntry("mode", "changes only");
  }

  @Test
  void aPausedHeadThatReturnsDoesNoHarm() {
    found(3, 1, 1);
    for (int nights = 0; nights < 4; nights++) {
      awaitCopies();
      String head = head();
      AtomicBoolean struck = new AtomicBoolean();
      rig.network.intercept(
          (from, _, route) -> {
            if (from.equals(head)
                && route.equals(SignatureRoutes.BATCHES)
                && !struck.getAndSet(true)) {
              rig.network.pause(head);
            }
            return MemoryNetwork.Verdict.DELIVER;
          });
      for (int night = 0; night <= nights; night++) {
        nightWithoutResend();
      }

      rig.network.resume(head);
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
      nightWithoutResend();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHeadThatReturnsWhileItsStandbyIsBusyKeepsItsCell(boolean firstRun) throws Exception {
    rig = new SignatureRig(folder, OFFICES, 2, 1);
    addHubs(2);
    // Long ticks, so that even a busy machine restarts the head within the minute.
    rig.timing = Timing.of(Duration.ofSeconds(3), Duration.ofSeconds(3));
    rig.restart(rig.leader(), _ -> {});
    rig.registry.randomDay(600, 300);
    if (!firstRun) {
      rig.runExactly();
      awaitCopies();
      rig.registry.randomDay(300, 300);
    }
    long run;
    try (var _ = rig.occupy("hub-1")) {
      run = rig.begin(false);
      rig.await("the copy", () -> rig.join("hub-1").copies().held() == 1);
      rig.stop("hub-0");
      // Well past the wait for a head whose standby is free.
      awaitOrders("hub-1", 10);
      assertThat(rig.runs.standing.owners()).hasSize(2);
      rig.start("hub-0");
      awaitOrders("hub-0", 3);
    }
    assertThat(rig.awaitComplete(run).notes()).doesNotContainKey("signatures_resent");
    assertThat(rig.runs.standing.owners()).hasSize(2);
  }

  @Test
  void aHeadThatTakesOrdersButNoWorkIsNotAwaitedForEver() throws Exception {
    found(2, 2, 1);
    awaitCopies();
    rig.registry.randomDay(300, 300);
    // Short ticks, since the wait is of a minute.
    rig.timing = Timing.of(Duration.ofMillis(300), Duration.ofSeconds(3));
    rig.restart(rig.leader(), _ -> {});
    rig.network.intercept(
        (_, to, route) ->
            to.equals("hub-0") && route.equals(SignatureRoutes.ASSIGN)
                ? MemoryNetwork.Verdict.LOSE_REQUEST
                : MemoryNetwork.Verdict.DELIVER);
    long run;
    try (var _ = rig.occupy("hub-1")) {
      run = rig.begin(false);
      rig.await("the promotion", () -> rig.runs.standing.owners().equals(List.of("hub-1")));
    }
    rig.awaitComplete(run);
  }

  @Test
  void aCellThatAwaitsItsTurnToJoinGoesBackToItsHead() throws Exception {
    found(2, 2, 1);
    awaitCopies();
    rig.registry.randomDay(300, 300);
    rig.stop("hub-0");
    rig.stop("a");
    rig.stop("b");
    long run = rig.begin(false);
    rig.await("the promotion", () -> rig.runs.standing.owners().equals(List.of("hub-1")));
    rig.awaitInterim(run, "a", "b");
    rig.start("hub-0");
    rig.await("its copies", () -> rig.join("hub-0").copies().held() == 2);
    // While one office is signing, the cells take the other's batches in, and do not join.
    CompletableFuture<Boolean> signed = new CompletableFuture<>();
    CompletableFuture<Boolean> signing = new CompletableFuture<>();
    rig.network.intercept(
        (_, to, route) -> {
          if (to.equals("b") && route.equals(SignatureRoutes.PREPARE)) {
            signing.complete(true);
            signed.join();
            return MemoryNetwork.Verdict.LOSE_REQUEST;
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    rig.start("b");
    rig.await("the signing", signing::isDone);
    Map<Path, Long> before =
        rowFiles("hub-1").stream()
            .filter(it -> it.getParent().endsWith("step-0"))
            .collect(Collectors.toMap(it -> it, it -> it.toFile().length()));
    rig.start("a");
    rig.await(
        "the batches",
        () -> before.keySet().stream().allMatch(it -> it.toFile().length() > before.get(it)));
    try (var _ = rig.occupy("hub-1")) {
      rig.stop("b");
      signed.complete(true);
      rig.await("the return", () -> rig.runs.standing.owners().size() == 2);
    }
    rig.network.intercept((_, _, _) -> MemoryNetwork.Verdict.DELIVER);
    rig.start("b");
    assertThat(rig.awaitComplete(run).notes()).doesNotContainKey("signatures_resent");
  }

  @Test
  void losingEveryCopyCostsAResendAndNoPair() {
    found(2, 1, 1);
    awaitCopies();
    rig.owners.forEach(hub -> rig.restart(hub, Folders::wipe));
    assertThat(night().get("mode")).startsWith("all resent");
    awaitCopies();
  }

  @Test
  void aNewHubRelievesTheOneThatTookALostHubsCell() {
    found(2, 2, 1);
    awaitCopies();
    destroy(head());
    nightWithoutResend();
    assertThat(rig.runs.standing.owners()).hasSize(1);
    rig.addHub("new", SITE);
    nightsUntil("it heads a cell", () -> rig.runs.standing.owners().size() == 2);
  }

  @Test
  void eachHubGetsOneCopy() {
    found(4, 4, 1);
    assertThat(rig.runs.standing.owners()).hasSize(4);
    nightsUntil(
        "all have one",
        () -> rig.owners.stream().allMatch(hub -> rig.join(hub).copies().held() == 1));
  }

  @Test
  void anUnfitHubHandsItsCellOverEvenToAnotherSite() {
    found(1, 1, 1);
    rig.addHub("far", "south");
    rig.owners = List.of("far");
    nightsUntil("the cell has moved", () -> head().equals("far"));
    nightsUntil("the first hub has deleted it", () -> rowFiles("hub-0").isEmpty());
  }

  @Test
  void aCopyGoesToAnotherSiteOnlyOnRequestAndThenOutlivesTheFirstSite() {
    found(2, 1, 1);
    rig.addHub("far", "south");
    awaitCopies();
    assertThat(rig.join("far").copies().bytes()).isZero();
    rig.runs.copiesAtTwoSites = true;
    nightsUntil("it has a copy", () -> rig.join("far").copies().held() == 1);
    awaitCopies();
    destroy("hub-0");
    destroy("hub-1");
    nightWithoutResend();
  }

  @Test
  void aCopyLeavesADiskThatFillsUpForAnotherHub() {
    found(1, 1, 1);
    AtomicLong free = new AtomicLong(1L << 30);
    rig.disks.put(
        "small",
        new Disk() {
          @Override
          public long freeBytes(Path on) {
            return free.get();
          }
        });
    rig.addHub("small", SITE);
    nightsUntil("it has a copy", () -> rig.join("small").copies().held() == 1);
    free.set(100);
    rig.await(
        "the copy's end",
        () -> rig.join("small").copies().bytes() == 0 && rowFiles("small").isEmpty());
    rig.addHub("large", SITE);
    nightsUntil("the other has a copy", () -> rig.join("large").copies().held() == 1);
    assertThat(rowFiles("small")).isEmpty();
  }

  @Test
  void anErasureEmptiesTheCopyAndAHeadThatOwesOneDoesNotFillItAgain() throws Exception {
    found(2, 1, 1);
    awaitCopies();
    String head = head();
    String standby = head.equals("hub-0") ? "hub-1" : "hub-0";
    assertThat(rowFiles(standby)).isNotEmpty();
    for (String office : OFFICES) {
      rig.join(standby).forget(office);
    }
    assertThat(rowFiles(standby)).isEmpty();
    rig.runs.unerased = Set.of(head);
    night();
    assertThat(rowFiles(standby)).isEmpty();
    rig.runs.unerased = Set.of();
    awaitCopies();
  }

  @Test
  void aCellThatTwoHubsHaveFailedGoesToAThird() {
    found(3, 1, 1);
    awaitCopies();
    List<String> failing = List.of(head(), standby());
    rig.network.intercept(
        (_, to, route) ->
            failing.contains(to) && route.equals(SignatureRoutes.ASSIGN)
                ? MemoryNetwork.Verdict.LOSE_REQUEST
                : MemoryNetwork.Verdict.DELIVER);
    List<String> heads = new ArrayList<>(List.of(head()));
    rig.registry.randomDay(WRITES, 300);

    long run = rig.begin(false);
    rig.await(
        "two moves",
        () -> {
          String head = head();
          if (!head.equals(heads.getLast())) {
            heads.add(head);
          }
          return heads.size() == 3;
        });

    assertThat(heads).doesNotHaveDuplicates();
    rig.awaitComplete(run);
  }

  @Test
  void aHeadThatReachesOnlyTheLeaderAndHubsLosesItsCell() {
    found(2, 1, 1);
    awaitCopies();
    String head = head();
    rig.network.partition(List.of(head), List.of("a", "b"));
    rig.registry.randomDay(WRITES, 300);

    long run = rig.begin(false);

    assertThat(SignatureRig.holdsWithin(Duration.ofSeconds(8), () -> !head().equals(head)))
        .as("the cell has moved, at %s", rig.runs.standing)
        .isTrue();
    rig.awaitComplete(run);
  }

  @Test
  void itPassesOverAStandbyThatIsCutOffToo() {
    found(3, 1, 1);
    awaitCopies();
    List<String> cutOff = List.of(head(), standby());
    rig.network.partition(cutOff, List.of("a"));

    night();

    assertThat(head()).isNotIn(cutOff);
  }

  @Test
  void anOfficeThatNoHubReachesMovesNoCell() {
    found(3, 1, 1);
    awaitCopies();
    String head = head();
    rig.network.partition(rig.owners, List.of("a"));

    rig.registry.randomDay(WRITES, 300);
    long run = rig.begin(false);

    rig.await(
        "the reason",
        () -> rig.runs.standing.awaited().getOrDefault("a", "").contains("answers the leader"));
    assertThat(SignatureRig.holdsWithin(Duration.ofSeconds(2), () -> !head().equals(head)))
        .isFalse();
    rig.network.heal();
    assertThat(rig.awaitComplete(run).notes()).doesNotContainKey("signatures_resent");
  }

  @Test
  void anOfficeWhoseOwnLinkFailsMostProbesMovesNoCell() {
    found(3, 1, 1);
    awaitCopies();
    String head = head();
    AtomicInteger rounds = new AtomicInteger();
    rig.network.intercept(
        (caller, callee, route) -> {
          if (callee.equals(head) && route.equals(SignatureRoutes.REACH)) {
            rounds.incrementAndGet();
          }
          boolean passes =
              route.equals(SignatureRoutes.CAPACITY)
                  ? !caller.equals(head) || rounds.get() % 3 == 0
                  : !route.equals(SignatureRoutes.BATCHES);
          if (!passes && callee.equals("a")) {
            // As on a real link, the failure shows only once the caller's patience is spent.
            LockSupport.parkNanos(rig.timing.election().toNanos());
          }
          return passes || !callee.equals("a")
              ? MemoryNetwork.Verdict.DELIVER
              : MemoryNetwork.Verdict.LOSE_REQUEST;
        });
    rig.registry.randomDay(WRITES, 300);

    long run = rig.begin(false);
    rig.await("nine rounds of probes", () -> rounds.get() >= 9 || !head().equals(head));

    assertThat(head()).isEqualTo(head);
    rig.network.intercept((_, _, _) -> MemoryNetwork.Verdict.DELIVER);
    rig.awaitComplete(run);
  }

  @Test
  @ExpectedToFail(bug = 3109)
  void aSlowHeadLosesItsCell() {
    found(2, 1, 1);
    awaitCopies();
    String head = head();
    rig.disks.put(
        head,
        new Disk() {
          @Override
          public FileChannel open(Path file, OpenOption... options) throws IOException {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            return Disk.REAL.open(file, options);
          }
        });
    rig.restart(head, _ -> {});

    IntStream.range(0, 3).forEach(_ -> night());

    assertThat(head()).isNotEqualTo(head);
  }

  @Test
  void aHeadThatWasSilentOnceTakesItsCellBackWithoutAResend() {
    found(3, 1, 1);
    awaitCopies();
    String first = head();
    rig.registry.randomDay(WRITES, 300);
    rig.stop(first);
    rig.stop("a");
    long run = rig.begin(false);
    rig.await("the promotion", () -> !head().equals(first));
    rig.start(first);
    rig.await("its copy", () -> rig.join(first).copies().held() == 1 || rowFiles(first).isEmpty());

    destroy(head());
    rig.start("a");

    assertThat(rig.awaitComplete(run).notes()).doesNotContainKey("signatures_resent");
  }

  @Test
  void aHeadGoesOnAfterTheErrorOfAMappedFile() {
    found(1, 1, 1);
    AtomicBoolean struck = new AtomicBoolean();
    rig.disks.put(
        head(),
        new Disk() {
          @Override
          public FileChannel open(Path file, OpenOption... options) throws IOException {
            if (Thread.currentThread().getName().equals("cell 0") && !struck.getAndSet(true)) {
              throw new InternalError("a fault occurred in an unsafe memory access operation");
            }
            return Disk.REAL.open(file, options);
          }
        });
    rig.restart(head(), _ -> {});

    nightWithoutResend();

    assertThat(struck).isTrue();
  }

  @Test
  void aCellLeavesUnfitHubsForAFitOffice() {
    found(2, 1, 1);
    awaitCopies();
    rig.owners = List.of("a");

    night();

    assertThat(head()).isEqualTo("a");
    nightWithoutResend();
    assertThat(head()).isEqualTo("a");
  }

  @Test
  void aBusyStandbyTakesOverWithinAMinute() throws Exception {
    found(2, 2, 1);
    awaitCopies();
    rig.registry.randomDay(300, 300);
    long run;
    try (var _ = rig.occupy("hub-1")) {
      rig.stop("hub-0");
      run = rig.begin(false);
      awaitOrders("hub-1", 45);
      assertThat(rig.runs.standing.owners()).containsExactly("hub-1");
    }
    rig.awaitComplete(run);
  }

  @Test
  void aHeadWarnsOfACopyThatIsLostBetweenRuns() {
    found(2, 1, 1);
    awaitCopies();
    // The transfer of the run's last commit would notice the loss.
    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());

    destroy(standby());

    BooleanSupplier warns = () -> !rig.join(head()).copies().lacking().isEmpty();
    assertThat(SignatureRig.holdsWithin(Duration.ofSeconds(4), warns)).as("it warns").isTrue();
  }

  @Test
  void soDoesOneThatHasRestartedButNotOfACopyThatIsThere() {
    found(2, 1, 1);
    awaitCopies();
    String standby = standby();
    awaitLastCommitAt(standby);
    rig.owners.forEach(hub -> rig.restart(hub, _ -> {}));
    assertThat(rig.join(head()).copies().lacking()).isEmpty();

    rig.restart(standby, Folders::wipe);

    rig.await(
        "the warning",
        () -> rig.join(head()).copies().lacking().toString().contains(standby + " has lost it"));
  }

  @Test
  void aCopyIsStillCurrentOnceBothHubsHaveErasedTheSameOffices() throws Exception {
    found(2, 1, 1);
    awaitCopies();
    String standby = standby();
    awaitLastCommitAt(standby);

    rig.forget(head(), "a");
    rig.forget(standby, "a");
    assertThat(rig.join(head()).copies().lacking()).isEmpty();

    rig.forget(standby, "b");
    rig.await("the warning", () -> !rig.join(head()).copies().lacking().isEmpty());

    rig.forget(head(), "b");
    rig.forget(head(), "b");
    rig.await("its end, even after a retry", () -> rig.join(head()).copies().lacking().isEmpty());
  }

  private void awaitLastCommitAt(String standby) {
    rig.await(
        "the last commit",
        () ->
            rig.committedCell(standby).orElseThrow().newestRun()
                == rig.runs.published.getLast().run().number());
  }

  private String standby() {
    return rig.owners.stream()
        .filter(hub -> !hub.equals(head()) && !rowFiles(hub).isEmpty())
        .findFirst()
        .orElseThrow(() -> new AssertionError("No hub has a copy."));
  }

  private void found(int hubs, int cells, long seed) {
    rig = new SignatureRig(folder, OFFICES, cells, seed);
    found(hubs);
  }

  private void found(int hubs) {
    addHubs(hubs);
    rig.registry.randomDay(600, 300);
    rig.runExactly();
  }

  private void addHubs(int hubs) {
    // A leader with the rig's usual waits takes a hub on a busy machine for lost.
    rig.timing = Timing.of(Duration.ofSeconds(1), Duration.ofSeconds(3));
    rig.restart(rig.leader(), _ -> {});
    IntStream.range(0, hubs).forEach(hub -> rig.addHub("hub-" + hub, SITE));
  }

  /** The leader gives them every second tick while a cell is at work. */
  private void awaitOrders(String hub, int count) {
    AtomicInteger given = new AtomicInteger();
    rig.network.intercept(
        (_, to, route) -> {
          if (to.equals(hub) && route.equals(SignatureRoutes.COPY_ORDERS)) {
            given.incrementAndGet();
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    rig.await("the orders", () -> given.get() >= count);
  }

  private Map<String, String> night() {
    rig.registry.randomDay(WRITES, 300);
    return rig.runExactly().notes();
  }

  /** Real limits begin at a megabyte of data for each office. */
  private static Transport limiting(Transport wire, long bytes) {
    return new ForwardingTransport() {
      @Override
      public Transport inner() {
        return wire;
      }

      @Override
      public byte[] call(String peer, Route route, byte[] request, Duration patience)
          throws InterruptedException {
        if (!route.equals(SignatureRoutes.COPY_ORDERS)) {
          return wire.call(peer, route, request, patience);
        }
        CopyOrders all = CopyOrders.decode(request);
        CopyOrders.Cell one = all.cells().getFirst();
        var limit = new CopyOrders.Limit(one.limit().run(), bytes);
        var cell =
            new CopyOrders.Cell(
                one.epoch(), one.head(), one.paused(), one.standbys(), one.remote(), limit);
        var limited =
            new CopyOrders(all.newestRun(), all.baseRun(), all.planDigest(), List.of(cell));
        return wire.call(peer, route, limited.encode(), patience);
      }
    };
  }

  /** So that large nights do not outgrow the plan. */
  private void foundLarge() {
    rig = new SignatureRig(folder, OFFICES, 1, 1);
    addRecords(4000, 4000);
    found(2);
  }

  private Map<String, String> largeNight(int busy, int others) {
    addRecords(busy, others);
    return rig.runExactly().notes();
  }

  /** So many at the first office, and at each other. */
  private void addRecords(int busy, int others) {
    for (String office : OFFICES) {
      for (int left = office.equals("a") ? busy : others; left > 0; left--) {
        String id = office + rig.runs.published.size() + "x" + left;
        rig.registry.put(office, id, IntStream.range(0, 20).mapToObj(it -> id + "x" + it).toList());
      }
    }
  }

  private void nightWithoutResend() {
    assertThat(night())
        .doesNotContainKey("signatures_resent")
        .containsEntry("mode", "changes only");
  }

  private void nightsUntil(String what, BooleanSupplier condition) {
    rig.await(
        what,
        () -> {
          nightWithoutResend();
          return condition.getAsBoolean();
        });
  }

  /** After a night at least. Each file of rows that a head has is then on another hub too. */
  private void awaitCopies() {
    nightsUntil(
        "each cell has a standby",
        () ->
            rig.runs.standing.owners().stream()
                .allMatch(hub -> rig.join(hub).copies().lacking().isEmpty()));
    rig.await(
        "the copies",
        () ->
            rig.runs.standing.owners().stream()
                .allMatch(head -> rowFiles(head).stream().allMatch(file -> isCopied(head, file))));
  }

  private boolean isCopied(String head, Path file) {
    return rig.owners.stream()
        .filter(hub -> !hub.equals(head))
        .map(hub -> rig.work(hub).resolve(rig.work(head).relativize(file)))
        .anyMatch(copy -> copy.toFile().length() == file.toFile().length() && isCommitted(copy));
  }

  private static boolean isCommitted(Path file) {
    return file.getParent().resolveSibling("manifest").toFile().lastModified()
        >= file.toFile().lastModified();
  }

  private List<Path> rowFiles(String hub) {
    return filesIn(rig.work(hub).toFile())
        .filter(it -> it.getName().startsWith("signatures-"))
        .map(File::toPath)
        .toList();
  }

  /** Files may come and go meanwhile. */
  private static Stream<File> filesIn(File entry) {
    File[] entries = entry.listFiles();
    return entries == null ? Stream.of(entry) : Stream.of(entries).flatMap(StandbysTest::filesIn);
  }

  private String head() {
    return rig.runs.standing.owners().getFirst();
  }

  private void destroy(String hub) {
    rig.stop(hub);
    Folders.wipe(rig.work(hub));
  }
}
