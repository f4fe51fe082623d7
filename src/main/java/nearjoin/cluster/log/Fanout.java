package nearjoin.cluster.log;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** One question put to many nodes at once, and what became of it at each. */
public record Fanout<A>(SortedMap<String, A> answers, Map<String, NearjoinException> failures) {

  /** Puts the question to one node. */
  public interface Asker<A> {
    A ask(String node) throws InterruptedException;
  }

  public static <A> Fanout<A> ask(Collection<String> nodes, Asker<A> asker)
      throws InterruptedException {
    return askUntilQuiet(nodes, ChronoUnit.FOREVER.getDuration(), asker);
  }

  /**
   * Returns without the rest once no call has ended for this long. So a crowd has all the time that
   * it needs, and the dead cost only that much more. Their calls run on, and a slow node's
   * connection is then open for the next question.
   */
  public static <A> Fanout<A> askUntilQuiet(
      Collection<String> nodes, Duration quiet, Asker<A> asker) throws InterruptedException {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    CompletionService<A> ended = new ExecutorCompletionService<>(threads);
    Map<String, Future<A>> calls = new TreeMap<>();
    nodes.forEach(node -> calls.put(node, ended.submit(() -> asker.ask(node))));
    threads.shutdown();
    try {
      int open = nodes.size();
      while (open > 0 && ended.poll(NANOSECONDS.convert(quiet), NANOSECONDS) != null) {
        open--;
      }
    } catch (InterruptedException e) {
      threads.shutdownNow();
      threads.close();
      throw e;
    }
    Fanout<A> outcome = new Fanout<>(new TreeMap<>(), new TreeMap<>());
    calls.forEach(outcome::note);
    return outcome;
  }

  private void note(String node, Future<A> call) {
    if (!call.isDone()) {
      failures.put(
          node, new NearjoinException(ErrorCode.UNREACHABLE, node + " did not answer in time."));
    } else if (call.state() == Future.State.SUCCESS) {
      answers.put(node, call.resultNow());
    } else if (call.exceptionNow() instanceof NearjoinException failure) {
      failures.put(node, failure);
    } else {
      throw new IllegalStateException("Asking " + node + " broke down.", call.exceptionNow());
    }
  }
}
