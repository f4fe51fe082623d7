package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A run's entities. */
@Command(
    name = "entities",
    description = "List the groups of duplicates, under ids that last.",
    subcommands = {EntitiesCommand.Show.class, EntitiesCommand.AcceptLoss.class})
public final class EntitiesCommand extends PagedCall {
  @Option(names = "--office", paramLabel = "OFFICE", description = "Only with a record there.")
  @Nullable String office;

  @Option(names = "--id", paramLabel = "ID", description = "Only with this record of that office.")
  @Nullable String id;

  @Option(names = "--conflict", description = "Only with two records that were judged distinct.")
  boolean conflict;

  @Option(names = "--min-size", paramLabel = "N", description = "Only of N records or more.")
  @Nullable Long leastSize;

  @Option(names = "--limit", paramLabel = "N", description = "How many. Default: 50; most: 10000.")
  @Nullable Long limit;

  @Mixin CompleteRunOption run;

  @Override
  CompleteRunOption source() {
    return run;
  }

  @Override
  Target narrow(Target list) {
    return list.with("office", office)
        .with("id", id)
        .with("conflict", conflict ? true : null)
        .with("min_size", leastSize)
        .with("limit", limit);
  }

  @Override
  Table table(JsonNode entities) {
    Table table = new Table("ENTITY", "RECORDS", "CONFLICT", "FIRST OFFICE", "FIRST ID");
    for (JsonNode entity : entities) {
      table.row(
          entity.path("entity").asText(),
          Units.count(entity.path("size").asLong()),
          entity.path("conflict").asBoolean() ? "conflict" : "-",
          entity.at("/records/0/office").asText(),
          entity.at("/records/0/id").asText());
    }
    return table;
  }

  @Override
  String noun() {
    return "entities";
  }

  @Command(name = "show", description = "Show an entity's records and conflicts.")
  static final class Show extends ClusterCall {
    @Parameters(paramLabel = "ENTITY", description = "Its id, or one that was merged into it.")
    String entity;

    @Mixin CompleteRunOption run;

    @Option(names = "--offset", paramLabel = "N", description = "Skip the first N records.")
    @Nullable Long offset;

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "How many. Default, and most: 10000.")
    long limit = 10_000;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode found =
          client
              .voters()
              .get(
                  Target.of("entities", entity)
                      .with("run", run.number)
                      .with("offset", offset)
                      .with("limit", limit));
      json.print(terminal, found, () -> print(found, terminal));
    }

    private void print(JsonNode found, Terminal terminal) {
      String survivor = found.path("entity").asText();
      if (!survivor.equals(entity)) {
        terminal.line("%s was merged into %s.".formatted(entity, survivor));
      }
      if (found.path("state").asText().equals("ended")) {
        terminal.line("%s had ended by run %s.".formatted(survivor, found.path("run")));
        return;
      }
      terminal.line(
          "Records of %s in run %s: %s."
              .formatted(survivor, found.path("run"), Units.count(found.path("size").asLong())));
      Table records = new Table("OFFICE", "ID");
      found
          .path("records")
          .forEach(it -> records.row(it.path("office").asText(), it.path("id").asText()));
      records.print(terminal);
      for (JsonNode conflict : found.path("conflicts")) {
        terminal.line("");
        terminal.line("In conflict: the ends of this path were judged distinct.");
        Table path = new Table("OFFICE", "ID", "VIA");
        for (JsonNode step : conflict.path("path")) {
          path.row(
              step.path("office").asText(),
              step.path("id").asText(),
              (step.path("via").asText("-") + " " + step.path("rule").asText()).strip());
        }
        path.print(terminal);
      }
    }
  }

  @Command(
      name = "accept-loss",
      description =
          "Give up the entities that no voter has any more, so that runs have entities again.")
  static final class AcceptLoss extends ClusterCall {
    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode answer = client.voters().send("POST", Target.of("entity-losses"), new byte[0]);
      JsonNode runs = answer.path("runs");
      json.print(
          terminal,
          answer,
          () ->
              terminal.line(
                  runs.isEmpty()
                      ? "No run's entities are lost. Nothing was changed."
                      : "Gave up the entities of runs "
                          + runs
                          + ". The next run goes on from those that are left, if any."
                          + lostLinks(answer.path("links_lost_after"))));
    }

    private static String lostLinks(JsonNode after) {
      if (after.isMissingNode()) {
        return "";
      }
      return after.asLong() == 0
          ? " All links that a run had taken in are lost too. Auditors must add them again."
          : " Links that were added or withdrawn after run %d may be as they were then. Auditors must check `nearjoin links`, and repeat those changes."
              .formatted(after.asLong());
    }
  }
}
