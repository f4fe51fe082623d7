package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Who holds the run log and the results. */
@Command(
    name = "voter",
    description =
        "Found the cluster, add, replace or trust voters, or back up and restore what the voters hold.",
    subcommands = {
      VoterCommand.Found.class,
      VoterCommand.Add.class,
      VoterCommand.Replace.class,
      VoterCommand.Vouch.class,
      VoterBackupCommands.Save.class,
      VoterBackupCommands.Restore.class
    })
public final class VoterCommand {
  private VoterCommand() {}

  @Command(
      name = "found",
      description = "Begin a new cluster's run log. All its voters must be up and empty.",
      footer =
          """

        Start from empty folders. A data folder of an earlier cluster with the same authority
        cannot be told from a member's own.\
        """)
  static final class Found extends ClusterCall {
    @Option(
        names = "--anew",
        description =
            "Go on although the cluster was founded before. What its voters held is lost, unless you restore it before any run.")
    boolean anew;

    @Override
    public void execute(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      JsonNode answer =
          client.voters().send("POST", Target.of("voters", "found"), Map.of("anew", anew));
      if (anew) {
        OfficeCommand.confirmOrRemind(terminal, client, cluster.local(), answer);
      }
      String voters =
          answer
              .path("voters")
              .valueStream()
              .map(JsonNode::asText)
              .collect(Collectors.joining(", "));
      String line =
          answer.path("founded_now").asBoolean()
              ? "Founded the cluster, with the id %s. The voters are %s."
                  .formatted(answer.path("founding_id").asText(), voters)
              : "The cluster is founded already. The voters are " + voters + ".";
      json.print(terminal, answer, () -> terminal.line(line));
    }
  }

  @Command(name = "add", description = "Go from three voters to five.")
  static final class Add extends Change {
    @Parameters(
        arity = "2",
        paramLabel = "JOINING",
        description = "Two hubs or offices that are up.")
    List<String> joining;

    @Override
    public void execute(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      JsonNode members =
          client.voters().send("POST", Target.of("voters", "add"), Map.of("joining", joining));
      report(terminal, members);
    }
  }

  @Command(
      name = "replace",
      description = "Hand the role of one of several voters to another member.")
  static final class Replace extends Change {
    @Parameters(index = "0", paramLabel = "LEAVING", description = "A voter. It may be down.")
    String leaving;

    @Parameters(index = "1", paramLabel = "JOINING", description = "A hub or office that is up.")
    String joining;

    @Override
    public void execute(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      Map<String, String> change = Map.of("leaving", leaving, "joining", joining);
      JsonNode members = client.voters().send("POST", Target.of("voters", "replace"), change);
      report(terminal, members);
    }
  }

  /** A command that changes who votes. */
  abstract static class Change extends ClusterCall {
    /** A repeat succeeds, and so do swapped names, so this claims no change. */
    void report(Terminal terminal, JsonNode members) throws IOException {
      List<String> voters =
          members
              .path("members")
              .valueStream()
              .filter(it -> it.path("voter").asBoolean())
              .map(it -> it.path("office").asText())
              .toList();
      cluster.local().ifPresent(nodes -> nodes.noteVoters(voters));
      json.print(
          terminal,
          members,
          () -> terminal.line("The voters are " + String.join(", ", voters) + "."));
    }
  }

  @Command(
      name = "trust",
      description = {
        "Let a node go on without the voters, members or witnesses that it waits for, or with a run log that has gone back.",
        "Anything that only they held, published runs too, is lost.",
        "An office still acknowledges a write only once its witnesses hold it."
      })
  static final class Vouch extends ClusterCall {
    @Parameters(paramLabel = "OFFICE", description = "The voter or office that asks for it.")
    String office;

    @Option(names = "--yes", required = true, description = "Confirm that you accept the risk.")
    boolean confirmed;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      Target target = Target.of("offices", office, "trust-voter");
      JsonNode answer = client.office(office).connection().send("POST", target, Map.of());
      String outcome = answer.path("outcome").asText(office + " is trusted.");
      json.print(terminal, answer, () -> terminal.line(outcome));
    }
  }
}
