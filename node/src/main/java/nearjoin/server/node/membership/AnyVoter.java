package nearjoin.server.node.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Retry;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.NodeContext;
import org.jspecify.annotations.Nullable;

/** Puts a question to the first voter that can answer it. */
public final class AnyVoter {
  private final NodeContext context;
  private final KnownRoster roster;
  private volatile @Nullable String lastHelpful;

  public interface Question<A> {
    A putTo(String voter) throws InterruptedException;
  }

  public AnyVoter(NodeContext context, KnownRoster roster) {
    this.context = context;
    this.roster = roster;
  }

  public <Q, A> A ask(Call<Q, A> call, Q question) throws InterruptedException {
    return Retry.untilLed(context.timing(), () -> askEachOnce(call, question));
  }

  public <Q, A> A askEachOnce(Call<Q, A> call, Q question) throws InterruptedException {
    return askEachOnce(
        voter -> call.ask(context.transport(), voter, question, context.timing().briefPatience()));
  }

  public <A> A askEachOnce(Question<A> question) throws InterruptedException {
    List<String> reasons = new ArrayList<>();
    for (String voter : inTurn()) {
      try {
        A answer = question.putTo(voter);
        lastHelpful = voter;
        return answer;
      } catch (NearjoinException e) {
        if (!e.code().mayPass()) {
          throw e;
        }
        reasons.add(e.getMessage());
      }
    }
    roster.refresh();
    throw new NearjoinException(ErrorCode.NOT_READY, String.join(" ", reasons));
  }

  /**
   * For a question that is safe to put twice. It goes to the next voter as well whenever those
   * asked have failed or been silent for the delay, so that a paused voter costs only that.
   */
  public <A> A askHedged(Question<A> question, Duration delay) throws InterruptedException {
    // A voter that is still catching up can log nothing itself.
    List<String> voters =
        Stream.concat(inTurn().stream(), roster.get().voters().stream()).distinct().toList();
    Map.Entry<String, A> answer = firstAnswer(voters, question, delay);
    lastHelpful = answer.getKey();
    return answer.getValue();
  }

  /** Finds a voter that answers, so that the next questions do not wait for a silent one. */
  public void findOneThatAnswers() throws InterruptedException {
    if (inTurn().size() > 1) {
      try {
        var _ = askHedged(roster::askForNewer, context.timing().witnessWait());
      } catch (NearjoinException _) {
        // The next question tries them all, and says why each fails.
      }
    }
  }

  /** Hedged likewise among any nodes. The answer comes with the node that gave it. */
  static <A> Map.Entry<String, A> firstAnswer(
      List<String> nodes, Question<A> question, Duration delay) throws InterruptedException {
    Deque<String> unasked = new ArrayDeque<>(nodes);
    NearjoinException failure = new NearjoinException(ErrorCode.NOT_READY, "No voter is known.");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletionService<Map.Entry<String, A>> calls = new ExecutorCompletionService<>(threads);
      try {
        for (int unanswered = unasked.size(); unanswered > 0; ) {
          String voter = unasked.poll();
          if (voter != null) {
            var _ = calls.submit(() -> Map.entry(voter, question.putTo(voter)));
          }
          Future<Map.Entry<String, A>> ended = calls.poll(delay.toNanos(), TimeUnit.NANOSECONDS);
          if (ended != null && ended.state() == Future.State.SUCCESS) {
            return ended.resultNow();
          } else if (ended != null) {
            failure = Parallel.explain(ended.exceptionNow());
            unanswered--;
          }
        }
      } finally {
        threads.shutdownNow();
      }
    }
    throw failure;
  }

  /** A voter asks only itself. Other offices start at different voters, to spread the load. */
  private List<String> inTurn() {
    List<String> voters = new ArrayList<>(roster.get().voters());
    if (voters.contains(context.office())) {
      return List.of(context.office());
    }
    int helpful = voters.indexOf(lastHelpful);
    Collections.rotate(voters, helpful >= 0 ? -helpful : context.office().hashCode());
    return voters;
  }
}
