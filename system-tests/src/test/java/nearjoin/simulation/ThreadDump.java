package nearjoin.simulation;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.HotSpotDiagnosticMXBean.ThreadDumpFormat;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** JUnit's own dump has no virtual threads, and most of a node's work is on those. */
final class ThreadDump {
  private ThreadDump() {}

  /** Does the work. If that takes too long, it prints every thread, and then interrupts it. */
  static <T> T onTimeout(Duration limit, Callable<T> work) throws Throwable {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(task);
    try {
      return task.get(limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause();
    } catch (TimeoutException _) {
      print();
      throw new AssertionError("It took over " + limit + ". Its threads are printed above.");
    } finally {
      task.cancel(true);
    }
  }

  private static void print() throws IOException {
    Path file = Files.createTempDirectory("nearjoin-threads").resolve("dump").toAbsolutePath();
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .dumpThreads(file.toString(), ThreadDumpFormat.TEXT_PLAIN);
    System.out.println(Files.readString(file));
    Files.delete(file);
    Files.delete(file.getParent());
  }
}
