package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.records.tokens.RulesJson;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Shows the cluster's rules, after replacing them if a file is given. */
@Command(
    name = "rules",
    description =
        "Show or replace the rules that say what a duplicate is. They hold from the next run.")
public final class RulesCommand extends ClusterCall {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "A JSON list of all the rules, or [] for none. See docs/rules.md.")
  @Nullable Path file;

  @Override
  public void execute(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    JsonNode rules =
        RulesJson.of(
            file == null
                ? client.runs().rules()
                : client.runs().replaceRules(RulesFile.read(file)));
    json.print(terminal, rules, () -> print(terminal, rules));
  }

  /** A rule to a line, and still JSON, so that it can be saved, edited and given back. */
  private static void print(Terminal terminal, JsonNode rules) {
    if (rules.isEmpty()) {
      terminal.line("[]");
      terminal.flush();
      terminal.progress(
          "There are no rules, so all records are compared under the cluster's settings.");
      return;
    }
    terminal.line("[");
    for (int at = 0; at < rules.size(); at++) {
      terminal.line("  " + rules.get(at) + (at < rules.size() - 1 ? "," : ""));
    }
    terminal.line("]");
  }
}
