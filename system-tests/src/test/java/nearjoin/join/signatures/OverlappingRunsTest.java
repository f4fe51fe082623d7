package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import nearjoin.faults.Folders;
import nearjoin.join.signatures.leader.ForcedAmendments;
import nearjoin.join.signatures.plan.Quorums;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.Threshold;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Random nights, absences and losses against brute force. Takes {@code -Dschedules}. */
class OverlappingRunsTest {
  private static final int SCHEDULES = Integer.getInteger("schedules", 24);
  private static final long FIRST = Long.getLong("first.seed", 1);
  private static final List<String> THRESHOLDS = List.of("0.8", "0.8", "0.5", "0.65", "0.9", "1");

  @RegisterExtension final QuietLogs logs = new QuietLogs(SCHEDULES > 1);

  @Test
  void everyCompleteRunIsExactAndEveryInterimResultIsSound(
      @TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    playAll(folder, SCHEDULES, false, false);
  }

  @Test
  void soUnderRulesThatComeChangeAndGo(@TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    playAll(folder, Math.ceilDiv(SCHEDULES, 3), true, false);
  }

  @Test
  void soWhileThePlanIsAmended(@TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    playAll(folder, Math.ceilDiv(SCHEDULES, 2), false, true);
    playAll(folder, Math.ceilDiv(SCHEDULES, 6), true, true);
  }

  @Test
  void soOnHubsThatAreLostAddedAndMadeUnfit(@TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    playAll(folder, Math.ceilDiv(SCHEDULES, 2), false, false, true, false);
    playAll(folder, Math.ceilDiv(SCHEDULES, 6), true, true, true, false);
  }

  @Test
  void soOnSlices(@TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    playAll(folder, Math.ceilDiv(SCHEDULES, 4), false, true, true, true);
    playAll(folder, Math.ceilDiv(SCHEDULES, 8), true, true, true, true);
  }

  private static void playAll(Path folder, int schedules, boolean withRules, boolean amended) {
    playAll(folder, schedules, withRules, amended, false, false);
  }

