package nearjoin.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;

/**
 * The last lines that one scenario's nodes logged. Scenarios share the JVM's loggers, so a line
 * belongs to the scenario whose thread, or a descendant of it, wrote it.
 */
final class SeedLog extends Handler implements AutoCloseable {
  private static final int MOST_LINES = 200;
  private static final InheritableThreadLocal<SeedLog> OWNER = new InheritableThreadLocal<>();

  private final Logger root = Logger.getLogger("");
  private final Formatter formatter = new SimpleFormatter();
  private final long startNanos = System.nanoTime();
  private final Deque<String> lines = new ArrayDeque<>();

  /** Takes the lines of this thread, and of those that it starts from now on. */
  SeedLog() {
    OWNER.set(this);
    root.addHandler(this);
  }

  @Override
  public void publish(LogRecord record) {
    if (equals(OWNER.get())) {
      add(
          "%7d ms  %s%s"
              .formatted(
                  (System.nanoTime() - startNanos) / 1_000_000,
                  formatter.formatMessage(record),
                  record.getThrown() == null ? "" : " " + record.getThrown()));
    }
  }

  @Override
  public void flush() {}

  @Override
  public void close() {
    root.removeHandler(this);
    OWNER.remove();
  }

  @Override
  public synchronized String toString() {
    return String.join("\n", lines);
  }

  private synchronized void add(String line) {
    if (lines.size() == MOST_LINES) {
      lines.removeFirst();
    }
    lines.add(line);
  }
}
