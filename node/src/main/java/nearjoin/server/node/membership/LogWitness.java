package nearjoin.server.node.membership;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.history.LogHistory;
import nearjoin.cluster.history.LogMark;
import nearjoin.cluster.history.MarkRegister;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.witnessing.MarkCalls;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.context.AuthorizingTransport;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.PauseWatch;
import nearjoin.server.node.context.StateFile;

/**
 * Keeps the run log's newest mark that this member has seen, on each disk that works, and shows it
 * to the voters. See {@link nearjoin.cluster.history}.
 */
public final class LogWitness implements AutoCloseable {

  private static final FileFormat FORMAT = new FileFormat("run log marks", 1);

  private final NodeContext context;
  private final KnownRoster roster;
  private final AnyVoter voters;
  private final StateFile<MarkRegister> file;
  private final BackgroundTask presenting;
  private volatile MarkRegister register;
  private volatile IntSupplier pauses = () -> 0;

  /** How often the process had stood still when it last asked the voters, and was answered. */
  private volatile int caughtUpAfter = -1;

  private boolean isSaved;
  private boolean closed;

  public LogWitness(NodeContext context, KnownRoster roster, AnyVoter voters) {
    this.context = context;
    this.roster = roster;
    this.voters = voters;
    file = StateFile.of(MarkRegister.class, context.onBothDisks(ClusterCopies.LOG_MARKS, FORMAT));
    register =
        new MarkRegister(
            file.intactCopies().flatMap(it -> it.marks().stream()).distinct().toList());
    presenting =
        new BackgroundTask(context.office() + " shows its mark", context.timing(), this::present);
    new AuthorizingTransport(context.transport(), roster::requireVoter)
        .serve(MarkCalls.HOLD, (_, chain) -> MarkCalls.encode(hold(MarkCalls.decode(chain))));
    // Voters that have gone back may be others than this node knows.
    MarkCalls.SHOW.serve(
        new AuthorizingTransport(context.transport(), roster::requireMember), (_, _) -> show());
    roster.onChange(presenting::wake);
  }

  public void start(PauseWatch watch) {
    pauses = watch::count;
    watch.onPause(presenting::wake);
    presenting.start();
  }

  /** A voter's side. */
  public static void serve(VoterContext voter, Transport members) {
    RunLog log = voter.log();
    MarkCalls.PRESENT.serve(
        members,
        Retry.leftToCaller(
            voter.timing(),
            (_, shown) -> {
              // Before any entry, since thousands may be asking while the log is in doubt.
              log.read(LogState::requireWhole);
              for (LogMark mark : shown.marks()) {
                Function<LogState, Boolean> isNews =
                    state -> state.history().filter(it -> it.isNews(mark)).isPresent();
                if (log.read(isNews) && log.readCommitted(isNews)) {
                  log.submit(new Entry.NoteLostEntries(mark, voter.clock().millis()));
                }
              }
              return log.readConfirmed(
                  state -> state.history().map(LogHistory::last).orElse(LogMark.NONE));
            }));
  }

  @Override
  public void close() {
    presenting.close();
    synchronized (this) {
      closed = true;
    }
  }

  private MarkCalls.Shown show() {
    // In this order, since the marks that make it so are in the register first.
    boolean hasRunOn = ranOn();
    return new MarkCalls.Shown(register.marks(), hasRunOn);
  }

  private boolean ranOn() {
    return caughtUpAfter == pauses.getAsInt();
  }

  private List<LogMark> hold(List<LogMark> chain) {
    List<LogMark> others =
        change(it -> it.told(chain)).marks().stream()
            .filter(it -> !it.equals(chain.getLast()))
            .toList();
    if (register.marks().size() > 1) {
      presenting.wake();
    }
    return others;
  }

  private boolean present() throws InterruptedException {
    int pausesBefore = pauses.getAsInt();
    MarkRegister shown = register;
    boolean isDue = !ranOn() || shown.marks().size() > 1;
    if (isDue
        && roster.get().clusterVersion() >= Release.FIFTH_VERSION
        && roster.get().hasMember(context.office())) {
      LogMark newer = voters.askEachOnce(MarkCalls.PRESENT, shown);
      if (newer.equals(LogMark.NONE)) {
        return false;
      }
      change(it -> it.replacing(shown.marks(), newer));
      caughtUpAfter = pausesBefore;
      return register.marks().size() == 1;
    }
    return true;
  }

  private synchronized MarkRegister change(UnaryOperator<MarkRegister> change) {
    if (closed) {
      throw new NearjoinException(ErrorCode.NOT_READY, context.office() + " has stopped.");
    }
    MarkRegister next = change.apply(register);
    isSaved &= next.equals(register);
    register = next;
    if (!isSaved) {
      file.saveSomewhere(next);
      isSaved = true;
    }
    return next;
  }
}
