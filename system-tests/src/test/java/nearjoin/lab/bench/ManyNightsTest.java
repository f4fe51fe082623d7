package nearjoin.lab.bench;

import static nearjoin.lab.workload.DayKind.CORRECTIONS;
import static nearjoin.lab.workload.DayKind.DRIFT;
import static nearjoin.lab.workload.DayKind.NO_CHANGE;
import static nearjoin.lab.workload.DayKind.ORDINARY;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import nearjoin.config.Timing;
import nearjoin.lab.bench.NightLog.Night;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.Oracle;
import nearjoin.lab.oracle.Pair;
import nearjoin.lab.workload.DayFolders;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.net.transport.Link;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Months of a small registry, on real processes. {@code scripts/nights} runs it. */
@EnabledIfSystemProperty(named = "many.nights", matches = "true")
class ManyNightsTest {
  private static final int NIGHTS = Integer.getInteger("nights", 60);
  private static final int RECORDS = Integer.getInteger("records", 60_000);
  private static final long SEED = Long.getLong("seed", 1);
  private static final Duration IDLE = Duration.ofSeconds(Long.getLong("idle.seconds", 180));
  private static final boolean CALM = Boolean.getBoolean("calm");
  private static final String PROTOCOL = System.getProperty("protocol", "signatures");
  private static final List<DayKind> WEEK =
      List.of(ORDINARY, CORRECTIONS, ORDINARY, DRIFT, CORRECTIONS, ORDINARY, NO_CHANGE);

  private static final Duration UNTIL_HEARTBEATS_SLOW = Duration.ofSeconds(80);
  private static final int OFFICES = 7;
  private static final int CLUSTER_MEMBERS = 300;
  private static final long QUIET_NIGHT_BYTES_PER_OFFICE = 10_000;

  /** Costs for each record step up within this factor when the largest office retires. */
  private static final double LEVEL = 1.3;

  /** Dead versions go in batches, which a mean over two weeks evens out to within this factor. */
  private static final double STEADY_DISK = 1.02;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Workload workload;
  private List<Pair> published = List.of();

  @Test
  @DisabledIfSystemProperty(named = "hundred.calm.nights", matches = "true")
  void everyNightIsExactAndCostsLevelOff() throws Exception {
    play(PROTOCOL, RECORDS, NIGHTS, dayKinds(), CALM);
  }

  /** In place of the test above, since a process can claim its namespace only once. */
  @Test
  @EnabledIfSystemProperty(named = "hundred.calm.nights", matches = "true")
  void diskStaysLevelOverAHundredCalmNightsOfCorrections() throws Exception {
    play("postings", 20_000, 100, List.of(CORRECTIONS), true);
  }

  private void play(String protocol, int records, int nights, List<DayKind> days, boolean calm)
      throws Exception {
    workload =
        new Workload(
            WorkloadSpec.of(records, OFFICES, Profile.STORM, SEED)
                .withStormSize(CLUSTER_MEMBERS)
                .withDays(nights, days));
    Namespace namespace =
        Namespace.claim()
            .orElseThrow(() -> new AssertionError("Use scripts/nights, for a network namespace."));
    DayFolders.write(workload, folder.resolve("days"), _ -> {});
    LocalCluster local = LocalCluster.create(folder.resolve("cluster"), plan());
    PacketFilter packets = namespace.filterOn(local.ports());
    try (Operator operator = new Operator(folder.resolve("cluster"), folder.resolve("days"))) {
      operator.up();
      operator.ask("settings", "--protocol", protocol);
      Almanac almanac = new Almanac(operator, folder.resolve("attic"));
      NightLog log = new NightLog(operator);
      for (int night = 0; night <= nights; night++) {
        operator.load(night, operator.members());
        Almanac.Event event = calm ? almanac.plainNight() : almanac.of(night);
        long before = packets.count().bytes();
        JsonNode run = event.story().play(night);
        long bytes = packets.count().bytes() - before;
        assertThat(run.path("run").asInt()).as("one run a night").isEqualTo(night + 1);
        if (run.path("state").asText().equals("complete")) {
          check(operator, night, run);
          log.add(night, kindOf(night), event.name(), run, bytes);
        } else {
          assertSame("pairs after a failed run", operator.pairs(), published);
          System.out.printf("| %d | %s | %s | %d |%n", night, kindOf(night), event.name(), bytes);
        }
      }
      printIdleTraffic(packets);
      operator.down();
      requireLevel(log.nights());
      requireSteadyDisk(log.nights(), protocol);
    }
  }

