package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.TrialText;
import nearjoin.client.ClusterClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Has a voter try settings or rules on a sample. */
@Command(
    name = "trial",
    description =
        "Estimate the pairs, cost and accuracy of other settings or rules. Changes nothing.",
    footer =
        """

        A trial needs an admin, and leaves out offices that are away. It sends each office up to
        about 400 KB for each rule, or 200 bytes for each record of a larger sample, so it draws
        fewer records if they are long. Costs are those of the signature protocol. Up to 4,900
        random rows of --labels count, and up to 5,000 verdicts.\
        """)
public final class TrialCommand extends ClusterCall {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "Rules to try. Default: the cluster's.")
  @Nullable Path file;

  @Mixin MatchOptions match;
  @Mixin LabelOptions labels;

  @Option(
      names = "--random-labels",
      description =
          "The duplicates in --labels are a random sample of all, found without rules. Only such labels give more than an upper bound of the recall.")
  boolean randomLabels;

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "Records for each rule, up to 10000. Default: 2000.")
  @Nullable Integer sample;

  @Option(names = "--seed", paramLabel = "N", description = "Draw an earlier trial's sample again.")
  @Nullable Long seed;

  @Option(
      names = "--records",
      paramLabel = "N",
      description = "Estimate for so many records, like those loaded.")
  @Nullable Long records;

  @Option(
      names = "--offices",
      paramLabel = "N",
      description = "With --records: in so many offices.")
  @Nullable Integer offices;

  @Override
  public void execute(Terminal terminal, ClusterClient client) throws Exception {
    ObjectNode request =
        match
            .given()
            .put("sample", sample)
            .put("seed", seed)
            .put("records", records)
            .put("offices", offices);
    if (randomLabels) {
      request.put("random_labels", true);
    }
    if (file != null) {
      request.setAll(RulesFile.read(file).toJson());
      if (request.path("rules").isEmpty()) {
        MatchOptions.reset("rules", request);
      }
    }
    JsonNode report = labels.await("trials", request, terminal, client);
    json.print(terminal, report, () -> new TrialText(report, terminal).print());
  }
}
