package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.client.ClusterClient;
import nearjoin.client.RunsClient;
import nearjoin.client.Target;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.Ports;
import nearjoin.lab.workload.RecordPlace;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;

/**
 * Measures checks on a local cluster with hubs, which has had a run after each day of a workload so
 * far.
 *
 * <p>The unsaved records are those that the workload's last day adds, which is never loaded. So
 * most come from a few busy offices. Every tenth is instead a saved record of any office, less one
 * field. The days between are nights, with and without checks in turn.
 */
public final class CheckBench {
  private static final int COPIES_EVERY = 10;

  /** IPv4, and TCP with timestamps. */
  private static final int PACKET_HEADER_BYTES = 52;

  private static final Pattern SOCKET = Pattern.compile(":([0-9]+) +\\S+:([0-9]+) .*pid=([0-9]+),");
  private static final Pattern COUNTER =
      Pattern.compile(" (bytes_sent|bytes_received|segs_out|segs_in):([0-9]+)");

  private final Workload workload;
  private final List<String> offices;
  private final LocalCluster cluster;
  private final ClusterClient client;
  private final CheckTraffic traffic;
  private final Consumer<String> report;
  private final Random random = new Random(1);
  private final List<RecordPlace> added = new ArrayList<>();
  private int drawn;

  public CheckBench(
      Workload workload, LocalCluster cluster, ClusterClient client, Consumer<String> report) {
    if (workload.lastDay() < 1 || cluster.hubs().isEmpty()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "It needs --days, and a cluster with hubs.");
    }
    this.workload = workload;
    this.cluster = cluster;
    this.client = client;
    this.report = report;
    offices = workload.offices();
    traffic = new CheckTraffic(client);
    for (int office = 0; office < offices.size(); office++) {
      for (int index : workload.writtenIndexes(office, workload.lastDay()).toArray()) {
        added.add(new RecordPlace(office, index));
      }
    }
    added.removeIf(place -> workload.isLive(place, workload.lastDay() - 1));
    Collections.shuffle(added, random);
  }

  /** The peak is a second rate, which shows what the hubs can bear. */
  public void run(double rate, double peak, Duration time)
      throws IOException, InterruptedException {
    double cpu = hubsCpuSeconds();
    double first = traffic.send(newRecord(), System.nanoTime()).millis();
    say(
        "The first check took %.1f s, and %.0f s of the hubs' CPU.",
        first / 1e3, hubsCpuSeconds() - cpu);
    int run = client.voters().get(Target.of("summary")).path("run").asInt();
    CheckedAnswers answers = new CheckedAnswers(workload, run - 1);
    answers.add(measure("Cold", rate, time.dividedBy(2)), run - 1);
    List<CheckTraffic.Timed> warm = measure("Warm", rate, time);
    answers.add(warm, run - 1);
    countBytes(warm, rate);
    answers.add(measure("At the peak", peak, time.dividedBy(3)), run - 1);
    for (int day = run; day < workload.lastDay(); day++) {
      answers.add(night(day, day % 2 == 0 ? rate : 0), day);
    }
    report.accept(answers.compareWithOracle(RunsClient.settingsOf(client.runs().get(run))));
  }

  private List<CheckTraffic.Timed> measure(String name, double rate, Duration time)
      throws IOException, InterruptedException {
    double before = hubsCpuSeconds();
    Stopwatch clock = new Stopwatch();
    List<CheckTraffic.Timed> checks =
        traffic.send(this::anyRecord, rate, () -> clock.seconds() < time.toMillis() / 1e3);
    say(
        "%s, at %.0f a second: %s; %.0f for each second of the hubs' CPU.",
        name, rate, describe(checks), checks.size() / (hubsCpuSeconds() - before));
    return checks;
  }

  /** It checks some again that had no partner. Their false candidates count. */
  private void countBytes(List<CheckTraffic.Timed> earlier, double rate)
      throws IOException, InterruptedException {
    Iterator<CheckTraffic.Unsaved> again =
        earlier.stream()
            .limit(earlier.size() / 3)
            .filter(it -> it.answer().path("partners").isEmpty())
            .map(CheckTraffic.Timed::unsaved)
            .iterator();
    long before = officesBytes();
    int count = traffic.send(again::next, rate, again::hasNext).size();
    Thread.sleep(Duration.ofMillis(500));
    say(
        "A check without a partner moved %d bytes between sites.",
        (officesBytes() - before) / Math.max(1, count));
  }

  /** Checks go on for a moment after the run, when the index takes the night in. */
  private List<CheckTraffic.Timed> night(int day, double rate)
      throws IOException, InterruptedException {
    new Feeder(workload, day, client, _ -> {}).feed(offices);
    if (rate > 0) {
      timeFirstChecks();
    }
    FutureTask<JsonNode> run =
        new FutureTask<>(
            () -> {
              JsonNode ended = client.runs().run(null);
              Thread.sleep(Duration.ofSeconds(rate > 0 ? 3 : 0));
              return ended;
            });
    Thread.startVirtualThread(run);
    List<CheckTraffic.Timed> checks =
        rate > 0 ? traffic.send(this::anyRecord, rate, () -> !run.isDone()) : List.of();
    JsonNode ended = Tasks.resultOf(run);
    say(
        "Night %d, %s in %s s: %s.",
        day,
        ended.path("state").asText(),
        ended.path("seconds"),
        rate > 0 ? describe(checks) : "no checks");
    if (rate == 0) {
      // As the day's first check would, so that the next night does not pay for this one.
      var _ = traffic.send(newRecord(), System.nanoTime());
    }
    return checks;
  }

  /** A whole day's writes have come at once, and each office's next check signs them. */
  private void timeFirstChecks() throws InterruptedException {
    SyntheticRecord record = newRecord().record();
    Stopwatch clock = new Stopwatch();
    var _ =
        Parallel.map(
            offices.size(),
            at ->
                traffic.send(new CheckTraffic.Unsaved(offices.get(at), record), System.nanoTime()));
    say("After the day's load, a first check took up to %.1f s.", clock.seconds());
  }

  private CheckTraffic.Unsaved newRecord() {
    RecordPlace place = added.get(drawn++ % added.size());
    return new CheckTraffic.Unsaved(
        offices.get(place.office()),
        workload.record(place.office(), place.index(), workload.lastDay()));
  }

  private CheckTraffic.Unsaved anyRecord() {
    CheckTraffic.Unsaved fresh = newRecord();
    if (random.nextInt(COPIES_EVERY) > 0) {
      return fresh;
    }
    RecordPlace beyond = added.get(random.nextInt(added.size()));
    List<SyntheticRecord.Field> fields =
        new ArrayList<>(
            workload.record(beyond.office(), random.nextInt(beyond.index() + 1), 0).fields());
    fields.remove(random.nextInt(1, fields.size()));
    return new CheckTraffic.Unsaved(fresh.office(), new SyntheticRecord("copy", fields));
  }

  private static String describe(List<CheckTraffic.Timed> checks) {
    return "%d checks, %d not whole; %s"
        .formatted(
            checks.size(),
            checks.stream().filter(it -> !it.answer().path("whole").asBoolean()).count(),
            WriteTimes.of(checks.stream().mapToDouble(CheckTraffic.Timed::millis).toArray(), 0)
                .spread());
  }

  private double hubsCpuSeconds() throws IOException {
    return pidsOf(cluster.hubs()).stream()
        .flatMap(pid -> ProcessHandle.of(pid).flatMap(it -> it.info().totalCpuDuration()).stream())
        .mapToDouble(it -> it.toMillis() / 1e3)
        .sum();
  }

  /** By the kernel's counters of the offices' connections with other nodes, headers included. */
  private long officesBytes() throws IOException, InterruptedException {
    Set<Long> pids = pidsOf(offices);
    Ports ports = cluster.ports();
    Predicate<String> isPeerPort =
        it -> Integer.parseInt(it) >= ports.base() && Integer.parseInt(it) <= ports.lastPeerPort();
    long bytes = 0;
    for (String line : Tool.of("ss", "-tinpOH").run().lines().toList()) {
      Matcher socket = SOCKET.matcher(line);
      if (socket.find()
          && pids.contains(Long.parseLong(socket.group(3)))
          && (isPeerPort.test(socket.group(1)) || isPeerPort.test(socket.group(2)))) {
        bytes +=
            COUNTER
                .matcher(line)
                .results()
                .mapToLong(
                    it ->
                        Long.parseLong(it.group(2))
                            * (it.group(1).startsWith("segs") ? PACKET_HEADER_BYTES : 1))
                .sum();
      }
    }
    return bytes;
  }

  private Set<Long> pidsOf(List<String> nodes) throws IOException {
    Set<Long> pids = new HashSet<>();
    for (String node : nodes) {
      cluster.pid(node).ifPresent(pids::add);
    }
    return pids;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void say(String format, Object... values) {
    report.accept(String.format(Locale.ROOT, format, values));
  }
}
