package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Reads the feed of entities. */
@Command(
    name = "changes",
    description =
        "Write what runs have changed in the entities, as JSON Lines. With --json, one page.")
public final class ChangesCommand extends ClusterCall {
  private static final int PAGE = 10_000;

  @Option(
      names = "--after",
      paramLabel = "RUN|CURSOR",
      description =
          "A complete run, or the cursor of an export or of the last call. Default: only the last run's changes.")
  @Nullable String after;

  @Option(
      names = "--run",
      paramLabel = "N",
      description = "Stop after this run. Default: the latest.")
  @Nullable Long run;

  @Override
  public void execute(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    String cursor = after;
    JsonNode page;
    do {
      page =
          client
              .voters()
              .get(Target.of("changes").with("after", cursor).with("run", run).with("limit", PAGE));
      if (json.wanted) {
        terminal.json(page);
        return;
      }
      for (JsonNode change : page.path("items")) {
        terminal.out().write(Json.bytes(change));
        terminal.out().write('\n');
      }
      cursor = page.path("cursor").asText();
    } while (page.path("more").asBoolean());
    tellCursor(cursor, terminal);
  }

  static void tellCursor(String cursor, Terminal terminal) {
    terminal.flush();
    terminal.progress("For later changes: nearjoin changes --after " + cursor);
  }
}
