package nearjoin.cli.text;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Prints a line of progress every two seconds, when there is a new one, until it is closed. */
public final class Ticker implements AutoCloseable {
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private String last = "";

  public Ticker(Terminal terminal, Supplier<String> progress) {
    var _ =
        timer.scheduleWithFixedDelay(() -> print(terminal, progress.get()), 2, 2, TimeUnit.SECONDS);
  }

  private void print(Terminal terminal, String line) {
    if (!line.equals(last)) {
      terminal.progress(line);
      last = line;
    }
  }

  @Override
  public void close() {
    timer.close();
  }
}