  private static List<DayKind> dayKinds() {
    String names = System.getProperty("day.kinds");
    return names == null ? WEEK : Arrays.stream(names.split(",")).map(DayKind::valueOf).toList();
  }

  /** A deployment's timeouts, for its heartbeats; and a delay, so that a run can be struck. */
  private LocalPlan plan() {
    return LocalPlan.of(workload.offices().stream().filter(o -> !o.equals(Almanac.JOINER)).toList())
        .timeouts(Timing.DEFAULT)
        .link(Link.parse("10mbit/20ms"))
        .javaOptions(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
  }

  private String kindOf(int night) {
    return night == 0 ? "first" : workload.spec().days().get(night - 1).toString();
  }

  private void check(Operator operator, int night, JsonNode run) throws IOException {
    List<String> members = operator.members();
    Oracle oracle =
        new Oracle(
            Batch.of(workload, night).stream().filter(b -> members.contains(b.office())).toList(),
            new MatchSettings(Threshold.parse(run.path("threshold").asText()), "words", List.of()));
    List<Pair> pairs = operator.pairs();
    assertThat(run.path("records").asInt()).isEqualTo(oracle.records());
    assertSame("pairs of night " + night, pairs, oracle.select(_ -> true));

    List<Pair> gained = without(pairs, published);
    List<Pair> lost = without(published, pairs);
    assertSame("new pairs of night " + night, operator.pairs("--new"), gained);
    assertSame("gone pairs of night " + night, operator.pairs("--gone"), lost);
    assertThat(run.path("new_pairs").asInt()).isEqualTo(gained.size());
    assertThat(run.path("gone_pairs").asInt()).isEqualTo(lost.size());
    published = pairs;
  }

  /** Whatever their scores. */
  private static List<Pair> without(List<Pair> pairs, List<Pair> others) {
    Set<List<String>> names = others.stream().map(p -> nameOf(p)).collect(Collectors.toSet());
    return pairs.stream().filter(pair -> !names.contains(nameOf(pair))).toList();
  }

  private static List<String> nameOf(Pair pair) {
    return List.of(pair.officeA(), pair.idA(), pair.officeB(), pair.idB());
  }

  /** AssertJ's own comparison is quadratic, and would print every pair. */
  private static void assertSame(String what, Collection<Pair> found, Collection<Pair> expected) {
    Set<Pair> missing = new HashSet<>(expected);
    assertThat(found.stream().filter(pair -> !missing.remove(pair))).as("false " + what).isEmpty();
    assertThat(missing).as("missing " + what).isEmpty();
  }

  private static void printIdleTraffic(PacketFilter packets) throws Exception {
    Thread.sleep(UNTIL_HEARTBEATS_SLOW);
    PacketFilter.Count before = packets.count();
    Thread.sleep(IDLE);
    PacketFilter.Count after = packets.count();
    long bytes = after.bytes() - before.bytes();
    System.out.printf(
        "Idle for %d s: %d bytes in %d packets, or %d bytes a day.%n",
        IDLE.toSeconds(),
        bytes,
        after.packets() - before.packets(),
        bytes * Duration.ofDays(1).dividedBy(IDLE));
  }

  private static void requireLevel(List<Night> nights) {
    List<Night> plain = nights.stream().filter(night -> night.event().isEmpty()).toList();
    assertThat(plain)
        .filteredOn(night -> night.kind().equals(NO_CHANGE.toString()))
        .allMatch(n -> n.bytes() <= QUIET_NIGHT_BYTES_PER_OFFICE * n.run().path("cutoff").size());
    requireLevel("disk for each record", nights, Night::diskPerRecord);
    requireLevel(
        "bytes for each record",
        plain.stream().filter(night -> night.mode().equals("changes only")).toList(),
        Night::bytesPerRecord);
  }

  /** The first third is left out, since retention fills up in it. */
  private static void requireLevel(String what, List<Night> nights, ToDoubleFunction<Night> cost) {
    double middle = meanOfThird(1, nights, cost);
    double last = meanOfThird(2, nights, cost);
    System.out.printf(
        "Mean %s, by thirds: %.2f, %.2f, %.2f%n", what, meanOfThird(0, nights, cost), middle, last);
    assertThat(last).as(what).isLessThanOrEqualTo(LEVEL * middle);
  }

  /**
   * Compares the halves of the later nights that have the last one's offices, to see any trend.
   * Corrected records compress worse, so the growth that a new cluster shows too does not count.
   */
  private void requireSteadyDisk(List<Night> nights, String protocol) throws IOException {
    int offices = nights.getLast().run().path("cutoff").size();
    List<Night> alike =
        nights.subList(nights.size() / 3, nights.size()).stream()
            .filter(night -> night.run().path("cutoff").size() == offices)
            .toList();
    double earlier = mean(alike.subList(0, alike.size() / 2), Night::diskPerRecord);
    double later = mean(alike.subList(alike.size() / 2, alike.size()), Night::diskPerRecord);
    System.out.printf(
        "Mean disk from night %d on, by halves: %.2f, %.2f%n",
        alike.getFirst().number(), earlier, later);
    double ofTheRecords =
        diskOfANewCluster(alike.get(alike.size() * 3 / 4), protocol)
            - diskOfANewCluster(alike.get(alike.size() / 4), protocol);
    System.out.printf("A new cluster's disk grows by %.2f between them.%n", ofTheRecords);
    assertThat(later - ofTheRecords)
        .as("disk with the same offices")
        .isLessThanOrEqualTo(STEADY_DISK * earlier);
  }

  /** Bytes a record, after one run on the night's live records. */
  private double diskOfANewCluster(Night night, String protocol) throws IOException {
    Path control = folder.resolve("control-" + night.number());
    Path files = Files.createDirectories(control.resolve("days/day-0"));
    List<String> offices =
        night.run().path("cutoff").propertyStream().map(Map.Entry::getKey).toList();
    for (String name : offices) {
      int office = workload.offices().indexOf(name);
      List<SyntheticRecord> live =
          workload
              .liveIndexes(office, night.number())
              .mapToObj(index -> workload.record(office, index, night.number()))
              .toList();
      Files.write(files.resolve(name + ".jsonl"), SyntheticRecord.jsonLines(live));
    }
    LocalCluster.create(control.resolve("cluster"), LocalPlan.of(offices));
    try (Operator operator = new Operator(control.resolve("cluster"), control.resolve("days"))) {
      operator.up();
      operator.ask("settings", "--protocol", protocol);
      operator.load(0, offices);
      long records = operator.ask("run").path("records").asLong();
      assertThat(records).isEqualTo(night.run().path("records").asLong());
      return NightLog.disk(operator, records).values().stream().mapToDouble(it -> it).sum();
    }
  }

  private static double meanOfThird(int third, List<Night> nights, ToDoubleFunction<Night> cost) {
    return mean(nights.subList(third * nights.size() / 3, (third + 1) * nights.size() / 3), cost);
  }

  private static double mean(List<Night> nights, ToDoubleFunction<Night> cost) {
    return nights.stream().collect(Collectors.averagingDouble(cost));
  }
}
