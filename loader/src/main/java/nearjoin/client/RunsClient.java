package nearjoin.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.RuleBook;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Values;
import org.jspecify.annotations.Nullable;

/** Starts and watches runs. A run is the JSON object that {@code nearjoin run --json} prints. */
public final class RunsClient {
  private static final int WAIT_SECONDS = 1;
  private static final int LONGEST_WAIT_SECONDS = 10;

  private final Connection voters;

  RunsClient(Connection voters) {
    this.voters = voters;
  }

  /** Starts a run, waits for its end, and returns it, complete or failed. */
  public JsonNode run(@Nullable Duration deadline) throws InterruptedException {
    return await(start(UUID.randomUUID().toString(), deadline), _ -> {});
  }

  /** Starts a run and returns its number. The same key always gives the same run. */
  public long start(String key, @Nullable Duration deadline) throws InterruptedException {
    if (!key.matches("[ -~]{1,128}")) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "A run's key is 1 to 128 printable ASCII characters.");
    }
    ObjectNode request = Json.object();
    if (deadline != null) {
      request.put("deadline_seconds", Math.ceilDiv(deadline.toMillis(), 1000));
    }
    return voters.send("POST", Target.of("runs"), request, key).path("run").asLong();
  }

  public JsonNode get(long run) throws InterruptedException {
    return voters.get(Target.of("runs", run));
  }

  /** Shows {@code watcher} the run while it lasts, and returns it once complete or failed. */
  public JsonNode await(long run, Consumer<JsonNode> watcher) throws InterruptedException {
    JsonNode shown = Json.object();
    for (int wait = WAIT_SECONDS; ; ) {
      JsonNode view = voters.get(Target.of("runs", run).with("wait", wait));
      if (view.has("finished_at")) {
        return view;
      }
      watcher.accept(view);
      // Each look costs bytes between the voters, and a run may wait days for an office.
      wait =
          view.path("progress").equals(shown)
              ? Math.min(wait + 1, LONGEST_WAIT_SECONDS)
              : WAIT_SECONDS;
      shown = view.path("progress");
    }
  }

  /** Those under which the next run will match. */
  public RuleBook rules() throws InterruptedException {
    return RuleBook.within(voters.get(Target.of("rules")));
  }

  public RuleBook replaceRules(RuleBook book) throws InterruptedException {

    return RuleBook.within(voters.send("PUT", Target.of("rules"), book.toJson()));
  }

  /** The settings under which a run matched, from its report. */
  public static MatchSettings settingsOf(JsonNode run) {
    RuleBook book = run.has("rules") ? RuleBook.within(run) : RuleBook.NONE;
    return new MatchSettings(
            Threshold.parse(run.path("threshold").asText()),
            run.path("tokeniser").asText(),
            run.path("fields").valueStream().map(JsonNode::asText).toList(),
            Values.parse(run.path("values").asText("as-written")))
        .withRules(book.rules())
        .withColumns(book.columns())
        .inRevision(run.path("tokeniser_revision").asInt(0));
  }
}
