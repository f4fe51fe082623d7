package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import picocli.CommandLine.Option;

/** Which result a command reads. */
final class RunOption extends CompleteRunOption {
  @Option(
      names = "--interim",
      description = "Instead, what a waiting run has verified so far. It is incomplete.")
  boolean interim;

  @Override
  boolean isInterim() {
    return interim;
  }

  /** For an interim result, this first says on standard error what it lacks. */
  @Override
  Target target(String resource, ClusterClient client, Terminal terminal)
      throws InterruptedException {
    if (!interim) {
      return super.target(resource, client, terminal);
    } else if (number != null) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Give --run or --interim, not both.");
    }
    JsonNode label = client.voters().get(Target.of("interim")).path("interim");
    if (label.isNull()) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "There is no interim result. A run makes one while it waits for an office, under the signature protocol.");
    }
    terminal.progress(
        "INCOMPLETE: this is the interim result of run %s, as of %s. Its pairs are verified, but others are missing."
            .formatted(label.path("run"), label.path("made_at").asText()));
    printList(
        terminal,
        "Offices that it lacks: ",
        label.path("lacking_offices").valueStream().map(JsonNode::asText));
    printList(
        terminal,
        "Cells that it lacks: ",
        label
            .path("lacking_cells")
            .propertyStream()
            .map(cell -> cell.getKey() + " (at " + cell.getValue().asText() + ")"));
    if (!label.path("rules_afresh").isEmpty()) {
      printList(
          terminal,
          "Even their old pairs may be missing, after a change of: ",
          label
              .path("rules_afresh")
              .valueStream()
              .map(JsonNode::asText)
              .map(rule -> rule.isEmpty() ? "the settings" : "rule " + rule));
    }
    return Target.of(resource).with("interim", label.path("id").asText());
  }

  private static void printList(Terminal terminal, String heading, Stream<String> items) {
    String list = items.collect(Collectors.joining(", "));
    terminal.progress(heading + (list.isEmpty() ? "none" : list) + ".");
  }
}
