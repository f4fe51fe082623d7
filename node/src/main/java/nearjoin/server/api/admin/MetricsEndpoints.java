package nearjoin.server.api.admin;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.coordinator.Progress.Awaited;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunReport;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.join.CopyStatus;
import nearjoin.net.transport.Traffic;
import nearjoin.records.sources.LogLag;
import nearjoin.records.sources.Source;
import nearjoin.records.store.Position;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Node;
import nearjoin.server.node.context.MachineHealth;
import nearjoin.server.node.context.MachineHealth.DiskSpace;

/** Prometheus metrics. Those of runs are apart, since they cost a call to the leader. */
public final class MetricsEndpoints {
  private static final int MOST_FAILURES = 10;

  private final Node node;

  public MetricsEndpoints(Node node) {
    this.node = node;
  }

  public void addTo(Router router) {
    router.get("/metrics", Access.ANY_ROLE, request -> ofNode(request.caller()));
    router.get("/metrics/runs", Access.MONITOR, _ -> ofRuns());
  }

  private Response ofNode(Credential caller) {
    Position position = node.position();
    List<Source> sources = node.isHub() ? List.of() : node.sources().sources();
    List<Map.Entry<String, LogLag>> lags =
        node.isHub() ? List.of() : List.copyOf(node.sources().lags().entrySet());
    Map<String, Traffic.Bytes> traffic = node.traffic().byPhase();
    Runtime runtime = Runtime.getRuntime();
    return ofMachine(node.vitals().read())
        .gauge(
            "ready",
            "1 if this node can do its part.",
            NodeEndpoints.obstacleOf(node).isEmpty() ? 1 : 0)
        .gauge("records", "Live records of this office.", position.records())
        .gauge("data_bytes", "Size of their values.", position.dataBytes())
        .gauge("sequence", "Sequence number of the last write.", position.sequence())
        .gauge("heap_used_bytes", "Java heap in use.", runtime.totalMemory() - runtime.freeMemory())
        .gauge("heap_max_bytes", "Limit of the Java heap.", runtime.maxMemory())
        .gaugeBySource(
            "source_age_seconds",
            "Since the last good pass of sync began.",
            sources,
            source -> (node.sources().nowMillis() - source.readAtMillis()) / 1000)
        .gaugeBySource(
            "source_failing",
            "1 if a pass has failed since.",
            sources,
            source -> source.failing() ? 1 : 0)
        .gaugeBy(
            "source_lag_seconds",
            "Since the source's position in its database's log last moved.",
            "source",
            lags,
            Map.Entry::getKey,
            lag -> lag.getValue().seconds())
        .gaugeBy(
            "source_lag_bytes",
            "Of the database's log beyond that position, when sync last looked.",
            "source",
            lags,
            Map.Entry::getKey,
            lag -> lag.getValue().bytes())
        .gaugeBy(
            "source_unlogged_changes",
            "Differences that the last scheduled full pass found, and the log lacked.",
            "source",
            lags,
            Map.Entry::getKey,
            lag -> lag.getValue().unlogged())
        .gaugeBy(
            "credential_expiry_timestamp_seconds",
            "When the credential expires.",
            "credential",
            List.copyOf(credentialEnds(caller).entrySet()),
            Map.Entry::getKey,
            end -> end.getValue() / 1000)
        .counterByPhase("sent_bytes_total", "Sent to other nodes.", traffic, Traffic.Bytes::sent)
        .counterByPhase(
            "received_bytes_total", "Received from other nodes.", traffic, Traffic.Bytes::received)
        .toResponse();
  }

  /**
   * By name. Only voters show those of no office, which every node holds. A writer sees only its
   * own office's, and a clerk or checker only itself.
   */
  private Map<String, Long> credentialEnds(Credential caller) {
    boolean votes = node.runLog().isPresent();
    Map<String, Long> ends = new TreeMap<>();
    Stream.concat(
            node.fileCredentials().stream(),
            node.credentials().all().stream()
                .filter(it -> votes || node.office().equals(it.credential().office())))
        .map(HashedCredential::credential)
        .filter(it -> caller.office() == null || caller.office().equals(it.office()))
        .filter(
            it ->
                caller.office() == null
                    || caller.role() == Role.WRITER
                    || it.name().equals(caller.name()))
        .forEach(
            it ->
                it.expiry().ifPresent(end -> ends.merge(it.name(), end.toEpochMilli(), Math::min)));
    return ends;
  }

