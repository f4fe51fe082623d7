package nearjoin.cluster.coordinator;

import java.lang.System.Logger.Level;
import java.util.Optional;
import java.util.Set;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link ResultStore} in step with the run log, from the moment that the log is current.
 */
public final class ResultRepairer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ResultRepairer.class.getName());

  private final VoterContext seat;
  private final ResultStore archive;
  private final BackgroundTask chore;
  private long seenIndex = -1;
  private volatile @Nullable Holdings secured;

  private record Holdings(Set<String> digests, boolean runUnderWay) {
    static Holdings of(RunStateMachine runs) {
      return new Holdings(runs.files(), runs.underWay());
    }
  }

  public ResultRepairer(VoterContext seat, ResultStore archive) {
    this.seat = seat;
    this.archive = archive;
    chore = new BackgroundTask(seat.self() + " keeps results", seat.timing(), this::tend);
    chore.start();
  }

  /** Why the archive may be incomplete, if it may. */
  public Optional<String> obstacle() {
    return Optional.ofNullable(chore.trouble())
        .or(() -> secured == null ? Optional.of("It is checking its results.") : Optional.empty());
  }

  @Override
  public void close() {
    chore.close();
  }

  private boolean tend() throws InterruptedException {
    long index = seat.log().applied();
    if (index != seenIndex && seat.log().obstacle().isEmpty()) {
      Holdings wanted = seat.log().read(state -> Holdings.of(state.runs()));
      if (!wanted.equals(secured)) {
        secure(wanted.digests());
        archive.sweep();
        secured = wanted;
        prepareLatestForReaders();
      }
      seenIndex = index;
    }
    return false;
  }

  /** Grouping a large result takes seconds, which its first reader should not wait for. */
  private void prepareLatestForReaders() throws InterruptedException {
    Optional<RunReport> latest = seat.log().read(state -> state.runs().latestComplete());
    if (latest.isPresent()) {
      archive
          .result(latest.get().facts().digest())
          .ifPresent(result -> Thread.ofPlatform().daemon().start(result::clusters));
    }
  }

  private void secure(Set<String> digests) throws InterruptedException {
    Holdings before = secured;
    for (String digest : digests) {
      if ((before == null || !before.digests().contains(digest)) && !archive.secure(digest)) {
        LOG.log(Level.ERROR, "No voter has an intact copy of the file {0}.", digest);
      }
    }
  }
}
