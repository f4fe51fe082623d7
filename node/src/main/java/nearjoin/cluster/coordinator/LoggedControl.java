package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.resultstore.Publisher;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.RunControl;

/** What the run log does for the join of one attempt. */
record LoggedControl(
    VoterContext context,
    Attempt attempt,
    ResultStore results,
    ProgressBoard board,
    Future<?> cutoffRound)
    implements RunControl {

  @Override
  public boolean awaitCutoffs(Duration limit) throws InterruptedException {
    try {
      cutoffRound.get(TimeUnit.NANOSECONDS.convert(limit), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException e) {
      throw Parallel.explain(e);
    }
  }

  @Override
  public Optional<byte[]> decision(String key) {
    return context.log().read(state -> state.runs().decision(attempt, key));
  }

  @Override
  public void decide(String key, byte[] value) throws InterruptedException {
    context.log().append(new Entry.Decide(attempt, key, value));
  }

  @Override
  public void saveFile(String name, byte[] content) throws InterruptedException {
    String digest = new Publisher(results, board).saveFile(content);
    context.log().append(new Entry.SaveFile(attempt, name, digest));
  }

  @Override
  public Optional<byte[]> file(String name) throws InterruptedException {
    Optional<String> digest = context.log().read(state -> state.runs().file(attempt, name));
    return digest.isEmpty() ? Optional.empty() : new Publisher(results, board).file(digest.get());
  }

  @Override
  public void report(String phase, List<String> owners, Map<String, String> awaited) {
    board.report(phase, owners, awaited);
  }
}
