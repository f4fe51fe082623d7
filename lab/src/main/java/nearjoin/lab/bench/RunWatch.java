package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A run under way, as the benchmark last saw it. */
final class RunWatch {
  private final Stopwatch clock = new Stopwatch();
  private final CountDownLatch ended = new CountDownLatch(1);
  private final Roles rolesAtStart;
  private final String busiestBefore;
  private final Consumer<String> progress;
  private volatile JsonNode latest = MissingNode.getInstance();

  RunWatch(Roles rolesAtStart, String busiestBefore, Consumer<String> progress) {
    this.rolesAtStart = rolesAtStart;
    this.busiestBefore = busiestBefore;
    this.progress = progress;
  }

  Roles rolesAtStart() {
    return rolesAtStart;
  }

  /** The office whose link carried most in the run before. Empty in a first run. */
  String busiestBefore() {
    return busiestBefore;
  }

  void see(JsonNode run) {
    String before = phase();
    latest = run.path("progress");
    if (!phase().equals(before) && !phase().isEmpty()) {
      progress.accept("  after " + Math.round(seconds()) + " s: " + phase());
    }
  }

  void end() {
    ended.countDown();
  }

  boolean endsWithin(Duration time) throws InterruptedException {
    return ended.await(time.toMillis(), TimeUnit.MILLISECONDS);
  }

  void awaitEnd() throws InterruptedException {
    ended.await();
  }

  double seconds() {
    return clock.seconds();
  }

  String phase() {
    return latest.path("phase").asText();
  }

  boolean isPastCutoff() {
    return !phase().isEmpty() && !phase().equals("cutoff");
  }

  List<String> awaited() {
    return latest.path("awaited").findValuesAsText("office");
  }
}