  private static void playAll(
      Path folder,
      int schedules,
      boolean withRules,
      boolean amended,
      boolean withHubs,
      boolean sliced) {
    Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    AtomicInteger interims = new AtomicInteger();
    try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
      for (long next = FIRST; next < FIRST + schedules; next++) {
        long seed = next;
        threads.execute(
            () -> {
              try {
                interims.addAndGet(
                    play(
                        seed,
                        folder.resolve("seed-" + seed),
                        withRules,
                        amended,
                        withHubs,
                        sliced));
              } catch (RuntimeException | Error e) {
                new AssertionError("Seed " + seed, e).printStackTrace();
                failures.put(seed, e);
              }
            });
      }
    }
    assertThat(failures).isEmpty();
    assertThat(interims.get())
        .as("interim results that were checked")
        .isGreaterThanOrEqualTo(schedules / 2);
  }

  private static int play(
      long seed,
      Path folder,
      boolean withRules,
      boolean amended,
      boolean withHubs,
      boolean sliced) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    List<String> offices = List.of("a", "b", "c", "d", "e", "f").subList(0, random.nextInt(3, 7));
    try (SignatureRig rig = new SignatureRig(folder, offices, random.nextInt(1, 4), seed)) {
      rig.settings =
          new MatchSettings(
              Threshold.parse(THRESHOLDS.get(random.nextInt(THRESHOLDS.size()))),
              "words",
              List.of());
      rig.network.setFaults(
          random.nextInt(3) == 0
              ? new MemoryNetwork.Faults(0.01, 0.01, 0.03, 5)
              : MemoryNetwork.Faults.NONE);
      rig.portions = rig.portions.withLeastSlices(sliced ? Quorums.MOST_HUBS : 1);
      List<String> nodes = new ArrayList<>(offices);
      if (withHubs && seed % 3 == 0) {
        rig.portions = rig.portions.withLeastSlices(Quorums.MOST_HUBS);
      }
      for (int hubs = withHubs ? random.nextInt(2, 5) : 0; hubs > 0; hubs--) {
        addHub(rig, nodes, random);
      }
      rig.registry.forRules = withRules;
      rig.registry.randomDay(random.nextInt(400), 100);
      if (amended) {
        // Enough for a plan that lists common words.
        rig.registry.randomDay(withRules ? 1200 : 500, 400);
      }
      for (int night = 0; night < 8; night++) {
        if (withRules) {
          rig.settings = rig.settings.withRules(nextRules(rig.settings.rules(), random));
        }
        if (withHubs) {
          changeHubs(rig, nodes, random);
        }
        rig.begin(random.nextBoolean(), amended ? () -> amend(rig, random) : () -> {});
        for (int events = random.nextInt(4); events > 0; events--) {
          pause(random);
          strike(rig, nodes.get(random.nextInt(nodes.size())), folder.resolve("old"), random);
          if (amended && random.nextInt(4) == 0) {
            // As a new leader may, after some offices have signed.
            rig.stopAttempt();
            amend(rig, random);
            rig.lead(rig.leader());
          }
        }
        pause(random);
        rig.registry.randomDay(random.nextInt(60), 100);
      }
      List.copyOf(rig.away).forEach(rig::start);
      if (amended) {
        amendWithAnOfficeAway(rig, offices, random);
      }
      rig.awaitComplete(rig.begin(false));
      rig.runs.published.forEach(rig::requireExact);
      rig.runs.offered.forEach(rig::requireSound);
      return rig.runs.offered.size();
    } finally {
      Folders.wipe(folder);
    }
  }

  private static void amendWithAnOfficeAway(SignatureRig rig, List<String> offices, Random random) {
    String absent = offices.get(offices.size() - (offices.getLast().equals(rig.leader()) ? 2 : 1));
    rig.stop(absent);
    long run = rig.begin(false, () -> amend(rig, random));
    rig.await(
        "an interim result",
        () -> rig.runs.offered.stream().anyMatch(it -> it.interim().run() == run));
    rig.start(absent);
  }

  /** Moves none of the registry's words, a few, or many. */
  static void amend(SignatureRig rig, Random random) {
    double share = List.of(0.0, 0.003, 0.03, 0.2).get(random.nextInt(4));
    if (rig.runs.isOpen()) {
      ForcedAmendments.move(
          Stream.of(
                  Registry.words("w", 2000),
                  Registry.words("rare", 1000),
                  Registry.words("notice", 12))
              .flatMap(List::stream)
              .filter(_ -> random.nextDouble() < share)
              .toList(),
          rig.runs);
    }
  }

  /** It is struck twice as often as an office. */
  private static void addHub(SignatureRig rig, List<String> nodes, Random random) {
    String hub = "hub-" + rig.runs.hubs.size();
    rig.addHub(hub, random.nextInt(4) == 0 ? "south" : "north");
    nodes.addAll(List.of(hub, hub));
  }

  private static void changeHubs(SignatureRig rig, List<String> nodes, Random random) {
    switch (random.nextInt(6)) {
      case 0 -> addHub(rig, nodes, random);
      case 1 -> rig.owners = rig.owners.stream().skip(rig.owners.size() > 2 ? 1 : 0).toList();
      case 2 -> rig.runs.copiesAtTwoSites = random.nextBoolean();
      default -> {}
    }
  }

  /** They overlap, and leave some records out. On most nights they stay as they are. */
  private static List<Rule> nextRules(List<Rule> before, Random random) {
    List<Rule> rules = new ArrayList<>(before);
    for (int changes = rules.isEmpty() ? 4 : random.nextInt(3) / 2; changes > 0; changes--) {
      String name = "rule " + random.nextInt(5);
      rules.removeIf(rule -> rule.name().equals(name));
      if (rules.isEmpty() || random.nextInt(3) > 0) {
        rules.add(
            random.nextInt(rules.size() + 1),
            Registry.rule(
                name,
                List.of("x", "y", "xy", "yz", "xyz").get(random.nextInt(5)),
                random.nextBoolean() ? "text" : "part",
                THRESHOLDS.get(random.nextInt(THRESHOLDS.size()))));
      }
    }
    return rules;
  }

  private static void strike(SignatureRig rig, String office, Path copies, Random random) {
    Path copy = copies.resolve(office);
    switch (rig.away.contains(office) ? -1 : random.nextInt(12)) {
      case -1 -> rig.start(office);
      case 0 -> rig.restart(office, Folders::wipe);
      case 1 -> rig.restart(office, work -> Folders.damage(work, random));
      case 2 -> rig.restart(office, work -> Folders.replace(copy, work));
      case 3 -> rig.restart(office, work -> Folders.replace(work, copy));
      case 4 -> rig.restart(office, work -> Folders.wipe(work.resolve("office")));
      case 5 -> rig.lead(office);
      case 6 -> {
        rig.stopAttempt();
        rig.runs.fail(random);
        rig.lead(rig.leader());
      }
      default -> {
        if (!office.equals(rig.leader())) {
          rig.stop(office);
        }
      }
    }
  }

  /**
   * Short ones strike in the middle of the work, and long ones leave time for an interim result.
   */
  private static void pause(Random random) {
    LockSupport.parkNanos(
        Duration.ofMillis(random.nextInt(random.nextBoolean() ? 40 : 400)).toNanos());
  }
}
