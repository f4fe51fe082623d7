package nearjoin.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import nearjoin.cli.Cli;
import nearjoin.faults.Folders;

/** What happens on the nights that are not ordinary. Each story ends with the night's run. */
final class Almanac {
  static final String JOINER = "office-0006";
  private static final String RETIREE = "office-0005";
  private static final String PLAIN_OFFICE = "office-0004";

  /** It is not a whole number of hours from UTC, so a wrong zone cannot pass for it. */
  private static final ZoneId ZONE = ZoneId.of("Asia/Kathmandu");

  private static final Duration NOTICE = Duration.ofSeconds(10);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(50);
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(3);
  private static final Set<String> OUTSIDE_THE_JOIN =
      Set.of("", "cutoff", "planning", "order", "ledger", "publish");

  /** Returns the run's report. */
  interface Story {
    JsonNode play(int night) throws Exception;
  }

  record Event(String name, Story story) {}

  private final Operator operator;
  private final Path attic;
  private final Map<Integer, Event> events =
      Map.ofEntries(
          on(3, "threshold 0.85", _ -> runAtThreshold("0.85")),
          on(5, "threshold 0.8 again", _ -> runAtThreshold("0.8")),
          on(9, "an office joins", this::join),
          on(12, "leader killed", _ -> runAndKill("leader")),
          on(16, "run fails", _ -> failMidway()),
          on(19, "work folder copied", _ -> runAndCopyWork()),
          on(26, "last week's work folder", _ -> runOnOldWork()),
          on(30, "owner killed", _ -> runAndKill("owner")),
          on(33, "an office retires", _ -> retire()),
          on(37, "started by the schedule", _ -> runBySchedule(false)),
          on(40, "down at the scheduled time", _ -> runBySchedule(true)),
          on(44, "run fails", _ -> failMidway()),
          on(47, "leader killed", _ -> runAndKill("leader")));
  private String rolledBackOwner = "";

  Almanac(Operator operator, Path attic) {
    this.operator = operator;
    this.attic = attic;
  }

  Event of(int night) {
    return events.getOrDefault(night, plainNight());
  }

  Event plainNight() {
    return new Event("", _ -> operator.ask("run"));
  }

  private static Map.Entry<Integer, Event> on(int night, String name, Story story) {
    return Map.entry(night, new Event(name, story));
  }

  private JsonNode runAtThreshold(String threshold) throws IOException {
    operator.ask("settings", "--threshold", threshold);
    JsonNode run = operator.ask("run");
    assertThat(run.path("threshold").asText()).isEqualTo(threshold);
    return run;
  }

  private JsonNode join(int night) throws IOException {
    operator.ask("office", "join", JOINER);
    for (int day = 0; day <= night; day++) {
      operator.load(day, List.of(JOINER));
    }
    return operator.ask("run");
  }

  private JsonNode retire() throws IOException {
    operator.ask("office", "retire", RETIREE);
    return operator.ask("run");
  }

  private JsonNode runAndKill(String role) throws Exception {
    FutureTask<Cli.Outcome> run = startRun();
    operator.kill(new Roles(statusInMidRun(run)).with(role).getFirst());
    operator.up();
    return run.get().succeeded().json();
  }

  /** Owners and offices are left with the files of a run that never counted. */
  private JsonNode failMidway() throws Exception {
    FutureTask<Cli.Outcome> run = startRun();
    JsonNode status = statusInMidRun(run);
    operator.kill(PLAIN_OFFICE);
    operator.ask("runs", "cancel", status.path("progress").path("run").asLong());
    operator.up();
    JsonNode failed = run.get().json();
    assertThat(failed.path("state").asText()).isEqualTo("failed");
    return failed;
  }

  private JsonNode runAndCopyWork() throws Exception {
    FutureTask<Cli.Outcome> run = startRun();
    rolledBackOwner = new Roles(statusInMidRun(run)).with("owner").getFirst();
    JsonNode report = run.get().succeeded().json();
    Folders.replace(attic, operator.folder(rolledBackOwner, "work"));
    return report;
  }

  private JsonNode runOnOldWork() throws IOException {
    operator.kill(rolledBackOwner);
    Folders.replace(operator.folder(rolledBackOwner, "work"), attic);
    operator.up();
    return operator.ask("run");
  }

  private JsonNode runBySchedule(boolean downAtThatTime) throws Exception {
    long before = operator.newestRun().path("run").asLong();
    Instant due = Instant.now().plus(NOTICE).truncatedTo(ChronoUnit.SECONDS);
    operator.ask("settings", "--nightly", due.atZone(ZONE).toLocalTime(), "--zone", ZONE);
    if (downAtThatTime) {
      operator.down();
      assertThat(Instant.now()).as("the time by which the cluster was down").isBefore(due);
      Thread.sleep(NOTICE);
      operator.up();
    }
    while (operator.newestRun().path("run").asLong() == before) {
      assertThat(Instant.now()).as("waiting for the night").isBefore(due.plus(LONGEST_WAIT));
      Thread.sleep(Duration.ofSeconds(1));
    }
    JsonNode run = operator.ask("runs", "watch", before + 1);
    Instant requested = Instant.parse(run.path("requested_at").asText());
    assertThat(requested).isAfterOrEqualTo(due);
    System.out.println("Due at " + due.atZone(ZONE) + ", requested at " + requested + ".");
    return run;
  }

  private FutureTask<Cli.Outcome> startRun() {
    var run = new FutureTask<>(() -> operator.call("run", "--json"));
    Thread.startVirtualThread(run);
    return run;
  }

  private JsonNode statusInMidRun(FutureTask<?> run) throws IOException, InterruptedException {
    while (!run.isDone()) {
      JsonNode status = operator.ask("status");
      if (!OUTSIDE_THE_JOIN.contains(status.path("progress").path("phase").asText())
          && !new Roles(status).with("owner").isEmpty()) {
        return status;
      }
      Thread.sleep(LOOK_AGAIN);
    }
    throw new AssertionError("The run ended before it could be struck.");
  }
}
