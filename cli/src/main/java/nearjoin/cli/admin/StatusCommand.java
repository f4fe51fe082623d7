package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.LocalNodes;
import nearjoin.cli.text.InputText;
import nearjoin.cli.text.ReviewLink;
import nearjoin.cli.text.RunText;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** How the cluster is, and what to do about it. */
@Command(
    name = "status",
    description = "Show every node, the run under way, and what to do next.",
    footer =
        """

        --check fails for a node that is down, a half-done `voter replace`, a disk with under
        5%% and under 1 GiB free, a certificate that ends within 30 days, a clock that is over
        5 minutes wrong, a failing source, an office that a run has awaited for 30 minutes,
        a column that is no longer read, and any other problem in the table.\
        """)
public final class StatusCommand extends ClusterCall {
  @Option(
      names = "--check",
      description =
          "Exit 10 unless there is a leader, no node has a problem or a warning, and no credential expires within 30 days.")
  boolean check;

  @Override
  public void execute(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    JsonNode status = client.voters().get(Target.of("status"));
    Optional<LocalNodes> local = cluster.local();
    if (local.isPresent()) {
      addPids(status, local.get());
    }
    json.print(terminal, status, () -> print(terminal, status));
    if (check && !isHealthy(status)) {
      exitWith(ExitCode.CHECK_FAILED);
    }
  }

  private static void addPids(JsonNode status, LocalNodes local) throws IOException {
    for (JsonNode node : status.path("nodes")) {
      ((ObjectNode) node).put("pid", local.pid(node.path("office").asText()).orElse(null));
    }
  }

  private static boolean isHealthy(JsonNode status) {
    return status.hasNonNull("leader")
        && status.path("credentials").valueStream().noneMatch(it -> it.hasNonNull("expires_at"))
        && status
            .path("nodes")
            .valueStream()
            .allMatch(node -> node.path("up").asBoolean() && concerns(node).isEmpty());
  }

  private static String concerns(JsonNode node) {
    return Stream.concat(Stream.of(node.path("problem")), node.path("warnings").valueStream())
        .filter(JsonNode::isTextual)
        .map(JsonNode::asText)
        .collect(Collectors.joining(" "));
  }

  private static void print(Terminal terminal, JsonNode status) {
    printNodes(terminal, status.path("nodes"));
    InputText.printSources(terminal, status.path("nodes"));
    terminal.line("");
    if (status.hasNonNull("witnesses") && status.at("/witnesses/needed").asInt() < 2) {
      terminal.line(status.at("/witnesses/promise").asText());
    }
    JsonNode latest = status.path("latest_complete");
    JsonNode newest = status.path("newest_run");
    if (latest.isObject()) {
      terminal.line(RunText.headline(latest) + " " + RunText.bytesMoved(latest));
      if (latest.at("/notes/estimate").isTextual() && !status.hasNonNull("progress")) {
        terminal.line(latest.at("/notes/estimate").asText());
      }
    }
    boolean underWay = newest.path("run").equals(status.at("/progress/run"));
    if (newest.isObject() && !RunText.isComplete(newest) && !underWay) {
      terminal.line(RunText.headline(newest));
    }
    if (status.hasNonNull("progress")) {
      RunText.progress(status.path("progress")).forEach(terminal::line);
      terminal.line(RunText.movedSoFar(status));
    }
    reviewPage(status.path("nodes")).ifPresent(terminal::line);
    status.path("next_steps").forEach(step -> terminal.line("Next: " + step.asText()));
  }

  /** A node of an earlier release names no addresses. */
  private static Optional<String> reviewPage(JsonNode nodes) {
    return nodes
        .valueStream()
        .filter(node -> node.path("up").asBoolean() && node.hasNonNull("api"))
        .filter(node -> !node.hasNonNull("problem"))
        .filter(
            node -> node.path("roles").valueStream().anyMatch(it -> it.asText().equals("voter")))
        .findFirst()
        .map(voter -> ReviewLink.line(URI.create(voter.path("api").asText())));
  }

  private static void printNodes(Terminal terminal, JsonNode nodes) {
    Table table =
        new Table("OFFICE", "STATE", "ROLES", "RECORDS", "DATA", "RELEASE", "PID", "PROBLEM");
    for (JsonNode node : nodes) {
      boolean up = node.path("up").asBoolean();
      table.row(
          node.path("office").asText(),
          up ? "up" : "DOWN",
          node.path("roles").valueStream().map(JsonNode::asText).collect(Collectors.joining(",")),
          up ? Units.count(node.path("records").asLong()) : "-",
          up ? Units.bytes(node.path("data_bytes").asLong()) : "-",
          node.path("release").asText("-"),
          node.path("pid").asText("-"),
          concerns(node));
    }
    table.print(terminal);
  }
}
