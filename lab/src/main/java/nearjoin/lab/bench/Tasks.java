package nearjoin.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Work on other threads, whose failures are thrown as if it had been done on this one. */
final class Tasks {
  private Tasks() {}

  /** Starts the tasks in order, and returns their results in that order. */
  static <T> List<T> runAll(int threads, List<Callable<T>> tasks)
      throws IOException, InterruptedException {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      try {
        List<T> results = new ArrayList<>();
        for (Future<T> task : tasks.stream().map(pool::submit).toList()) {
          results.add(resultOf(task));
        }
        return results;
      } finally {
        pool.shutdownNow();
      }
    }
  }

  static <T> T resultOf(Future<T> task) throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case RuntimeException unchecked -> throw unchecked;
        case Error error -> throw error;
        case null, default -> throw new IOException(e.getMessage(), e);
      }
    }
  }
}
