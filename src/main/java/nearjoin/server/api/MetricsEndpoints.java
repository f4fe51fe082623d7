package nearjoin.server.api;

import java.util.Map;
import java.util.Objects;
import nearjoin.cluster.log.RunReport;
import nearjoin.net.transport.Traffic;
import nearjoin.records.store.Position;
import nearjoin.server.node.Node;

/** Prometheus metrics. Those of runs are apart, since they cost a call to the leader. */
final class MetricsEndpoints {
  private static final int RECENT_RUNS = 10;

  private final Node node;

  MetricsEndpoints(Node node) {
    this.node = node;
  }

  void addTo(Router router) {
    router.get("/metrics", Access.ANY_ROLE, _ -> ofNode());
    router.get("/metrics/runs", Access.MONITOR, _ -> ofRuns());
  }

  private Response ofNode() {
    Position position = node.store().position();
    Map<String, Traffic.Bytes> traffic = node.traffic().byPhase();
    Runtime runtime = Runtime.getRuntime();
    return new MetricsText()
        .gauge("ready", "1 if this node can do its part.", node.isReady() ? 1 : 0)
        .gauge("records", "Live records of this office.", position.records())
        .gauge("data_bytes", "Size of their values.", position.dataBytes())
        .gauge("sequence", "Sequence number of the last write.", position.sequence())
        .gauge("heap_used_bytes", "Java heap in use.", runtime.totalMemory() - runtime.freeMemory())
        .gauge("heap_max_bytes", "Limit of the Java heap.", runtime.maxMemory())
        .gaugeBySource(
            "source_age_seconds",
            "Since the last good pass of sync began.",
            node.sources().sources(),
            source -> (node.sources().nowMillis() - source.readAtMillis()) / 1000)
        .gaugeBySource(
            "source_failing",
            "1 if a pass has failed since.",
            node.sources().sources(),
            source -> source.failing() ? 1 : 0)
        .counterByPhase("sent_bytes_total", "Sent to other nodes.", traffic, Traffic.Bytes::sent)
        .counterByPhase(
            "received_bytes_total", "Received from other nodes.", traffic, Traffic.Bytes::received)
        .toResponse();
  }

  private Response ofRuns() throws InterruptedException {
    long failures =
        node.control().runs(RECENT_RUNS).stream()
            .filter(RunReport::finished)
            .takeWhile(run -> run.published() == null)
            .count();
    MetricsText metrics =
        new MetricsText()
            .gauge("failed_runs", "Failures since the last complete run, up to 10.", failures);
    node.control().latestComplete().ifPresent(run -> addLatest(metrics, run));
    return metrics.toResponse();
  }

  private static void addLatest(MetricsText metrics, RunReport run) {
    RunReport.Published found = Objects.requireNonNull(run.published());
    metrics
        .gauge("latest_run", "Number of the latest complete run.", run.run())
        .gauge(
            "latest_run_timestamp_seconds", "When it was published.", run.finishedAtMillis() / 1000)
        .gauge("latest_run_pairs", "Its pairs.", found.pairs())
        .gauge("latest_run_data_bytes", "Size of the data that it covers.", found.dataBytes())
        .gauge(
            "latest_run_moved_bytes", "What it moved between nodes.", found.traffic().bytesMoved());
  }
}
