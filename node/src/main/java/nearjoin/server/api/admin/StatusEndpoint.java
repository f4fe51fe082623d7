package nearjoin.server.api.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.json.Json;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.api.results.RunJson;
import nearjoin.server.node.Control;
import nearjoin.server.node.status.ClusterStatus;
import nearjoin.server.node.status.NoticedCredential;
import org.jspecify.annotations.Nullable;

/** The state of the whole cluster, with what an operator should do about it. */
public final class StatusEndpoint {
  private static final int MOST_NAMES = 5;

  /** A run may move this share of the data. */
  private static final int BUDGET_PERCENT = 10;

  private final Control control;

  public StatusEndpoint(Control control) {
    this.control = control;
  }

  public void addTo(Router router) {
    router.get("/v1/status", Access.MONITOR, _ -> Response.json(toJson(control.status())));
  }

  private static ObjectNode toJson(ClusterStatus status) {
    long dataBytes = status.nodes().stream().mapToLong(ClusterStatus.NodeStatus::dataBytes).sum();
    ObjectNode json = Json.object().put("leader", status.leader());
    json.set("latest_complete", briefOrNull(status.latestComplete()));
    json.set("newest_run", briefOrNull(status.newestRun()));
    json.set(
        "progress",
        status.progress() == null
            ? null
            : RunJson.of(status.progress()).put("bytes_moved", status.bytesSoFar()));
    return json.put("data_bytes", dataBytes)
        .put("budget_bytes", dataBytes * BUDGET_PERCENT / 100)
        .put("cluster_version", status.clusterVersion())
        .putPOJO("credentials", status.credentials())
        .putPOJO("witnesses", status.witnesses())
        .putPOJO("next_steps", nextSteps(status))
        .putPOJO("nodes", status.nodes());
  }

  private static @Nullable ObjectNode briefOrNull(@Nullable RunReport report) {
    return report == null ? null : RunJson.brief(report);
  }

  private static List<String> nextSteps(ClusterStatus status) {
    List<String> steps = new ArrayList<>();
    if (status.nodes().stream().anyMatch(node -> RunLog.UNFOUNDED.equals(node.problem()))) {
      steps.add(RunLog.UNFOUNDED);
    } else if (status.leader() == null) {
      steps.add(
          "No leader answers. If most voters are up, an election is under way; if not, start them.");
    }
    named(status, node -> !node.up() && !node.roles().contains("hub"))
        .ifPresent(
            down -> steps.add("Start or reconnect " + down + ". Runs wait for every office."));
    named(status, node -> !node.up() && node.roles().contains("hub"))
        .ifPresent(
            down ->
                steps.add(
                    "Start, reconnect or retire "
                        + down
                        + ". A run moves an absent hub's cells to another hub."));
    named(status, node -> node.up() && (node.problem() != null || !node.warnings().isEmpty()))
        .ifPresent(troubled -> steps.add("See to the problem shown for " + troubled + "."));
    named(status, node -> !node.told())
        .ifPresent(
            offices ->
                steps.add(
                    "Not yet told of the last revocation, retirement, change of credentials, or move, replacement or recovery of voters: "
                        + offices
                        + ". The leader keeps trying."));
    List<String> releases =
        status.nodes().stream()
            .map(ClusterStatus.NodeStatus::release)
            .filter(Objects::nonNull)
            .distinct()
            .sorted()
            .toList();
    if (releases.size() > 1) {
      steps.add("Nodes run releases " + String.join(" and ", releases) + ". Upgrade the rest.");
    }
    addCredentialSteps(status.credentials(), steps);
    if (Objects.requireNonNullElse(status.clusterVersion(), Release.FOURTH_VERSION)
            < Release.FOURTH_VERSION
        && status.credentials().stream().anyMatch(NoticedCredential::plainWrites)) {
      steps.add(
          "Those plain writes end with this upgrade. If a program cannot take fencing tokens, then run `nearjoin credential change [FILE] NAME --plain-writes`.");
    }
    Optional.ofNullable(status.latestComplete())
        .map(RunReport::published)
        .map(it -> it.notes().get("advice"))
        .ifPresent(steps::add);
    RunReport newest = status.newestRun();
    if (newest != null && newest.state() == RunReport.State.FAILED) {
      steps.add("Run " + newest.run() + " failed. Once its cause is gone, `nearjoin run` again.");
    } else if (newest == null && status.leader() != null && !steps.contains(RunLog.UNFOUNDED)) {
      steps.add("Write records with `nearjoin load` or `sync`, then `nearjoin run`.");
    }
    named(status, node -> status.mirroredOnOneDisk().contains(node.office()))
        .ifPresent(
            offices ->
                steps.add(
                    "One failed disk would take both copies at "
                        + offices
                        + ". Put the mirror on a second disk."));
    return steps;
  }

  private static void addCredentialSteps(List<NoticedCredential> credentials, List<String> steps) {
    firstFew(
            credentials.stream()
                .filter(it -> it.expiresAt() != null)
                .sorted(Comparator.comparing(it -> Objects.requireNonNull(it.expiresAt())))
                .map(it -> describe(it) + " at " + it.expiresAt())
                .toList())
        .ifPresent(
            names ->
                steps.add(
                    "Credentials expire: "
                        + names
                        + ". Run `nearjoin credential renew` for each, or revoke it."));
    firstFew(
            credentials.stream()
                .filter(NoticedCredential::plainWrites)
                .map(StatusEndpoint::describe)
                .toList())
        .ifPresent(
            names ->
                steps.add(
                    "A late write may undo a later one under the credentials with plain writes: "
                        + names
                        + ". Once their programs take fencing tokens, run `nearjoin credential change [FILE] NAME --no-plain-writes`."));
  }

  private static String describe(NoticedCredential credential) {
    return credential.name()
        + firstFew(credential.inFileAt()).map(at -> " (in the file of " + at + ")").orElse("");
  }

  private static Optional<String> named(
      ClusterStatus status, Predicate<ClusterStatus.NodeStatus> wanted) {
    return firstFew(
        status.nodes().stream().filter(wanted).map(ClusterStatus.NodeStatus::office).toList());
  }

  private static Optional<String> firstFew(List<String> names) {
    int shown = Math.min(names.size(), MOST_NAMES);
    String more = shown < names.size() ? " and " + (names.size() - shown) + " more" : "";
    return shown == 0
        ? Optional.empty()
        : Optional.of(String.join(", ", names.subList(0, shown)) + more);
  }
}
