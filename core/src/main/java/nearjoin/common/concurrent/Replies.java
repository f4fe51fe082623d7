package nearjoin.common.concurrent;

import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Future;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** What became of one question at each of many nodes. See {@link Parallel#askEach}. */
public record Replies<A>(SortedMap<String, A> answers, Map<String, NearjoinException> failures) {

  void add(String node, Future<A> call) {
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
