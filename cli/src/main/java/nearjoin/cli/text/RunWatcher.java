package nearjoin.cli.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Prints a run's progress on standard error when it changes, and now and then when it does not. */
public final class RunWatcher implements Consumer<JsonNode> {
  private static final Duration REMINDER = Duration.ofSeconds(30);

  private final Terminal terminal;
  private final long startNanos = System.nanoTime();
  private long shownNanos = startNanos;
  private List<String> shown = List.of();

  public RunWatcher(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public void accept(JsonNode run) {
    List<String> lines = new ArrayList<>();
    if (run.path("state").asText().equals("queued") || !run.has("progress")) {
      lines.add(RunText.headline(run));
    }
    if (run.has("progress")) {
      lines.addAll(RunText.progress(run.path("progress")));
    }
    long now = System.nanoTime();
    if (!lines.equals(shown) || now - shownNanos > REMINDER.toNanos()) {
      String elapsed = "[" + Units.seconds((now - startNanos) / 1e9) + "] ";
      lines.forEach(line -> terminal.progress(elapsed + line));
      shown = lines;
      shownNanos = now;
    }
  }
}