  private static MetricsText ofMachine(MachineHealth vitals) {
    MetricsText metrics =
        new MetricsText()
            .gaugeBy(
                "release_version",
                "The highest cluster version that this release can take part in.",
                "release",
                List.of(vitals.release()),
                Release::name,
                Release::version)
            .gaugeBy(
                "disk_free_bytes",
                "Room left.",
                "disk",
                vitals.disks(),
                DiskSpace::use,
                DiskSpace::freeBytes)
            .gaugeBy(
                "disk_size_bytes",
                "Size of the file system.",
                "disk",
                vitals.disks(),
                DiskSpace::use,
                DiskSpace::totalBytes);
    CopyStatus copies = Objects.requireNonNullElse(vitals.copies(), CopyStatus.NONE);
    metrics
        .gauge("cell_copies", "Whole copies of other hubs' cells.", copies.held())
        .gauge("cell_copy_bytes", "The disk that copies take.", copies.bytes())
        .gauge(
            "cells_without_copy",
            "This hub's cells that no standby follows.",
            copies.lacking().size());
    Long end = vitals.certificatesEndMillis();
    return end == null
        ? metrics
        : metrics.gauge(
            "certificate_expiry_timestamp_seconds",
            "When its first certificate expires.",
            end / 1000);
  }

  private Response ofRuns() throws InterruptedException {
    Optional<RunReport> latest = node.control().latestComplete();
    // Any run since the latest complete one may be unfinished, however many have failed after it.
    long newest = node.control().runs(1).stream().mapToLong(RunReport::run).sum();
    List<RunReport> recent =
        node.control()
            .runs(Math.clamp(newest - latest.map(RunReport::run).orElse(0L), 1, Integer.MAX_VALUE));
    long failures =
        recent.stream()
            .filter(RunReport::finished)
            .takeWhile(run -> run.published() == null)
            .limit(MOST_FAILURES)
            .count();
    MetricsText metrics =
        new MetricsText()
            .gauge("failed_runs", "Failures since the last complete run, up to 10.", failures);
    latest.ifPresent(run -> addLatest(metrics, run));
    node.runLog()
        .flatMap(log -> log.read(state -> state.webhook().map(it -> it.waiting().size())))
        .ifPresent(count -> metrics.gauge("webhook_waiting", "Messages not yet accepted.", count));
    addUnderWay(metrics, recent.stream().filter(run -> !run.finished()).toList());
    return metrics.toResponse();
  }

  private void addUnderWay(MetricsText metrics, List<RunReport> newestFirst)
      throws InterruptedException {
    long now = node.vitals().read().clockMillis();
    Progress progress =
        newestFirst.isEmpty()
            ? null
            : node.control().watchRun(newestFirst.getLast().run(), Duration.ZERO).progress();
    metrics
        .gauge(
            "unfinished_run_seconds",
            "Since the oldest unfinished run was asked for, or 0.",
            newestFirst.isEmpty() ? 0 : (now - newestFirst.getLast().requestedAtMillis()) / 1000)
        .gaugeBy(
            "awaited_seconds",
            "How long the run has waited for the office.",
            "office",
            progress == null ? List.<Awaited>of() : progress.awaited(),
            Awaited::office,
            awaited -> (now - awaited.sinceMillis()) / 1000);
  }

  private static void addLatest(MetricsText metrics, RunReport run) {
    RunReport.Published found = Objects.requireNonNull(run.published());
    metrics
        .gauge("latest_run", "Number of the latest complete run.", run.run())
        .gauge(
            "latest_run_timestamp_seconds", "When it was published.", run.finishedAtMillis() / 1000)
        .gauge(
            "latest_run_duration_seconds",
            "From its request to its publication.",
            (run.finishedAtMillis() - run.requestedAtMillis()) / 1000)
        .gauge("latest_run_pairs", "Its pairs.", found.pairs())
        .gauge("latest_run_data_bytes", "Size of the data that it covers.", found.dataBytes())
        .gauge(
            "latest_run_moved_bytes", "What it moved between nodes.", found.traffic().bytesMoved());
  }
}
