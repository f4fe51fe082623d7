package nearjoin.join.signatures;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.HubContext;
import nearjoin.join.signatures.leader.HeadedCell;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.owner.OwnerService;
import nearjoin.join.signatures.runtime.SignatureContext;
import org.jspecify.annotations.Nullable;

/**
 * Looks after the copies of a hub's cells between runs, when no leader does. The voters say which
 * cells it heads and the other hubs what they hold, so a restart loses nothing of that.
 */
final class CopyWatch implements AutoCloseable {
  /** Less than {@code status} waits for a member. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(2_500);

  /** How long after the first voter's answer a more recent one is awaited. */
  private static final Duration OTHER_VOTERS = Duration.ofMillis(200);

  /** A voter's answer. It has no cells unless the log is {@linkplain HubContext.Idle idle}. */
  private record Duties(long newestRun, Optional<List<HeadedCell>> cells) {}

  private final SignatureContext node;
  private final HubContext cluster;
  private final List<CellCopies> slots;
  private final Thread thread = Thread.ofVirtual().name("copy watch").unstarted(this::watch);
  private @Nullable FutureTask<?> survey;
  private volatile Optional<List<HeadedCell>> known = Optional.empty();
  private volatile Optional<List<String>> warnings = Optional.empty();

  CopyWatch(SignatureContext node, HubContext cluster, List<CellCopies> slots) {
    this.node = node;
    this.cluster = cluster;
    this.slots = slots;
    node.transport()
        .serve(
            SignatureRoutes.DUTIES, (hub, request) -> answer(hub, new ByteReader(request).flag()));
    if (cluster.isHub()) {
      thread.start();
    }
  }

  /** A sentence for each of its cells that lacks a copy. Empty unless the cluster is idle. */
  Optional<List<String>> warnings() {
    try {
      if (cluster.isHub()) {
        survey().get(LONGEST_WAIT.toNanos(), TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException _) {
      // The last survey stands.
    }
    return warnings;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private synchronized FutureTask<?> survey() {
    if (survey == null || survey.isDone()) {
      survey = new FutureTask<>(this::findWarnings);
      Thread.startVirtualThread(survey);
    }
    return survey;
  }

  private Optional<List<String>> findWarnings() throws InterruptedException {
    ask(false).ifPresent(it -> known = it.cells());
    List<HeadedCell> cells = known.orElse(null);
    warnings =
        cells == null
            ? Optional.empty()
            : Optional.of(
                Parallel.map(cells.size(), at -> copiesOf(cells.get(at)).warning(cells.get(at)))
                    .stream()
                    .flatMap(Optional::stream)
                    .toList());
    return warnings;
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(node.ticks(OwnerService.CHECK_TICKS));
        repair();
      }
    } catch (InterruptedException stopped) {
      // The node is closing.
    }
  }

  private void repair() throws InterruptedException {
    for (HeadedCell cell : idleCells(false)) {
      try {
        copiesOf(cell).repair(cell, () -> cell.mayCopy() && idleCells(true).contains(cell));
      } catch (NearjoinException _) {
        // The warning stays, and the next check tries again.
      }
    }
  }

  private CellCopies copiesOf(HeadedCell cell) {
    return slots.get(cell.slot());
  }

  private List<HeadedCell> idleCells(boolean confirmed) throws InterruptedException {
    return ask(confirmed).flatMap(Duties::cells).orElse(List.of());
  }

  /** Empty if no voter answers. */
  private Optional<Duties> ask(boolean confirmed) throws InterruptedException {
    byte[] request = new ByteWriter().flag(confirmed).toBytes();
    Duration patience = node.timing().witnessWait();
    return Parallel.askEachUntilAnswered(
            cluster.voters(),
            OTHER_VOTERS,
            voter ->
                decode(node.transport().call(voter, SignatureRoutes.DUTIES, request, patience)))
        .answers()
        .values()
        .stream()
        .max(
            Comparator.comparingLong(Duties::newestRun)
                .thenComparing(it -> it.cells().isPresent()));
  }

  private byte[] answer(String hub, boolean confirmed) throws InterruptedException {
    HubContext.Logged log = cluster.read(confirmed);
    ByteWriter out = new ByteWriter().number(log.newestRun()).flag(log.idle().isPresent());
    log.idle().ifPresent(idle -> out.list(HeadedCell.allOf(hub, idle), it -> it.write(out)));
    return out.toBytes();
  }

  private static Duties decode(byte[] answer) {
    ByteReader in = new ByteReader(answer);
    return new Duties(
        in.number(),
        in.flag() ? Optional.of(in.list(() -> HeadedCell.read(in))) : Optional.empty());
  }
}
