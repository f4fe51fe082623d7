package nearjoin.lab.local;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;

/** Starts nodes, a machine's worth at a time, and waits until all are ready. */
final class Startup {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(3);

  /** The wait ends when no node has come further for this long. */
  static final Duration STALL = Duration.ofMinutes(2);

  private final HttpClient http;
  private final Consumer<String> progress;
  private final List<Starting> nodes = new ArrayList<>();

  /** Finds a node's process, or starts it. */
  interface Spawner {
    ProcessHandle spawn() throws IOException;
  }

  enum Stage {
    WAITING,
    BOOTING,
    LISTENING,
    READY,
    /** It runs, but only an operator can make it ready. */
    RECORDS_LOST
  }

  Startup(HttpClient http, Consumer<String> progress) {
    this.http = http;
    this.progress = progress;
  }

  void add(NodeProcess process, URI api, Spawner spawner) {
    nodes.add(new Starting(process, api, spawner));
  }

  void runUntil(Stage goal) throws IOException, InterruptedException {
    long advancedNanos = System.nanoTime();
    long reportedNanos = advancedNanos;
    for (List<Starting> behind = nodes; !behind.isEmpty(); behind = before(goal)) {
      Thread.sleep(POLL);
      if (advance()) {
        advancedNanos = System.nanoTime();
      } else if (System.nanoTime() - advancedNanos > STALL.toNanos()) {
        throw new NearjoinException(
            ErrorCode.NOT_READY, report(behind) + " See " + behind.getFirst().log() + ".");
      }
      if (goal == Stage.READY) {
        requireFounded();
      }
      if (System.nanoTime() - reportedNanos > REPORT_EVERY.toNanos() && !before(goal).isEmpty()) {
        reportedNanos = System.nanoTime();
        progress.accept(report(before(goal)));
      }
    }
    for (Starting node : nodes) {
      if (goal == Stage.READY && node.stage == Stage.RECORDS_LOST) {
        throw new NearjoinException(ErrorCode.RECORDS_LOST, "All nodes are up. " + node.lastAnswer);
      }
    }
  }

  /** Voters that have lost their run log would be waited for in vain. */
  private void requireFounded() throws InterruptedException {
    for (Starting node : before(Stage.READY)) {
      if (node.lastAnswer.equals(RunLog.UNFOUNDED)) {
        // Its answer may be from before the founding, or from before another voter's start.
        Thread.sleep(REPORT_EVERY);
        node.probe();
        if (node.lastAnswer.equals(RunLog.UNFOUNDED)) {
          throw new NearjoinException(ErrorCode.NOT_READY, "All nodes are up. " + node.lastAnswer);
        }
      }
    }
  }

  /** Whether a node listens at each of these APIs, ready or not. */
  boolean allAnswer(List<URI> apis) throws InterruptedException {
    try {
      for (URI api : apis) {
        var _ = askReady(api);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private HttpResponse<String> askReady(URI api) throws IOException, InterruptedException {
    return http.send(
        HttpRequest.newBuilder(api.resolve("/ready")).timeout(PROBE_TIMEOUT).build(),
        BodyHandlers.ofString());
  }

  /** Nodes that listen are asked again only once all do: they may be waiting for the others. */
  private boolean advance() throws IOException, InterruptedException {
    List<Starting> unheard = before(Stage.LISTENING);
    int window = 2 * Runtime.getRuntime().availableProcessors();
    boolean advanced = false;
    for (Starting node :
        unheard.isEmpty() ? before(Stage.READY) : unheard.stream().limit(window).toList()) {
      Stage earlier = node.stage;
      node.step();
      advanced |= node.stage.compareTo(earlier) > 0;
    }
    return advanced;
  }

  private List<Starting> before(Stage stage) {
    return nodes.stream().filter(node -> node.stage.compareTo(stage) < 0).toList();
  }

  private String report(List<Starting> behind) {
    Starting first = behind.getFirst();
    return "%d of %d nodes are up, %d ready. Waiting for %s: %s"
        .formatted(
            nodes.size() - before(Stage.LISTENING).size(),
            nodes.size(),
            nodes.size() - before(Stage.READY).size(),
            first.process.office(),
            first.lastAnswer);
  }

  private final class Starting {
    private final NodeProcess process;
    private final URI api;
    private final Spawner spawner;
    private Stage stage = Stage.WAITING;
    private String lastAnswer = "not started.";
    private ProcessHandle handle = ProcessHandle.current();
    private boolean startedHere;

    Starting(NodeProcess process, URI api, Spawner spawner) {
      this.process = process;
      this.api = api;
      this.spawner = spawner;
    }

    void step() throws IOException, InterruptedException {
      if (stage == Stage.WAITING) {
        startedHere = process.find().isEmpty();
        if (startedHere) {
          requireNoOtherAnswers();
        }
        handle = spawner.spawn();
        stage = Stage.BOOTING;
      } else if (startedHere && !handle.isAlive()) {
        throw new NearjoinException(
            ErrorCode.UNREACHABLE,
            process.office()
                + " stopped while it started. "
                + log()
                + " ends:\n"
                + process.logTail());
      } else if (!startedHere && !process.isThisNode(handle)) {
        // It was already on its way down.
        stage = Stage.WAITING;
      } else {
        probe();
      }
    }

    /** Otherwise that one's answers would pass for those of the node started here. */
    private void requireNoOtherAnswers() throws IOException, InterruptedException {
      probe();
      if (stage != Stage.WAITING && process.find().isEmpty()) {
        throw new NearjoinException(
            ErrorCode.NOT_ALLOWED,
            ("Another node answers at %s, where %s should start. If this folder is a copy of a"
                    + " running cluster's, take that cluster down first.")
                .formatted(api, process.office()));
      }
    }

    private void probe() throws InterruptedException {
      try {
        HttpResponse<String> answer = askReady(api);
        JsonNode error = Json.MAPPER.readTree(answer.body()).path("error");
        lastAnswer = error.path("message").asText();
        if (error.path("code").asText().equals(ErrorCode.RECORDS_LOST.name())) {
          stage = Stage.RECORDS_LOST;
        } else {
          stage = answer.statusCode() == 200 ? Stage.READY : Stage.LISTENING;
        }
      } catch (IOException e) {
        lastAnswer = "no answer yet at " + api + ".";
      }
    }

    private String log() {
      return process.layout().log(process.office()).toString();
    }
  }
}
