package nearjoin.server.node;

import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Standing;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;

/**
 * Tells the voters how far this office has written, so that its next start notices if store and
 * mirror have both gone back. It waits first: one message then covers a burst of writes, and none
 * is needed if a run takes its cutoff meanwhile. An office that does not write sends nothing.
 */
final class PositionReporter implements AutoCloseable {
  private final NodeContext context;
  private final RecordStore store;
  private final WriteGate gate;
  private final AnyVoter voters;
  private final CopyKeeper copies;
  private final BackgroundTask task;

  PositionReporter(
      NodeContext context, RecordStore store, WriteGate gate, AnyVoter voters, CopyKeeper copies) {
    this.copies = copies;
    this.context = context;
    this.store = store;
    this.gate = gate;
    this.voters = voters;
    task =
        new BackgroundTask(
            context.office() + " reports its position", context.timing(), this::step);
    task.start();
  }

  @Override
  public void close() {
    task.close();
  }

  private boolean step() throws InterruptedException {
    if (!isAhead()) {
      Thread.sleep(context.timing().patience().dividedBy(10));
      return false;
    }
    Thread.sleep(context.timing().patience().multipliedBy(3).dividedBy(2));
    if (isAhead() && !trySubmit()) {
      gate.checkIn();
      var _ = isAhead() && submit();
    }
    return false;
  }

  private boolean isAhead() {
    Position logged = gate.logged();
    return gate.obstacle().isEmpty()
        && store.position().sequence() > (logged == null ? 0 : logged.sequence());
  }

  /** The voters may refuse because the office is no member, which only a check-in shows. */
  private boolean trySubmit() throws InterruptedException {
    try {
      return submit();
    } catch (NearjoinException _) {
      return false;
    }
  }

  private boolean submit() throws InterruptedException {
    PositionReport report = new PositionReport(store.position(), PositionReport.tag(gate.logged()));
    byte[] answer =
        voters.askEachOnce(
            voter ->
                context
                    .transport()
                    .call(
                        voter, PositionReport.ROUTE, report.encode(), context.timing().patience()));
    ByteReader in = new ByteReader(answer);
    boolean logged = in.flag();
    if (logged) {
      gate.noteLogged(report.position());
      copies.compare(in.remaining() > 0 ? Standing.read(in) : null);
    }
    return logged;
  }
}
