package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Connection;
import nearjoin.client.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that prints one window of a list from a run. */
abstract class PagedCall extends ClusterCall {
  @Option(names = "--offset", paramLabel = "N", description = "Skip the first N. Default: 0.")
  @Nullable Long offset;

  abstract CompleteRunOption source();

  /** Adds the command's own parameters. */
  abstract Target narrow(Target list);

  abstract Table table(JsonNode items);

  /** What the list holds, in the plural. */
  abstract String noun();

  String resource() {
    return noun();
  }

  JsonNode fetch(Connection voters, Target list) throws InterruptedException {
    return voters.get(list);
  }

  JsonNode window(Connection voters, Target list) throws InterruptedException {
    return fetch(voters, narrow(list).with("offset", offset));
  }

  @Override
  public final void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    JsonNode page = window(client.voters(), source().target(resource(), client, terminal));
    JsonNode items = page.path("items");
    json.print(terminal, page, () -> table(items).print(terminal));
    terminal.flush();
    if (page.has("notice")) {
      terminal.progress(page.path("notice").asText());
    }
    String source = source().isInterim() ? "--interim" : "--run " + page.path("run");
    long total = page.path("total").asLong();
    long next = page.path("offset").asLong() + items.size();
    terminal.progress(
        "Run %s%s: %s of %s %s.%s"
            .formatted(
                page.path("run"),
                source().isInterim() ? " (incomplete)" : "",
                Units.count(items.size()),
                (page.path("more").asBoolean() ? "over " : "") + Units.count(total),
                noun(),
                next < total ? " For more: " + source + " --offset " + next : ""));
  }
}
