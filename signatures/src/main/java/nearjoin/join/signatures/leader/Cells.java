package nearjoin.join.signatures.leader;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.messages.Poll;
import nearjoin.join.signatures.plan.Estimate;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;

/** The cells' owners as one, and the decision to move a cell. */
final class Cells implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Cells.class.getName());

  /** An owner that has done nothing yet is replaced after this. */
  private static final int GRACE_TICKS = 10;

  /**
   * Moving a cell costs the bytes of eighty nights, so any other office is waited for at least so
   * long,
   */
  private static final int LEAST_WAIT_TICKS = 900;

  /** and for this many times what sending its signatures again would take. */
  private static final int WAITS_PER_RESEND = 10;

  /**
   * The run needs an absent office anyway, but not a hub. That is waited for as long as a resend
   * would take, but long enough for its process to restart,
   */
  private static final int LEAST_HUB_TICKS = 30;

  /** and no longer than its machine needs. */
  private static final int MOST_HUB_TICKS = 300;

  /** From here on in a hub's join, the next cell should be loaded and fetched. */
  private static final int NEARLY_JOINED_PERCENT = 90;

  /** A cell that one owner after another cannot hold must not bring down every office in turn. */
  private static final int MOST_MOVES = 2;

  /** An owner of that release names no more of the offices that it waits for. */
  private static final int MOST_NAMED_AT_SECOND_VERSION = 32;

  private final SignatureContext node;
  private final OpenRuns runs;
  private final Mailbox mailbox;
  private final Accounts accounts;
  private final Runnable onChange;
  private final List<CellClient> clients = new ArrayList<>();
  private final CellHistory history;
  private final FailedOwners failed;
  private final Holders holders;
  private final Standbys standbys;
  private final HubNotices hubs;
  private Layout layout;

  Cells(
      SignatureContext node,
      OpenRuns runs,
      Mailbox mailbox,
      Accounts accounts,
      Layout layout,
      long liveSlots,
      Runnable onChange) {
    this.node = node;
    this.runs = runs;
    this.mailbox = mailbox;
    this.accounts = accounts;
    this.layout = layout;
    this.onChange = onChange;
    history = new CellHistory(runs, layout);
    failed = new FailedOwners(runs, layout);
    holders = new Holders(runs, layout);
    standbys = new Standbys(node, mailbox, accounts, holders);
    hubs = new HubNotices(node, mailbox, liveSlots);
    for (int cell = 0; cell < layout.plan().cells(); cell++) {
      accounts.cells.get(cell).hasState |= history.hasWorked(cell, layout.owner(cell));
      clients.add(clientOf(cell));
    }
  }

  Layout layout() {
    return layout;
  }

  void follow(OpenRuns.Window window, Baseline base, CoveredCuts covered, boolean more)
      throws InterruptedException {
    standbys.review(layout, window.pool(), runTime(window, base.run()));
    for (int cell = 0; cell < clients.size(); cell++) {
      if (base.run() == 0 && accounts.cells.get(cell).hasState) {
        history.noteWork(cell, layout.owner(cell));
      }
      if (standbys.areAwaited(cell, layout, window.pool())) {
        continue;
      }
      probeAwaitedOffices(cell, window);
      promoteIfDue(cell, window, base.run(), more);
      if (isOnUnfitHubsOnly(cell, window.pool())
          || standbys.copiedBase(cell, layout, base.run(), promotable(cell, window)).isEmpty()) {
        moveIfDue(cell, window, covered);
      }
      OptionalLong copiedBase = standbys.copiedBase(cell, layout, base.run(), notPassedOver(cell));
      long firstOpen = window.runs().getFirst().number();
      clients
          .get(cell)
          .follow(
              new Assignment(
                  window.newestBegun(),
                  layout.plan().digest(),
                  cell,
                  holders.epoch(cell),
                  new SliceChoice(window).of(layout, cell),
                  copiedBase,
                  0,
                  0,
                  base.run(),
                  base.findingsOf(cell),
                  firstOpen,
                  more,
                  covered.owedTo(cell)),
              Poll.versionAt(window.clusterVersion()));
    }
    standbys.tell(layout, window, base, clients.stream().allMatch(it -> it.firstUndecided() > 0));
    hubs.tell(layout, holders, window, base.run());
  }

  long firstUndecided() {
    return clients.stream().mapToLong(CellClient::firstUndecided).min().orElseThrow();
  }

  /** Whether each owner has done all that it can, or cannot work. */
  boolean areAtRest() {
    return clients.stream()
        .allMatch(client -> client.firstUndecided() > 0 || client.failure().isPresent());
  }

  /** The owners that do not work, and the offices that do not answer those that do. */
  Map<String, String> awaited() {
    Map<String, String> awaited = new TreeMap<>();
    for (int cell = 0; cell < clients.size(); cell++) {
      Optional<String> failure = clients.get(cell).failure();
      awaited.putAll(
          failure.isPresent()
              ? Map.of(layout.owner(cell), failure.get())
              : clients.get(cell).reach.explain(accounts.cells.get(cell).progress.awaited()));
    }
    return awaited;
  }

  /** The cells that may lack pairs of the run beyond those of the offices that are awaited. */
  SortedMap<Integer, String> lacking(OpenRuns.Window window) {
    long run = window.runs().getLast().number();
    int mostNamed = window.atThirdVersion() ? PeerCalls.MOST_NAMED : MOST_NAMED_AT_SECOND_VERSION;
    SortedMap<Integer, String> lacking = new TreeMap<>();
    for (int cell = 0; cell < clients.size(); cell++) {
      long undecided = clients.get(cell).firstUndecided();
      CellProgress progress = accounts.cells.get(cell).progress;
      int named = progress.awaited().size();
      boolean explained = named > 0 && named < mostNamed && progress.counts().backlog() == 0;
      if (undecided == 0 || (undecided <= run && !explained)) {
        lacking.put(cell, layout.owner(cell));
      }
    }
    return lacking;
  }

  @Override
  public void close() {
    clients.forEach(CellClient::close);
    standbys.close();
    hubs.close();
  }

  private CellClient clientOf(int cell) {
    return new CellClient(node, runs, mailbox, accounts, cell, layout.owner(cell), onChange);
  }

  private void probeAwaitedOffices(int cell, OpenRuns.Window window) {
    if (window.atFourthVersion()) {
      Set<String> awaited = new HashSet<>(accounts.cells.get(cell).progress.awaited().keySet());
      window.pool().hubs().forEach(awaited::remove);
      clients.get(cell).reach.follow(awaited, window.pool().candidates());
    }
  }

  /** A fit office is then to have it, whatever copies there are. */
  private boolean isOnUnfitHubsOnly(int cell, OpenRuns.Pool pool) {
    return !pool.offersHubs() && !pool.keepers().contains(layout.owner(cell));
  }

  private Predicate<String> notPassedOver(int cell) {
    return hub -> !failed.isPassedOver(hub, cell);
  }

  /**
   * The standbys that may take over. Once the head has failed too, a hub that has failed less often
   * than a standby is worth a resend.
   */
  private Predicate<String> promotable(int cell, OpenRuns.Window window) {
    String head = layout.owner(cell);
    Predicate<String> reaching = clients.get(cell).reach::mayDoBetter;
    if (!window.pool().hubs().contains(head)
        || !mayMove(cell, window)
        || !failed.wouldFail(head, cell, isSilent(head))) {
      return reaching;
    }
    int fewest =
        window.pool().hubs().stream()
            .filter(hub -> !hub.equals(head) && !isSilent(hub))
            .filter(reaching.and(window.pool().candidates()::contains))
            .mapToInt(hub -> failed.failuresOf(hub, cell))
            .min()
            .orElse(Integer.MAX_VALUE);
    return reaching.and(hub -> failed.failuresOf(hub, cell) <= fewest);
  }

  private boolean mayMove(int cell, OpenRuns.Window window) {
    return history.movesDuring(window.newestBegun(), cell) < MOST_MOVES;
  }

  private boolean isSilent(String hub) {
    return !standbys.absence(hub).isZero();
  }

  /** For how long the owner has been silent, failing, or cut off from offices that others reach. */
  private Duration absence(int cell) {
    CellClient client = clients.get(cell);
    return Collections.max(
        List.of(
            accounts.cells.get(cell).absence(client.failure().isPresent()),
            client.reach.cutOffFor()));
  }

  /** Gives the cell to a hub that has a copy of it, which costs no resend. */
  private void promoteIfDue(int cell, OpenRuns.Window window, long baseRun, boolean more)
      throws InterruptedException {
    CellAccount account = accounts.cells.get(cell);
    Predicate<String> busy = hub -> cellsOf(hub).anyMatch(it -> keepsItsHubBusy(it, more));
    Optional<String> best =
        standbys.withBestCopy(cell, layout, window.pool(), baseRun, promotable(cell, window), busy);
    boolean lost = best.isPresent() && isLost(cell, window, baseRun, busy.test(best.get()));
    Optional<String> next =
        lost
            ? best
            : standbys
                .successor(cell)
                .filter(hub -> mayHandOver(cell) && failed.failuresOf(hub, cell) == 0);
    Optional<OwnerCapacity> capacity =
        next.isEmpty() ? Optional.empty() : new Planner(node, runs).capacityOf(next.get());
    if (capacity.isPresent()) {
      String head = layout.owner(cell);
      LOG.log(
          lost ? Level.WARNING : Level.INFO,
          "Cell {0} goes from {1} to its standby {2}.",
          cell,
          head,
          capacity.get().office());
      holders.setStandbys(
          cell, Stream.concat(holders.standbys(cell, layout).stream(), Stream.of(head)).toList());
      if (lost) {
        failed.noteLoss(head, cell, isSilent(head));
      }
      failed.passOver(List.of(), cell);
      move(cell, capacity.get());
      account.hasState = true;
      account.noteAnswer();
      account.promotions += lost ? 1 : 0;
    }
  }

  /**
   * A join that is under way would begin again. And a hub that has failed may fail again, so in the
   * same run it gets only a cell that would otherwise wait, and only once.
   */
  private boolean mayHandOver(int cell) {
    CellAccount account = accounts.cells.get(cell);
    if (!account.isJoining()) {
      return account.promotions == 0;
    }
    return account.promotions <= 1
        && account.progress.percent() == 0
        && cellsOf(layout.owner(cell))
            .anyMatch(other -> other != cell && accounts.cells.get(other).isJoining());
  }

  /** Whether most of its join is still to come. A cell rests while offices sign for it. */
  private boolean keepsItsHubBusy(int cell, boolean more) {
    CellProgress progress = accounts.cells.get(cell).progress;
    return clients.get(cell).failure().isEmpty()
        && switch (progress.stage()) {
          case SIGNATURES -> true;
          case JOIN -> progress.percent() < NEARLY_JOINED_PERCENT;
          case VERIFY -> false;
          case WAITING -> more || clients.get(cell).firstUndecided() == 0;
        };
  }

  private IntStream cellsOf(String hub) {
    return IntStream.range(0, clients.size()).filter(cell -> layout.owner(cell).equals(hub));
  }

  /** Whether the head has retired, or has been of no use for too long. */
  private boolean isLost(int cell, OpenRuns.Window window, long baseRun, boolean standbyIsBusy) {
    CellAccount account = accounts.cells.get(cell);
    String head = layout.owner(cell);
    Duration away = Collections.max(List.of(standbys.absence(head), absence(cell)));
    Duration wait =
        standbys.waitIn(
            runTime(window, baseRun),
            account.promotions,
            standbyIsBusy && account.progress.failure().isEmpty());
    return !window.pool().hubs().contains(head) || away.compareTo(wait) >= 0;
  }

  private Duration runTime(OpenRuns.Window window, long baseRun) {
    Estimate estimate = layout.estimate(window);
    return baseRun == 0 ? estimate.firstRun() : estimate.night();
  }

  private void move(int cell, OwnerCapacity to) throws InterruptedException {
    if (holders.epoch(cell) != 0) {
      holders.raiseEpoch(cell, 0);
      holders.log();
    }
    new LayoutChanges(runs).noteMove(cell, layout.owner(cell), to.office());
    layout = layout.moved(cell, to, runs);
    accounts.cells.get(cell).beginAgain();
    clients.set(cell, clientOf(cell)).close();
    onChange.run();
  }

  /** For a cell without a copy, which the offices must send again. */
  private void moveIfDue(int cell, OpenRuns.Window window, CoveredCuts covered)
      throws InterruptedException {
    CellAccount account = accounts.cells.get(cell);
    String owner = layout.owner(cell);
    OpenRuns.Pool pool = window.pool();
    Duration away = absence(cell);
    // An unfit hub works on until a standby has the cell.
    boolean handsOver = account.hasState && pool.offersHubs() && pool.hubs().contains(owner);
    if ((pool.keepers().contains(owner) || handsOver)
        && (away.isZero()
            || !mayMove(cell, window)
            || away.compareTo(waitFor(owner, account, window)) < 0)) {
      return;
    }
    Predicate<String> present =
        it ->
            pool.offersHubs()
                || covered.of(window.offices().indexOf(it)).size() == window.runs().size();
    List<OwnerCapacity> best =
        new Planner(node, runs)
            .bestOf(
                pool,
                present.and(it -> !it.equals(owner)).and(clients.get(cell).reach::mayDoBetter));
    account.noteAnswer();
    if (!best.isEmpty()) {
      OwnerCapacity next =
          Collections.min(
              best,
              Comparator.comparingInt((OwnerCapacity it) -> failed.failuresOf(it.office(), cell))
                  .thenComparing(it -> layout.cellsOf(it.office()) != 0)
                  .thenComparingInt(best::indexOf));
      LOG.log(Level.WARNING, "Cell {0} moves from {1} to {2}.", cell, owner, next.office());
      if (!away.isZero()) {
        failed.noteLoss(owner, cell, isSilent(owner));
      }
      if (!pool.offersHubs()) {
        holders.setStandbys(cell, List.of());
      }
      failed.passOver(holders.standbys(cell, layout), cell);
      move(cell, next);
      history.noteMove(window.newestBegun(), cell);
    }
  }

  private Duration waitFor(String owner, CellAccount account, OpenRuns.Window window) {
    Duration resend = layout.estimate(window).firstRun();
    if (!account.hasState) {
      return node.ticks(GRACE_TICKS);
    } else if (window.pool().hubs().contains(owner)) {
      return node.ticks(Math.clamp(resend.toSeconds(), LEAST_HUB_TICKS, MOST_HUB_TICKS));
    }
    long seconds = resend.multipliedBy(WAITS_PER_RESEND).toSeconds();
    return node.ticks(Math.clamp(seconds, LEAST_WAIT_TICKS, Integer.MAX_VALUE));
  }
}
