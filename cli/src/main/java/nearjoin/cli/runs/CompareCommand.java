package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Why two records are a pair, or are not. */
@Command(
    name = "compare",
    description = "Score any two records under each rule, and show the tokens that differ.")
public final class CompareCommand extends ClusterCall {
  @Parameters(
      arity = "4",
      paramLabel = "OFFICE ID OFFICE ID",
      hideParamSyntax = true,
      description = "The two records.")
  List<String> names;

  @Mixin RunOption run;

  @Option(names = "--rule", paramLabel = "NAME", description = "Only under this rule.")
  @Nullable String rule;

  @Override
  public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    JsonNode comparison =
        client
            .voters()
            .get(
                run.target("comparison", client, terminal)
                    .with("office_a", names.get(0))
                    .with("id_a", names.get(1))
                    .with("office_b", names.get(2))
                    .with("id_b", names.get(3))
                    .with("rule", rule));
    json.print(terminal, comparison, () -> print(comparison, terminal));
  }

  private void print(JsonNode comparison, Terminal terminal) {
    for (JsonNode score : comparison.path("rules")) {
      if (rule == null || rule.equals(score.path("rule").asText())) {
        print(score, comparison, terminal);
      }
    }
    Stream.of(
            Stream.of(comparison),
            comparison.path("sides").valueStream(),
            comparison.path("gone").valueStream())
        .flatMap(Function.identity())
        .filter(it -> it.hasNonNull("notice"))
        .forEach(it -> terminal.line(it.path("notice").asText()));
    if (comparison.path("sides").valueStream().allMatch(it -> it.path("held").asBoolean())) {
      terminal.line("The run held both records.");
    }
  }

  private static void print(JsonNode score, JsonNode comparison, Terminal terminal) {
    String rule = score.path("rule").asText();
    String where = "in run " + comparison.path("run") + (rule.isEmpty() ? "" : " under " + rule);
    String indent = rule.isEmpty() ? "" : "  ";
    terminal.line(
        score.hasNonNull("why_not")
            ? "No pair %s. %s".formatted(where, score.path("why_not").asText())
            : "A pair %s.".formatted(where));
    if (score.hasNonNull("overlap")) {
      terminal.line(
          String.format(
              Locale.ROOT,
              "%sThey share %s of %s tokens: %.4f.",
              indent,
              score.path("overlap"),
              score.path("union"),
              score.path("jaccard").asDouble()));
    }
    for (int at = 0; at < 2; at++) {
      JsonNode side = comparison.path("sides").path(at);
      String tokens =
          score
              .path(at == 0 ? "only_a" : "only_b")
              .valueStream()
              .map(JsonNode::asText)
              .collect(Collectors.joining(" "));
      if (!tokens.isEmpty()) {
        terminal.line(
            "%sOnly in %s %s: %s"
                .formatted(indent, side.path("office").asText(), side.path("id").asText(), tokens));
      }
    }
  }
}
