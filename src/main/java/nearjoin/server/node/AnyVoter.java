package nearjoin.server.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Retry;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** Puts a question to the first voter that can answer it. */
final class AnyVoter {
  private final NodeContext context;
  private final KnownRoster roster;
  private volatile @Nullable String lastHelpful;

  interface Question<A> {
    A putTo(String voter) throws InterruptedException;
  }

  AnyVoter(NodeContext context, KnownRoster roster) {
    this.context = context;
    this.roster = roster;
  }

  <Q, A> A ask(Call<Q, A> call, Q question) throws InterruptedException {
    return Retry.within(context.timing(), () -> askEachOnce(call, question));
  }

  <Q, A> A askEachOnce(Call<Q, A> call, Q question) throws InterruptedException {
    return askEachOnce(
        voter -> call.ask(context.transport(), voter, question, context.timing().briefPatience()));
  }

  <A> A askEachOnce(Question<A> question) throws InterruptedException {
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
