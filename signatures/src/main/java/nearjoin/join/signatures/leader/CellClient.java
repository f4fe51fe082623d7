package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.messages.CellStatus;
import nearjoin.join.signatures.messages.FindingsPage;
import nearjoin.join.signatures.messages.Poll;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.results.ResultHeap;
import nearjoin.results.format.Scratch;
import org.jspecify.annotations.Nullable;

/** Keeps one cell's owner told of what the offices owe, and collects what it finds. */
final class CellClient implements AutoCloseable {
  private static final int PROGRESS_TICKS = 2;
  private static final int LONGEST_HOLD_TICKS = 600;

  /** A long page takes up to 100 MB while it is decoded. */
  private static final int DECODED_AT_ONCE =
      Math.clamp(
          ResultHeap.OF_THIS_NODE.heapBytes() >> 29, 1, Runtime.getRuntime().availableProcessors());

  private record Polled(CellStatus status, List<FoundPage> pages) {}

  final Reachability reach;
  private final SignatureContext node;
  private final OpenRuns runs;
  private final Accounts accounts;
  private final int cell;
  private final CellAccount account;
  private final String owner;
  private final PeerCalls assignments;
  private final PeerCalls polls;
  private final Runnable onChange;

  /** What the owner is known to have, in full. */
  private @Nullable Assignment acknowledged;

  private boolean current;
  private long sentNanos;

  CellClient(
      SignatureContext node,
      OpenRuns runs,
      Mailbox mailbox,
      Accounts accounts,
      int cell,
      String owner,
      Runnable onChange) {
    this.node = node;
    this.runs = runs;
    this.accounts = accounts;
    this.cell = cell;
    this.owner = owner;
    this.onChange = onChange;
    account = accounts.cells.get(cell);
    assignments = new PeerCalls(node, mailbox);
    polls = new PeerCalls(node, mailbox);
    reach = new Reachability(node, mailbox, owner);
  }

  /**
   * The assignment names every office, and has no token yet.
   *
   * @param pollVersion see {@link Poll}
   */
  void follow(Assignment wanted, int pollVersion) {
    Assignment known = acknowledged;
    current =
        known != null
            && known.offices().equals(wanted.offices())
            && known.firstOpenRun() == wanted.firstOpenRun()
            && known.epoch() == wanted.epoch()
            && known.slicing().equals(wanted.slicing())
            // A head that has done its work need not hear of its copy, which would hold the run up.
            && (known.copiedBase().equals(wanted.copiedBase())
                || (firstUndecided() > 0 && account.progress.failure().isEmpty()))
            && known.more() == wanted.more()
            && account.awaitsNoAssignment();
    boolean tooSoon =
        known != null && wanted.more() && System.nanoTime() - sentNanos < node.ticks(1).toNanos();
    if (!current && !tooSoon && assignments.isFree(owner)) {
      assign(wanted, known);
    }
    if (known != null && firstUndecided() <= wanted.newestRun() && polls.isFree(owner)) {
      poll(known.token(), pollVersion);
    }
  }

  /** Every pair of the cell that is alive in an open run before this one is in the account. */
  long firstUndecided() {
    return current ? account.firstUndecided() : 0;
  }

  /** Why the owner is not working, if it is not. */
  Optional<String> failure() {
    return Stream.of(assignments, polls)
        .flatMap(calls -> calls.awaited(calls::isAway).values().stream())
        .findFirst()
        .or(() -> Optional.of(account.progress.failure()).filter(it -> !it.isEmpty()));
  }

  @Override
  public void close() {
    assignments.close();
    polls.close();
    reach.close();
  }

  private void assign(Assignment wanted, @Nullable Assignment known) {
    Assignment message = wanted.amending(known, account.nextToken());
    sentNanos = System.nanoTime();
    assignments.start(
        owner,
        () -> new ByteReader(node.call(owner, SignatureRoutes.ASSIGN, message.encode())).flag(),
        taken -> {
          acknowledged = !taken ? null : known == null ? message : known.amendedBy(message);
          account.hasState = true;
          if (polls.isAway(owner)) {
            polls.forget(owner);
          }
        },
        _ -> acknowledged = null);
  }

  private void poll(long token, int pollVersion) {
    boolean waits = account.progress.stage() == CellProgress.Stage.WAITING && current;
    Poll poll =
        account.poll(
            cell,
            token,
            node.ticks(waits && firstUndecided() > 0 ? LONGEST_HOLD_TICKS : PROGRESS_TICKS),
            pollVersion);
    HeapBudget budget = accounts.budget;
    Scratch scratch = accounts.scratch();
    long held = account.heapBytes();
    polls.start(
        owner,
        () -> {
          CellStatus status =
              CellStatus.decode(node.call(owner, SignatureRoutes.POLL, poll.encode()));
          return new Polled(status, decode(status.findings(), budget, scratch, held));
        },
        polled -> {
          List<String> lost = polled.status().lost();
          accounts.offices.forEach(it -> it.outdated |= lost.contains(it.office));
          if (account.accept(poll, polled.status(), polled.pages())) {
            onChange.run();
          }
        },
        _ -> acknowledged = null);
  }

  private List<FoundPage> decode(
      CellStatus.Findings findings, HeapBudget budget, Scratch scratch, long held)
      throws InterruptedException {
    List<FoundPage> pages = new ArrayList<>();
    try (HeapBudget.Arrival arrival = budget.arrival()) {
      // After a restart these pages take the place of those that the account holds.
      arrival.add(findings.restart() ? -held : 0);
      IntConsumer admit = versions -> arrival.requireRoomFor(HeapBudget.leastFor(versions));
      for (List<byte[]> some :
          findings.pages().stream().gather(Gatherers.windowFixed(DECODED_AT_ONCE)).toList()) {
        Parallel.Step<FoundPage> decoding =
            at -> {
              FindingsPage page =
                  Parallel.onPlatformThread(() -> FindingsPage.decode(some.get(at), admit));
              return runs.onOwnDisk(
                  () -> Parallel.onPlatformThread(() -> FoundPage.of(page, scratch)));
            };
        for (FoundPage page : Parallel.map(some.size(), decoding)) {
          pages.add(page);
          arrival.add(HeapBudget.bytesFor(page));
        }
      }
    }
    return pages;
  }
}
