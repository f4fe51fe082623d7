package nearjoin.server.node.voter;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.CopyVersions;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Release;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.Parallel;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.BranchPosition;
import org.jspecify.annotations.Nullable;

/**
 * Logs the positions that offices report to this voter. Writes wait for that, so an entry goes at
 * once, and the reports that arrive while it is under way share the next.
 */
final class PositionRegister {
  private final VoterContext voter;
  private Batch open = new Batch();
  private boolean logging;

  private record Batch(Map<String, PositionReport> reports, CompletableFuture<Void> logged) {
    Batch() {
      this(new TreeMap<>(), new CompletableFuture<>());
    }
  }

  PositionRegister(VoterContext voter) {
    this.voter = voter;
  }

  void serve(Transport offices) {
    offices.serve(
        PositionReport.ROUTE,
        (office, request) -> {
          ByteWriter answer = new ByteWriter().flag(submit(office, PositionReport.decode(request)));
          return voter.log().read(state -> CopyVersions.of(state, office)).write(answer).toBytes();
        });
    PositionReport.RELEASE_WITNESSES.serve(offices, this::releaseWitnesses);
  }

  private boolean releaseWitnesses(String office, long rosterVersion) throws InterruptedException {
    voter.log().submit(new Entry.ReleaseWitnesses(office, rosterVersion));
    return voter.log().read(state -> state.panelsOf(office).former().isEmpty());
  }

  private boolean submit(String office, PositionReport report) throws InterruptedException {
    if (report.rosterVersion() < voter.log().read(state -> state.roster().version())) {
      // The office may have moved, and this be its former machine.
      return false;
    }
    try {
      add(office, report).get();
    } catch (ExecutionException e) {
      throw Parallel.explain(e);
    }
    return voter
        .log()
        .read(state -> state.position(office))
        .equals(Optional.of(report.position().position()));
  }

  private synchronized CompletableFuture<Void> add(String office, PositionReport report) {
    open.reports().put(office, report);
    if (!logging) {
      logging = true;
      Thread.startVirtualThread(this::logAll);
    }
    return open.logged();
  }

  private synchronized @Nullable Batch take() {
    Batch batch = open;
    open = new Batch();
    logging = !batch.reports().isEmpty();
    return logging ? batch : null;
  }

  private void logAll() {
    for (Batch batch = take(); batch != null; batch = take()) {
      try {
        log(batch.reports());
        batch.logged().complete(null);
      } catch (InterruptedException | RuntimeException e) {
        batch.logged().completeExceptionally(e);
      }
    }
  }

  private void log(Map<String, PositionReport> reports) throws InterruptedException {
    Map<String, BranchPosition> positions = new TreeMap<>();
    Map<String, Integer> follows = new TreeMap<>();
    reports.forEach(
        (office, report) -> {
          positions.put(office, report.position());
          follows.put(office, report.follows());
        });
    Entry.ReportPositions entry =
        new Entry.ReportPositions(
            BranchPosition.positionsOf(positions),
            follows,
            voter.log().read(state -> state.roster().version()),
            BranchPosition.branchesOf(positions));
    if (voter.log().read(state -> state.roster().clusterVersion()) < Release.SECOND_VERSION) {
      // At the first cluster version the entry is applied unchecked, so a confirmed read must do
      // instead.
      entry = new Entry.ReportPositions(voter.log().readCommitted(entry::following), null);
    }
    voter.log().submit(entry);
  }
}
