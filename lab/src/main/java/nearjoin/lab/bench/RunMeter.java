package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import nearjoin.client.RunsClient;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.bench.BenchReport.Measured;
import nearjoin.lab.bench.BenchReport.NodeLoad;
import nearjoin.lab.bench.BenchReport.Outside;
import nearjoin.lab.bench.BenchReport.OwnCount;
import nearjoin.lab.bench.PacketFilter.Count;
import org.jspecify.annotations.Nullable;

/** Asks for runs, one after another, and measures each from its request to its publication. */
final class RunMeter {
  private final TestCluster cluster;
  private final @Nullable PacketFilter packets;
  private final Duration deadline;
  private final Consumer<String> progress;
  private long bytesAtLastEnd;
  private String busiestBefore = "";

  private record Finished(JsonNode run, double seconds, @Nullable Outside outside) {}

  RunMeter(
      TestCluster cluster,
      @Nullable PacketFilter packets,
      Duration deadline,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.packets = packets;
    this.deadline = deadline;
    this.progress = progress;
  }

  /** The benchmark's own call for the status, and its resets, are in no count. */
  Measured measure(String kind, double loadSeconds, List<Disturbance> disturbances)
      throws IOException, InterruptedException {
    long bytesBefore = count().bytes() - bytesAtLastEnd;
    Roles roles = cluster.roles();
    boolean cold = packets != null && packets.resetConnections();
    for (Disturbance disturbance : disturbances) {
      disturbance.prepare(roles);
    }
    var usage = new Usage(cluster);
    var watch = new RunWatch(roles, busiestBefore, progress);
    List<Future<String>> disturbing = disturbances.stream().map(d -> start(d, watch)).toList();
    Finished finished;
    List<String> stories = new ArrayList<>();
    try {
      try (usage) {
        finished = run(watch, bytesBefore, cold);
        watch.end();
      }
      for (Future<String> story : disturbing) {
        stories.add(Tasks.resultOf(story));
      }
    } finally {
      // After a failure, nothing may restart nodes that are about to be stopped.
      disturbing.forEach(task -> task.cancel(true));
    }
    JsonNode run = requireComplete(finished.run());
    NodeLoad busiest = busiest(run, usage);
    busiestBefore = busiest.office();
    return new Measured(
        kind,
        run.path("run").asLong(),
        run.path("records").asLong(),
        run.path("data_bytes").asLong(),
        loadSeconds,
        finished.seconds(),
        finished.outside(),
        new OwnCount(
            run.path("bytes_moved").asLong(), mapOf(run.path("bytes_by_phase"), JsonNode::asLong)),
        busiest,
        loadOf(roles.leader(), run, usage),
        usage.total(),
        mapOf(run.path("notes"), JsonNode::asText),
        stories);
  }

  private Finished run(RunWatch watch, long bytesBefore, boolean cold)
      throws IOException, InterruptedException {
    RunsClient runs = cluster.client().runs();
    Count before = count();
    JsonNode run = runs.await(runs.start(UUID.randomUUID().toString(), deadline), watch::see);
    double seconds = watch.seconds();
    Count after = count();
    var outside =
        new Outside(
            after.bytes() - before.bytes(),
            after.packets() - before.packets(),
            after.datagrams() - before.datagrams(),
            after.resentPackets() - before.resentPackets(),
            bytesBefore,
            cold);
    bytesAtLastEnd = after.bytes();
    return new Finished(run, seconds, packets == null ? null : outside);
  }

  private Count count() throws IOException, InterruptedException {
    return packets == null ? new Count(0, 0, 0, 0) : packets.count();
  }

  private static Future<String> start(Disturbance disturbance, RunWatch watch) {
    var task = new FutureTask<>(() -> disturbance.disturb(watch));
    Thread.startVirtualThread(task);
    return task;
  }

  private static JsonNode requireComplete(JsonNode run) {
    if (!run.path("state").asText().equals("complete")) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "Run " + run.path("run").asLong() + " failed: " + run.path("failure").asText());
    }
    return run;
  }

  private static NodeLoad busiest(JsonNode run, Usage usage) {
    return run.path("bytes_by_node")
        .propertyStream()
        .map(node -> loadOf(node.getKey(), run, usage))
        .max(Comparator.comparingLong(load -> load.sentBytes() + load.receivedBytes()))
        .orElseGet(() -> loadOf("none", run, usage));
  }

  private static NodeLoad loadOf(String office, JsonNode run, Usage usage) {
    JsonNode link = run.path("bytes_by_node").path(office);
    return new NodeLoad(
        office,
        link.path("sent").asLong(),
        link.path("received").asLong(),
        usage.cpuSeconds(office));
  }

  private static <T> Map<String, T> mapOf(JsonNode object, Function<JsonNode, T> value) {
    Map<String, T> map = new LinkedHashMap<>();
    object.forEachEntry((name, node) -> map.put(name, value.apply(node)));
    return map;
  }
}
