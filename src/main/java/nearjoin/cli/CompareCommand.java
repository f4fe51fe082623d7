package nearjoin.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import nearjoin.client.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Why two records are a pair, or are not. */
@Command(name = "compare", description = "Score any two records, and show the words that differ.")
final class CompareCommand extends ClusterCall {
  @Parameters(
      arity = "4",
      paramLabel = "OFFICE ID OFFICE ID",
      hideParamSyntax = true,
      description = "The two records.")
  List<String> names;

  @Mixin RunOption run;

  @Override
  void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    JsonNode comparison =
        client
            .voters()
            .get(
                run.target("comparison", client, terminal)
                    .with("office_a", names.get(0))
                    .with("id_a", names.get(1))
                    .with("office_b", names.get(2))
                    .with("id_b", names.get(3)));
    json.print(terminal, comparison, () -> print(comparison, terminal));
  }

  private static void print(JsonNode comparison, Terminal terminal) {
    JsonNode whyNot = comparison.path("why_not");
    terminal.line(
        whyNot.isNull()
            ? "A pair in run %s.".formatted(comparison.path("run"))
            : "No pair in run %s. %s".formatted(comparison.path("run"), whyNot.asText()));
    if (comparison.hasNonNull("notice")) {
      terminal.line(comparison.path("notice").asText());
    }
    if (comparison.hasNonNull("overlap")) {
      terminal.line(
          "They share %s of %s tokens."
              .formatted(comparison.path("overlap"), comparison.path("union")));
    }
    for (JsonNode side : comparison.path("sides")) {
      List<String> words =
          side.findParents("differs").stream()
              .filter(part -> part.path("differs").asBoolean())
              .map(part -> part.path("text").asText())
              .toList();
      if (side.hasNonNull("notice")) {
        terminal.line(side.path("notice").asText());
      } else if (!words.isEmpty()) {
        terminal.line(
            "Only in %s %s: %s"
                .formatted(
                    side.path("office").asText(),
                    side.path("id").asText(),
                    String.join(" ", words)));
      }
    }
  }
}
