package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.SuggestionText;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.RuleBook;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints a file that {@code rules} takes, and explains it on standard error. */
@Command(
    name = "suggest",
    description = "Propose the roles of each office's columns, and rules. Changes nothing.",
    footer =
        """

        It profiles up to 150 columns of each office, and proposes up to ten rules. With under
        30 duplicates in the sample, it gives cautious stock rules. It sends each office about 1
        MB. A voter gets columns' names, counts, placeholders, ids, and hashes from which it
        could guess the sampled words. Only the records of its questions travel as text.\
        """)
public final class SuggestCommand extends ClusterCall {
  @Option(
      names = "--kind",
      required = true,
      paramLabel = "owners|deeds",
      description = "What the records are.")
  String kind;

  @Mixin LabelOptions labels;

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "Records to compare with all others, up to 10000. Default: 5000.")
  @Nullable Integer sample;

  @Option(names = "--seed", paramLabel = "N", description = "Draw another sample. Default: 1.")
  @Nullable Long seed;

  @Override
  public void execute(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    ObjectNode request = Json.object().put("kind", kind).put("sample", sample).put("seed", seed);
    JsonNode suggestion = labels.await("suggestions", request, terminal, client);
    json.print(
        terminal,
        suggestion,
        () -> {
          new SuggestionText(suggestion).lines().forEach(terminal::progress);
          RulesFile.linesOf(RuleBook.within(suggestion)).forEach(terminal::line);
        });
  }
}
