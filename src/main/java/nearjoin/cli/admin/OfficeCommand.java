package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.command.LocalNodes;
import nearjoin.cli.text.RunText;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Who belongs to the cluster. */
@Command(
    name = "office",
    description = "List, invite, join or retire offices, or accept that one has lost records.",
    subcommands = {
      OfficeCommand.ListAll.class,
      InviteCommands.Invite.class,
      InviteCommands.Renew.class,
      OfficeCommand.Join.class,
      OfficeCommand.Retire.class,
      OfficeCommand.AcceptLoss.class
    })
public final class OfficeCommand {
  private OfficeCommand() {}

  @Command(name = "list", description = "List the members, with their addresses.")
  static final class ListAll extends ClusterCall {
    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode answer = client.voters().get(Target.of("members"));
      Table table = new Table("OFFICE", "ADDRESS", "API", "VOTER", "FIT TO OWN");
      for (JsonNode member : answer.path("members")) {
        table.row(
            member.path("office").asText(),
            member.path("address").asText(),
            member.path("api").asText(),
            member.path("voter").asBoolean() ? "yes" : "",
            member.path("owner_fit").asBoolean() ? "yes" : "");
      }
      json.print(terminal, answer, () -> table.print(terminal));
    }
  }

  @Command(
      name = "join",
      description = {
        "Add an office to a running cluster, or change its addresses.",
        "In a local cluster, with no --address, this also makes and starts its node."
      })
  static final class Join extends ClusterCall {
    @Parameters(paramLabel = "OFFICE", description = "Its name, as in its certificate.")
    String office;

    @ArgGroup(exclusive = false)
    @Nullable Place place;

    /** Where a node that someone else starts will listen. */
    static final class Place {
      @Option(
          names = "--address",
          required = true,
          paramLabel = "HOST:PORT",
          description = "Where other nodes reach it.")
      String address;

      @Option(
          names = "--api",
          required = true,
          paramLabel = "URL",
          description = "Where clients reach it.")
      URI api;

      @Option(
          names = "--owner-fit",
          negatable = true,
          description = "Its link and machine are fit to own a shard. Default: as before, or not.")
      @Nullable Boolean ownerFit;
    }

    private record Joining(String address, URI api, @Nullable Boolean ownerFit) {}

    @Override
    public void execute(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      JsonNode members =
          place == null
              ? joinLocally(terminal, client)
              : join(client, new Joining(place.address, place.api, place.ownerFit));
      json.print(
          terminal,
          members,
          () -> terminal.line(office + " is a member. Every later run waits for it."));
    }

    private JsonNode joinLocally(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      LocalNodes local =
          cluster
              .local()
              .orElseThrow(
                  () ->
                      new NearjoinException(ErrorCode.BAD_INPUT, "Give its --address and --api."));
      BootstrapConfig.Member added = local.add(office);
      JsonNode members =
          join(client, new Joining(added.address().toString(), added.api(), added.ownerFit()));
      local.up(List.of(office), true, terminal::progress);
      return members;
    }

    private JsonNode join(ClusterClient client, Joining joining) throws InterruptedException {
      return client.voters().send("PUT", Target.of("members", office), joining);
    }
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
      if (!client.voters().get(Target.of("members")).findValuesAsText("office").contains(office)) {
        throw new NearjoinException(ErrorCode.NOT_FOUND, office + " is not a member.");
      }
      JsonNode members = client.voters().send("DELETE", Target.of("members", office), Map.of());
      Optional<LocalNodes> local = cluster.local();
      if (local.isPresent() && local.get().offices().contains(office)) {
        local.get().remove(office);
      } else if (!members.path("told").asBoolean(true)) {
        terminal.progress(
            office
                + " could not be told. If its node runs, it takes writes until it reaches a voter.");
      }
      json.print(
          terminal,
          members,
          () -> terminal.line(office + " is retired. Its pairs go with the next run."));
    }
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
