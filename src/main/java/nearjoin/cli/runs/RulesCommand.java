package nearjoin.cli.runs;

import java.io.IOException;
import java.nio.file.Path;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.records.tokens.RuleBook;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Shows the cluster's rules, after replacing them if a file is given. */
@Command(
    name = "rules",
    subcommands = SuggestCommand.class,
    description =
        "Show or replace the rules that say what a duplicate is. They hold from the next run.")
public final class RulesCommand extends ClusterCall {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "All the rules as JSON, or [] for none. See docs/rules.md.")
  @Nullable Path file;

  @Override
  public void execute(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    RuleBook book =
        file == null ? client.runs().rules() : client.runs().replaceRules(RulesFile.read(file));
    json.print(terminal, RulesFile.jsonOf(book), () -> print(terminal, book));
  }

  private static void print(Terminal terminal, RuleBook book) {
    RulesFile.linesOf(book).forEach(terminal::line);
    if (book.rules().isEmpty()) {
      terminal.flush();
      terminal.progress(
          "There are no rules, so all records are compared under the cluster's settings.");
    }
  }
}
