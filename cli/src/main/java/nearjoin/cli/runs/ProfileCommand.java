package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.Objects;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.text.InputText;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What the offices' records have in the columns that the rules name. */
@Command(
    name = "profile",
    description = "Show how many records have each role or field that the rules name.",
    footer =
        """

        RECORDS are those that a rule with the column is for. WRITTEN counts the filled ones that
        are new or changed since the run under SINCE, and CHANGE is how many more values are read.
        That is the last run, or the one before if nothing was written after it.

        It exits 5 if an office did not answer, and shows the others.\
        """,
    subcommands = ProfileCommand.Accept.class)
public final class ProfileCommand extends ClusterCall {
  @Option(names = "--office", paramLabel = "OFFICE", description = "Only this one.")
  @Nullable String office;

  @Override
  public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    JsonNode answer = client.voters().get(Target.of("profile").with("office", office));
    json.print(terminal, answer, () -> print(terminal, answer));
    exitWith(exitCode(answer));
  }

  @Command(
      name = "accept",
      description =
          "Take unread columns for usual, so that runs and the status no longer name them.",
      footer =
          "%nA column is named again if it gets worse. It exits 5 if an office did not answer.")
  static final class Accept extends ClusterCall {
    static final class Offices {
      @Option(names = "--office", paramLabel = "OFFICE", description = "In this office.")
      @Nullable String one;

      @Option(names = "--all", description = "In every office that answers.")
      boolean all;
    }

    @ArgGroup(multiplicity = "1")
    Offices offices = new Offices();

    @Parameters(
        arity = "0..1",
        paramLabel = "NAME",
        description = "A role or column. Default: all.")
    @Nullable String name;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode answer =
          client
              .voters()
              .send(
                  "POST",
                  Target.of("profile", "accept"),
                  Json.object()
                      .put("office", Objects.requireNonNullElse(offices.one, "*"))
                      .put("name", name));
      json.print(
          terminal,
          answer,
          () -> {
            int count = answer.path("offices").size();
            terminal.line(
                "Accepted in %s office%s.".formatted(Units.count(count), count == 1 ? "" : "s"));
            printConcerns(terminal, answer);
          });
      exitWith(exitCode(answer));
    }
  }

  private static int exitCode(JsonNode answer) {
    return answer.path("away").isEmpty() ? ExitCode.OK : ExitCode.UNAVAILABLE;
  }

  private static void print(Terminal terminal, JsonNode answer) {
    Table table =
        new Table("OFFICE ROLE COLUMN RECORDS FILLED UNREADABLE WRITTEN CHANGE SINCE".split(" "));
    for (JsonNode office : answer.path("offices")) {
      for (JsonNode column : office.path("columns")) {
        table.row(
            office.path("office").asText(),
            column.path("role").asText("-"),
            column.path("column").asText("-"),
            Units.count(column.path("records").asLong()),
            Units.count(column.path("filled").asLong()),
            column.has("column") ? "-" : Units.count(column.path("unreadable").asLong()),
            Units.count(column.path("written").asLong()),
            column.hasNonNull("change")
                ? String.format(Locale.ROOT, "%+,d", column.path("change").asLong())
                : "-",
            office.path("since_run").asText("-"));
      }
    }
    if (answer.path("offices").valueStream().anyMatch(it -> !it.path("columns").isEmpty())) {
      table.print(terminal);
    } else if (!answer.path("offices").isEmpty()) {
      terminal.line("No rule or setting names a role or a field there.");
    }
    printConcerns(terminal, answer);
  }

  private static void printConcerns(Terminal terminal, JsonNode answer) {
    for (JsonNode office : answer.path("offices")) {
      for (JsonNode unread : office.path("unread")) {
        terminal.line(InputText.warning(office.path("office").asText(), unread));
      }
    }
    answer
        .path("away")
        .forEachEntry((name, why) -> terminal.line(name + " did not answer: " + why.asText()));
  }
}
