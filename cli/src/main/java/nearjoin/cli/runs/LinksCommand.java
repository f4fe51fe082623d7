package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.stream.Stream;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The auditors' links. */
@Command(
    name = "links",
    description = "List the records that auditors have linked, the newest first.",
    subcommands = {LinksCommand.Add.class, LinksCommand.Remove.class})
public final class LinksCommand extends ClusterCall {
  @Option(names = "--office", paramLabel = "OFFICE", description = "Only with a record there.")
  @Nullable String office;

  @Option(names = "--id", paramLabel = "ID", description = "Only with this record of that office.")
  @Nullable String id;

  @Option(names = "--offset", paramLabel = "N", description = "Skip the first N. Default: 0.")
  @Nullable Long offset;

  @Option(names = "--limit", paramLabel = "N", description = "How many. Default: 50; most: 10000.")
  @Nullable Long limit;

  @Override
  public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    JsonNode page =
        client
            .voters()
            .get(
                Target.of("links")
                    .with("office", office)
                    .with("id", id)
                    .with("offset", offset)
                    .with("limit", limit));
    Table table = new Table("OFFICE A", "ID A", "OFFICE B", "ID B", "STATE", "BY", "NOTE");
    for (JsonNode link : page.path("items")) {
      table.row(
          Stream.of("/a/office", "/a/id", "/b/office", "/b/id", "/state", "/by", "/note")
              .map(it -> link.at(it).asText())
              .toArray());
    }
    json.print(terminal, page, () -> table.print(terminal));
    terminal.flush();
    terminal.progress(
        "%s of %s links."
            .formatted(
                Units.count(page.path("items").size()), Units.count(page.path("total").asLong())));
  }

  /** The arguments that name two records. */
  abstract static class OnLink extends ClusterCall {
    @Parameters(index = "0", paramLabel = "OFFICE", description = "One record's home.")
    String officeA;

    @Parameters(index = "1", paramLabel = "ID", description = "Its id.")
    String idA;

    @Parameters(index = "2", paramLabel = "OFFICE", description = "The other's home.")
    String officeB;

    @Parameters(index = "3", paramLabel = "ID", description = "Its id.")
    String idB;

    Target target() {
      return Target.of("links")
          .with("office_a", officeA)
          .with("id_a", idA)
          .with("office_b", officeB)
          .with("id_b", idB);
    }
  }

  @Command(name = "add", description = "Put two records into one entity, from the next run on.")
  static final class Add extends OnLink {
    @Option(names = "--note", paramLabel = "TEXT", description = "Why they belong together.")
    String note = "";

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode link = client.voters().send("PUT", target(), Map.of("note", note));
      json.print(terminal, link, () -> terminal.line("Linked. It takes effect in the next run."));
    }
  }

  @Command(name = "remove", description = "Withdraw a link, from the next run on.")
  static final class Remove extends OnLink {
    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode answer = client.voters().send("DELETE", target(), new byte[0]);
      json.print(
          terminal,
          answer,
          () ->
              terminal.line(
                  answer.path("withdrawn").asBoolean()
                      ? "Withdrawn. It takes effect in the next run."
                      : "These two records have no link."));
    }
  }
}
