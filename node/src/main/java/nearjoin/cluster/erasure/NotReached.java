package nearjoin.cluster.erasure;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.cluster.erasure.ErasureCalls.SetAside;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;

/** The nodes that may still hold an erased record's text, each with the first reason found. */
final class NotReached {
  private final StoreContext context;
  private final SortedMap<String, String> reasons = new TreeMap<>();
  private final Set<String> silent = new HashSet<>();

  NotReached(StoreContext context) {
    this.context = context;
  }

  SortedMap<String, String> byNode() {
    return reasons;
  }

  /** Returns the answers, and notes the nodes that gave none. */
  <Q, A> Map<String, A> ask(Collection<String> nodes, Call<Q, A> call, Q question)
      throws InterruptedException {
    return noteFailures(
        Parallel.askEach(
            nodes,
            node -> call.ask(context.transport(), node, question, context.timing().patience())));
  }

  <A> Map<String, A> noteFailures(Replies<A> replies) {
    replies.failures().forEach((node, e) -> note(node, String.valueOf(e.getMessage())));
    silent.addAll(replies.failures().keySet());
    return replies.answers();
  }

  /** Whether a question to it has failed. */
  boolean isSilent(String node) {
    return silent.contains(node);
  }

  void note(String node, SetAside old) {
    if (!old.folders().isEmpty()) {
      note(node, "Old files may hold it. Delete " + String.join(" and ", old.folders()) + ".");
    }
  }

  void note(String node, String why) {
    reasons.putIfAbsent(node, why);
  }
}
