package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.config.Timing;
import nearjoin.faults.Folders;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.Quorums;
import nearjoin.join.signatures.slices.SliceRoutes;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole runs on a cell whose segments lie on several hubs. Takes {@code -Dschedules}. */
class SlicedCellTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d", "e", "f");
  private static final String HEAD = "hub-0";
  private static final int IDS = 150;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  private SignatureRig rig;

  @AfterEach
  void stop() {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 7, 9})
  void nightsAreExactAndEachSegmentEndsOnTwoHubs(int hubs) {
    begin(hubs, hubs);
    for (int night = 0; night < 5; night++) {
      assertThat(night(night == 3 ? 500 : 40)).doesNotContainKey("signatures_resent");
    }
    assertThat(rig.runs.published.getLast().notes().get("slices").split(", ")).hasSize(hubs);
    awaitTwoCopies();
  }

  @Test
  void aWholeCellIsSpreadOverNewHubsAndNoOfficeResends() {
    begin(1, 2);
    assertThat(night(40)).doesNotContainKey("slices");
    for (String hub : List.of("hub-1", "hub-2", "hub-3")) {
      long before = rig.bytes("signatures");
      rig.addHub(hub, "site");
      night(0);
      rig.await("segments on " + hub, () -> !segmentsOn(hub).isEmpty());
      awaitTwoCopies();
      assertThat(rig.bytes("signatures")).isEqualTo(before);
      assertThat(night(60)).containsKey("slices").doesNotContainKey("signatures_resent");
    }
  }

  @Test
  void hubsThatAreLostOneAfterAnotherCostNoResend() {
    begin(4, 1);
    for (String hub : List.of("hub-3", "hub-2")) {
      rig.network.intercept(
          (_, _, route) -> {
            if (route.equals(SliceRoutes.JOIN)) {
              rig.network.down(hub);
            }
            return MemoryNetwork.Verdict.DELIVER;
          });
      assertThat(night(60)).doesNotContainKey("signatures_resent");
      rig.stop(hub);
      assertThat(night(0).get("slices")).containsPattern("without.*" + hub);
      awaitTwoCopies();
    }
    assertThat(night(60)).doesNotContainKey("signatures_resent");
  }

  @Test
  void aHubThatIsWipedBetweenRunsIsFilledAgainWithoutOne() {
    begin(2, 1);
    awaitTwoCopies();
    rig.restart("hub-1", Folders::wipe);

    rig.await("its copies", () -> !segmentsOn("hub-1").isEmpty());
    assertThat(night(40)).doesNotContainKey("signatures_resent");
  }

  @Test
  void soIsItOnceTheHeadHasRestarted() {
    begin(2, 1);
    awaitTwoCopies();
    // With these ticks, the head checks its slices every 1.8 seconds.
    rig.timing = Timing.of(Duration.ofMillis(20), Duration.ofSeconds(3));
    rig.restart(HEAD, _ -> {});
    rig.restart("hub-1", Folders::wipe);

    assertThat(
            SignatureRig.holdsWithin(Duration.ofSeconds(5), () -> !segmentsOn("hub-1").isEmpty()))
        .as("it has its copies")
        .isTrue();
    rig.await("all of them", () -> segmentsOn("hub-1").containsAll(segmentsOn(HEAD)));
    assertThat(rig.join(HEAD).copies().lacking().toString()).doesNotContain("segments");
    assertThat(night(40)).doesNotContainKey("signatures_resent");
  }

  @Test
  void duringAnErasureARestartedHeadOnlyWarnsOfLostSegments() {
    begin(2, 1);
    awaitTwoCopies();
    rig.runs.unerased = Set.of(HEAD);
    rig.timing = Timing.of(Duration.ofMillis(10), Duration.ofSeconds(3));
    rig.restart(HEAD, _ -> {});
    rig.restart("hub-1", Folders::wipe);

    rig.await(
        "the warning", () -> rig.join(HEAD).copies().lacking().toString().contains("segments"));
    assertThat(
            SignatureRig.holdsWithin(Duration.ofSeconds(2), () -> !segmentsOn("hub-1").isEmpty()))
        .isFalse();
  }

  @Test
  void aStandbyTakesOverTheSlicesInTheMiddleOfAJoin() {
    begin(4, 1);
    awaitTwoCopies();
    rig.await(
        "a standby", () -> rig.owners.stream().anyMatch(hub -> rig.join(hub).copies().held() > 0));
    night(0);
    rig.network.intercept(
        (caller, _, route) -> {
          if (caller.equals(HEAD) && route.equals(SliceRoutes.ROWS)) {
            rig.network.pause(HEAD);
          }
          return MemoryNetwork.Verdict.DELIVER;
        });

    assertThat(night(60)).doesNotContainKey("signatures_resent");
    rig.network.intercept((_, _, _) -> MemoryNetwork.Verdict.DELIVER);
    rig.network.resume(HEAD);
    awaitTwoCopies();
    assertThat(night(60)).doesNotContainKey("signatures_resent");
    assertThat(rig.runs.standing.owners()).doesNotContain(HEAD);
  }

  @Test
  void aNearlyFullHubTakesNoMoreSegmentsAndHoldsUpNoRepair() {
    begin(4, 1);
    awaitTwoCopies();
    rig.disks.put(
        "hub-2",
        new Disk() {
          @Override
          public long freeBytes(Path folder) {
            return 20;
          }
        });
    rig.restart("hub-2", _ -> {});
    List<String> before = segmentsOn("hub-2");
    rig.stop("hub-3");

    for (int writes : new int[] {40, 500}) {
      assertThat(night(writes)).doesNotContainKey("signatures_resent");
      assertThat(segmentsOn("hub-2")).isSubsetOf(before);
    }
    awaitTwoCopies();
    assertThat(segmentsOn("hub-2")).isSubsetOf(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 2500})
  void aTinyDiskIsNeverFilledByWhatArrives(int room) {
    begin(3, 1);
    awaitTwoCopies();
    AtomicLong size = new AtomicLong(Long.MAX_VALUE);
    AtomicLong leastFree = new AtomicLong(Long.MAX_VALUE);
    Disk tiny =
        new Disk() {
          @Override
          public long freeBytes(Path folder) {
            long free = size.get() - filesOn("hub-2").stream().mapToLong(File::length).sum();
            leastFree.accumulateAndGet(free, Math::min);
            return Math.max(0, free);
          }
        };
    rig.disks.put("hub-2", tiny);
    rig.restart(
        "hub-2",
        _ -> size.set(filesOn("hub-2").stream().mapToLong(File::length).sum() * 21 / 20 + room));

    for (int writes : new int[] {1200, 40, 1200}) {
      assertThat(night(writes)).doesNotContainKey("signatures_resent");
    }
    awaitTwoCopies();
    assertThat(leastFree.get()).isBetween(1L, size.get());
  }

  @Test
  void anOfficeThatBecomesReadyDuringAJoinIsAskedAtOnce() {
    begin(2, 1);
    rig.registry.randomDay(200, IDS);
    rig.stop("a");
    AtomicBoolean joining = new AtomicBoolean();
    AtomicInteger asked = new AtomicInteger();
    rig.network.intercept(
        (_, callee, route) -> {
          if (route.equals(SignatureRoutes.BATCHES) && callee.equals("a")) {
            asked.incrementAndGet();
          } else if (route.equals(SliceRoutes.JOIN) && asked.get() == 0) {
            joining.set(true);
            while (asked.get() == 0 && !Thread.currentThread().isInterrupted()) {
              LockSupport.parkNanos(10_000_000);
            }
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    long run = rig.begin(false);
    rig.await("a join that cannot end", joining::get);

    rig.start("a");

    assertThat(rig.awaitPublished(run).notes()).doesNotContainKey("signatures_resent");
  }

  @Test
  void unfitHubsGiveUpTheirSegments() {
    begin(4, 1);
    rig.owners = List.of(HEAD, "hub-1");
    night(40);
    rig.await(
        "two empty hubs", () -> segmentsOn("hub-2").isEmpty() && segmentsOn("hub-3").isEmpty());
    assertThat(night(40)).doesNotContainKey("signatures_resent");
  }

  @Test
  void losingEveryCopyCostsAResendAndNoPair() {
    begin(4, 1);
    awaitTwoCopies();
    List.of("hub-1", "hub-2", "hub-3").forEach(hub -> rig.restart(hub, Folders::wipe));
    assertThat(night(100)).containsKey("signatures_resent");
    assertThat(night(100)).doesNotContainKey("signatures_resent");
  }

  @Test
  void erasureLeavesNoSegmentOfTheOfficeOnAnyHub() throws Exception {
    begin(4, 1);
    night(40);
    awaitTwoCopies();
    for (String office : OFFICES) {
      rig.join(office).forget(office);
      for (String hub : rig.runs.hubs.keySet()) {
        rig.join(hub).forget(office);
      }
    }
    assertThat(rig.runs.hubs.keySet()).allMatch(hub -> segmentsOn(hub).isEmpty());
    night(40);
  }

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("schedules", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void runsAreExactWhateverStrikesTheHubs(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    begin(random.nextInt(1, 6), seed);
    for (int night = 0; night < 8; night++) {
      rig.registry.randomDay(random.nextInt(random.nextBoolean() ? 40 : 300), IDS);
      if (random.nextInt(3) == 0) {
        rig.stop("b");
        rig.awaitInterim(rig.begin(true), "b");
        strike(random);
        rig.registry.randomDay(30, IDS);
        rig.start("b");
      }
      rig.network.setFaults(new MemoryNetwork.Faults(0.01, 0.01, 0.03, 3));
      long run = rig.begin(false, () -> OverlappingRunsTest.amend(rig, random));
      for (int left = random.nextInt(4); left > 0; left--) {
        LockSupport.parkNanos(random.nextInt(60) * 1_000_000L);
        strike(random);
      }
      LockSupport.parkNanos(random.nextInt(200) * 1_000_000L);
      rig.network.heal();
      rig.awaitComplete(run);
    }
    rig.runs.published.forEach(rig::requireExact);
    rig.runs.offered.forEach(rig::requireSound);
  }

  private void strike(Random random) {
    String hub = "hub-" + random.nextInt(rig.runs.hubs.size());
    switch (random.nextInt(6)) {
      case 0 -> rig.addHub("hub-" + rig.runs.hubs.size(), "site");
      case 1 -> rig.restart(hub, Folders::wipe);
      case 2 -> rig.network.pause(hub);
      case 3 ->
          rig.restart(
              hub,
              _ ->
                  filesOn(hub).stream()
                      .filter(_ -> random.nextBoolean())
                      .forEach(SlicedCellTest::damage));
      default -> rig.restart(hub, _ -> {});
    }
  }

  private void begin(int hubs, long seed) {
    rig = new SignatureRig(folder, OFFICES, 1, seed);
    rig.portions = rig.portions.withLeastSlices(Quorums.MOST_HUBS);
    IntStream.range(0, hubs).forEach(hub -> rig.addHub("hub-" + hub, "site"));
    night(1200);
  }

  private Map<String, String> night(int writes) {
    rig.registry.randomDay(writes, IDS);
    return rig.runExactly().notes();
  }

  /** A segment that a merge has replaced may have more, until the next run's upkeep. */
  private void awaitTwoCopies() {
    rig.await(
        "two copies of each segment",
        () -> {
          night(0);
          LockSupport.parkNanos(50_000_000);
          return rig.runs.hubs.keySet().stream()
              .filter(hub -> !rig.away.contains(hub))
              .flatMap(hub -> segmentsOn(hub).stream())
              .collect(Collectors.groupingBy(name -> name, Collectors.counting()))
              .values()
              .stream()
              .allMatch(copies -> copies == 2);
        });
  }

  private List<String> segmentsOn(String hub) {
    return filesOn(hub).stream()
        .map(File::getName)
        .filter(it -> it.startsWith("signatures-"))
        .toList();
  }

  private List<File> filesOn(String hub) {
    return entriesOf(rig.work(hub).toFile())
        .filter(it -> it.getName().startsWith("slice-"))
        .flatMap(SlicedCellTest::entriesOf)
        .flatMap(SlicedCellTest::entriesOf)
        .filter(File::isFile)
        .toList();
  }

  private static Stream<File> entriesOf(File folder) {
    return Stream.ofNullable(folder.listFiles()).flatMap(Arrays::stream);
  }

  private static void damage(File file) {
    try {
      byte[] bytes = Files.readAllBytes(file.toPath());
      bytes[bytes.length - 1] ^= 1;
      Files.write(file.toPath(), bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
