package nearjoin.server.node;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Standing;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.Parallel;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * Logs the positions that offices report to this voter. An entry costs the voters far more bytes
 * than a position, so the first office to come waits for others, and all share one.
 */
final class PositionRegister {
  private final VoterContext voter;
  private @Nullable Batch open;

  private record Batch(Map<String, Position> positions, CompletableFuture<Void> logged) {}

  PositionRegister(VoterContext voter) {
    this.voter = voter;
  }

  void serve(Transport offices) {
    offices.serve(
        PositionReport.ROUTE,
        (office, request) -> {
          ByteWriter answer = new ByteWriter().flag(submit(office, PositionReport.decode(request)));
          return voter.log().read(state -> Standing.of(state, office)).write(answer).toBytes();
        });
  }

  private boolean submit(String office, PositionReport report) throws InterruptedException {
    Position logged = voter.log().read(state -> state.position(office)).orElse(null);
    if (PositionReport.tag(logged) != report.follows()) {
      return false;
    }
    try {
      add(office, report.position()).get();
      return true;
    } catch (ExecutionException e) {
      throw Parallel.explain(e);
    }
  }

  private synchronized CompletableFuture<Void> add(String office, Position position) {
    if (open == null) {
      Batch batch = new Batch(new TreeMap<>(), new CompletableFuture<>());
      open = batch;
      Thread.startVirtualThread(() -> logLater(batch));
    }
    open.positions().put(office, position);
    return open.logged();
  }

  private void logLater(Batch batch) {
    try {
      Thread.sleep(voter.timing().patience().dividedBy(3));
      synchronized (this) {
        open = null;
      }
      voter.log().submit(new Entry.ReportPositions(batch.positions()));
      batch.logged().complete(null);
    } catch (InterruptedException | RuntimeException e) {
      batch.logged().completeExceptionally(e);
    }
  }
}
