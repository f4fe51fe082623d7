package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.command.LocalNodes;
import nearjoin.cli.text.RunText;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.cluster.log.Release;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.BootstrapConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Who belongs to the cluster. */
@Command(
    name = "office",
    description =
        "List, invite, join, retire or confirm offices and hubs, or accept that one has lost records.",
    subcommands = {
      OfficeCommand.ListAll.class,
      InviteCommands.Invite.class,
      InviteCommands.Renew.class,
      OfficeCommand.Join.class,
      OfficeCommand.Retire.class,
      OfficeCommand.Confirm.class,
      OfficeCommand.AcceptLoss.class
    })
public final class OfficeCommand {
  private OfficeCommand() {}

  @Command(name = "list", description = "List the members, with their addresses.")
  static final class ListAll extends ClusterCall {
    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode answer = list(client);
      Table table = new Table("OFFICE", "ADDRESS", "API", "VOTER", "FIT TO OWN", "HUB", "SITE");
      for (JsonNode member : answer.path("members")) {
        table.row(
            member.path("office").asText(),
            member.path("address").asText(),
            member.path("api").asText(),
            member.path("voter").asBoolean() ? "yes" : "",
            member.path("owner_fit").asBoolean() ? "yes" : "",
            member.path("hub").asBoolean() ? "yes" : "",
            member.path("site").asText());
      }
      json.print(terminal, answer, () -> table.print(terminal));
    }
  }

  @Command(
      name = "join",
      description = {
        "Add an office or a hub to a running cluster, or change what is known of it.",
        "In a local cluster, with no --address, this also makes and starts its node."
      })
  static final class Join extends ClusterCall {
    @Parameters(paramLabel = "OFFICE", description = "Its name, as in its certificate.")
    String office;

    @Mixin PlaceOptions place;

    @Override
    public void execute(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      ObjectNode given = place.toJson();
      Optional<LocalNodes> local = place.addresses == null ? cluster.local() : Optional.empty();
      if (local.isEmpty() && given.isEmpty()) {
        throw new NearjoinException(ErrorCode.BAD_INPUT, "Give its --address and --api.");
      }
      JsonNode members =
          local.isPresent() && (place.ownerFit == null || find(list(client), office).isEmpty())
              ? joinLocally(terminal, client, local.get(), given)
              : join(client, given);
      String role =
          isHub(members, office) ? " is a hub." : " is a member. Every later run waits for it.";
      json.print(terminal, members, () -> terminal.line(office + role));
    }

    private JsonNode joinLocally(
        Terminal terminal, ClusterClient client, LocalNodes local, ObjectNode given)
        throws IOException, InterruptedException {
      BootstrapConfig.Member added = local.add(office, place.hub);
      ObjectNode body =
          Json.object()
              .put("address", added.address().toString())
              .put("api", added.api().toString());
      if (find(list(client), office).isEmpty()) {
        body.put("owner_fit", added.ownerFit());
      }
      if (added.hub()) {
        body.put("hub", true).put("site", added.site());
      }
      JsonNode members = join(client, body.setAll(given));
      local.up(List.of(office), true, terminal::progress);
      return members;
    }

    private JsonNode join(ClusterClient client, ObjectNode body) throws InterruptedException {
      return client.voters().send("PUT", Target.of("members", office), body);
    }
  }

  private static JsonNode list(ClusterClient client) throws InterruptedException {
    return client.voters().get(Target.of("members"));
  }

  private static Optional<JsonNode> find(JsonNode list, String name) {
    return list.path("members")
        .valueStream()
        .filter(it -> it.path("office").asText().equals(name))
        .findAny();
  }

  private static boolean isHub(JsonNode list, String name) {
    return find(list, name).filter(it -> it.path("hub").asBoolean()).isPresent();
  }

  @Command(
      name = "retire",
      description = "Leave an office and its records out of later runs. Its files stay.")
  static final class Retire extends ClusterCall {
    @Parameters(paramLabel = "OFFICE", description = "A member that is not a voter.")
    String office;

    @Override
    public void execute(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      // The API takes a stranger for a repeated call. From a person, it is a slip of the finger.
      JsonNode before = list(client);
      if (find(before, office).isEmpty() && !disputedIn(before).contains(office)) {
        throw new NearjoinException(ErrorCode.NOT_FOUND, office + " is not a member.");
      }
      JsonNode members = client.voters().send("DELETE", Target.of("members", office), Map.of());
      Optional<LocalNodes> local = cluster.local();
      if (local.isPresent() && local.get().offices().contains(office)) {
        local.get().remove(office);
      } else if (!members.path("told").asBoolean(true) && !isHub(before, office)) {
        terminal.progress(
            office
                + " could not be told. If its node runs, it may take writes until it reaches a voter.");
      }
      String effect =
          isHub(before, office)
              ? "Any cells of its own move with the next run."
              : "Its pairs go with the next run.";
      json.print(terminal, members, () -> terminal.line(office + " is retired. " + effect));
    }
  }

  @Command(
      name = "confirm",
      description = {
        "State all offices, after the voters were restored or founded anew. Runs fail until then.",
        "Take the names from your own list. The voters' list may lack an office that is down."
      })
  static final class Confirm extends ClusterCall {
    @Parameters(
        arity = "1..*",
        paramLabel = "OFFICE",
        description = "Every office. Hubs may be left out.")
    List<String> offices;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode answer = confirm(terminal, client, offices);
      json.print(terminal, answer, () -> terminal.line("The voters have your list of offices."));
    }
  }

  /** Follows the loss of a run log. A local cluster's folder is its operator's list of offices. */
  static void confirmOrRemind(
      Terminal terminal, ClusterClient client, Optional<LocalNodes> local, JsonNode founding)
      throws InterruptedException {
    if (founding.path("cluster_version").asInt() < Release.FOURTH_VERSION) {
      return;
    } else if (local.isEmpty()) {
      terminal.progress(
          "Before the next run, give `nearjoin office confirm` your list of all offices.");
      return;
    }
    Set<String> offices = new TreeSet<>(local.get().offices());
    local.get().hubs().forEach(offices::remove);
    // Members may have joined from outside the folder.
    list(client).path("members").forEach(it -> offices.add(it.path("office").asText()));
    var _ = confirm(terminal, client, offices);
  }

  private static JsonNode confirm(
      Terminal terminal, ClusterClient client, Collection<String> offices)
      throws InterruptedException {
    JsonNode answer =
        client
            .voters()
            .send("POST", Target.of("voters", "confirm-offices"), Map.of("offices", offices));
    if (!disputedIn(answer).isEmpty()) {
      terminal.progress(
          "Runs fail until you join or retire each of these: "
              + String.join(", ", disputedIn(answer))
              + ".");
    }
    return answer;
  }

  private static List<String> disputedIn(JsonNode answer) {
    return answer.path("disputed").valueStream().map(JsonNode::asText).toList();
  }

  @Command(
      name = "accept-loss",
      description = {
        "Let an office go on without acknowledged writes that it has lost.",
        "Try `restore` first: this cannot be undone, and every later result states it."
      })
  static final class AcceptLoss extends ClusterCall {
    @Parameters(paramLabel = "OFFICE", description = "The office. Its node must be up.")
    String office;

    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "Why, for the log.")
    String reason;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      Target target = Target.of("members", office, "accept-loss");
      JsonNode loss = client.voters().send("POST", target, Map.of("reason", reason));
      json.print(terminal, loss, () -> terminal.line(RunText.loss(loss)));
    }
  }
}
