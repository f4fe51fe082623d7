package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows the cluster's settings, after changing those that are given. */
@Command(
    name = "settings",
    description = "Show or change the cluster's settings. A change holds from the next run.",
    footer =
        """

        --fields ignores letter case, and "name" also covers a repeated column, "name (2)". The
        N of qgram:N is from 1 to 9. --keep-runs counts nights, from 2 to 366, and as many
        reruns are kept. --nightly starts once on each date, also when the clocks change.
        Without it, every run is a night. --witnesses holds at once, or exits 5 and names
        the offices that could not be told.\
        """)
public final class SettingsCommand extends ClusterCall {
  @Mixin MatchOptions match;

  @Option(
      names = "--protocol",
      paramLabel = "signatures|postings",
      description = "How pairs are found. A change makes the next run start from nothing.")
  @Nullable String protocol;

  @Option(names = "--nightly", paramLabel = "HH:MM|off", description = "When to run each night.")
  @Nullable String nightly;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The time zone of --nightly, such as Europe/Lisbon or UTC.")
  @Nullable String zone;

  @Option(
      names = "--keep-runs",
      paramLabel = "N",
      description = "How many nights stay readable, and as many reruns.")
  @Nullable Integer keepRuns;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description = "How long a run may take, such as 6h.")
  @Nullable Duration deadline;

  @Option(
      names = "--witnesses",
      paramLabel = "N|default",
      description = "How many other nodes hold a write's position before it is acknowledged.")
  @Nullable String witnesses;

  @Option(
      names = "--plan-for",
      paramLabel = "RECORDS",
      description =
          "The size that the registry will reach, or 0. If the present plan is for fewer, the next run with 5,000 records sends all signatures again.")
  @Nullable Long planFor;

  @Option(
      names = "--remote-copy",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether each hub's cells are copied to a hub at another site too.")
  @Nullable Boolean remoteCopy;

  @Option(
      names = "--tokeniser-revision",
      paramLabel = "N",
      description =
          "4 gives an upgraded cluster the tokens of a new one. The next run sends all signatures again.")
  @Nullable Integer tokeniserRevision;

  @Override
  public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    ObjectNode changes = changes();
    JsonNode settings =
        changes.isEmpty()
            ? client.voters().get(Target.of("settings"))
            : client.voters().send("PATCH", Target.of("settings"), changes);
    json.print(terminal, settings, () -> print(terminal, settings));
    // An office that misses a change to 0 is only the safer for it.
    if (settings.has("not_told") && settings.path("witnesses").asInt(1) > 0) {
      throw new NearjoinException(
          ErrorCode.UNREACHABLE,
          "The settings are saved, but these offices keep their earlier witnesses until they are back: %s."
              .formatted(
                  settings
                      .path("not_told")
                      .valueStream()
                      .map(JsonNode::asText)
                      .collect(Collectors.joining(", "))));
    }
  }

  private ObjectNode changes() {

    require(
        (nightly != null && !nightly.equals("off")) == (zone != null),
        "A schedule needs both a time and a zone: --nightly 02:30 --zone Europe/Lisbon");
    Map<String, @Nullable Object> given = new HashMap<>();
    given.put("protocol", protocol);
    given.put("keep_runs", keepRuns);
    given.put("tokeniser_revision", tokeniserRevision);
    given.put("plan_for", planFor);
    given.put("remote_copy", remoteCopy);
    given.put("deadline_seconds", deadline == null ? null : deadline.toSeconds());
    given.values().removeIf(Objects::isNull);
    ObjectNode changes = match.given().setAll(Json.MAPPER.<ObjectNode>valueToTree(given));
    if ("off".equals(nightly)) {
      MatchOptions.reset("nightly", changes);
    } else if (nightly != null) {
      changes.putObject("nightly").put("time", nightly).put("zone", zone);
    }
    if ("default".equals(witnesses)) {
      MatchOptions.reset("witnesses", changes);
    } else if (witnesses != null) {
      require(witnesses.matches("[0-9]{1,9}"), "--witnesses is a number, or 'default'.");
      changes.put("witnesses", Integer.valueOf(witnesses));
    }
    return changes;
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, otherwise);
    }
  }

  private static void print(Terminal terminal, JsonNode settings) {
    JsonNode schedule = settings.path("nightly");
    JsonNode counted = settings.path("fields");
    Table table = new Table("SETTING", "VALUE");
    table.row("threshold", settings.path("threshold").asText());
    table.row("tokeniser", settings.path("tokeniser").asText());
    table.row("fields", counted.isEmpty() ? "all" : counted);
    table.row("values", settings.path("values").asText());
    table.row("tokeniser-revision", settings.path("tokeniser_revision").asText());
    table.row("protocol", settings.path("protocol").asText());
    table.row(
        "nightly",
        schedule.isObject()
            ? schedule.path("time").asText() + " " + schedule.path("zone").asText()
            : "off");
    table.row("keep-runs", settings.path("keep_runs"));
    table.row("deadline", Units.seconds(settings.path("deadline_seconds").asDouble()));
    table.row(
        "witnesses", settings.hasNonNull("witnesses") ? settings.get("witnesses") : "default");
    table.row("plan-for", settings.path("plan_for").asLong());
    table.row("remote-copy", settings.path("remote_copy").asBoolean());
    table.print(terminal);
  }
}
