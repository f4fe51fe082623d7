package nearjoin.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Has a voter erase a record, and prints the receipt. */
@Command(
    name = "erase",
    description = {
      "Remove a record's text from every node's disk, and its pairs from the kept results.",
      "It cannot be undone, and it fails any unfinished run. If it exits 5, repeat it."
    })
public final class EraseCommand extends ClusterCall {
  @Parameters(index = "0", paramLabel = "OFFICE", description = "The record's office.")
  String office;

  @Parameters(index = "1", paramLabel = "ID", description = "The record's id.")
  String id;

  @Option(
      names = "--unlisted-notes",
      description =
          "Also erase the notes that an earlier release saved without listing all their records, if the receipt has named any.")
  boolean unlistedNotes;

  @Override
  public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    JsonNode receipt = await(terminal, client);
    json.print(terminal, receipt, () -> print(terminal, receipt));
    exitWith(receipt.path("complete").asBoolean() ? ExitCode.OK : ExitCode.UNAVAILABLE);
  }

  private JsonNode await(Terminal terminal, ClusterClient client) throws InterruptedException {
    String key = UUID.randomUUID().toString();
    Map<String, ?> wanted = Map.of("office", office, "id", id, "unlisted_notes", unlistedNotes);
    while (true) {
      JsonNode answer = client.voters().send("POST", Target.of("erasures"), wanted, key);
      if (answer.has("complete")) {
        return answer;
      }
      terminal.progress("The nodes are rewriting their files.");
    }
  }

  private void print(Terminal terminal, JsonNode receipt) {
    boolean complete = receipt.path("complete").asBoolean();
    terminal.line(
        complete
            ? "No node's disk holds the text of %s at %s.".formatted(id, office)
            : "The erasure of %s at %s is NOT complete. It is pending at %d of the nodes; repeat it once these are mended:"
                .formatted(id, office, receipt.path("not_reached").size()));
    receipt
        .path("not_reached")
        .forEachEntry((node, why) -> terminal.line("  " + node + ": " + why.asText()));
    terminal.line("Versions erased at the office: " + receipt.path("versions"));
    terminal.line("Kept runs rewritten: " + runs(receipt.path("rewritten_runs")));
    terminal.line("Pairs and clusters whose notes were erased: " + receipt.path("notes_erased"));
    if (!receipt.path("failed_runs").isEmpty()) {
      terminal.line(
          "Unfinished runs failed: %s. Start another with `nearjoin run`."
              .formatted(runs(receipt.path("failed_runs"))));
    }
    terminal.line(
        "Not covered: its id and kind, earlier backups and exports, and the office's own source.");
  }

  private static String runs(JsonNode numbers) {
    return numbers.isEmpty()
        ? "none"
        : numbers.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
  }
}
