package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.CopyOrders;
import nearjoin.join.signatures.messages.CopyReport;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.SignatureContext;

/** Keeps each cell that a hub heads on another hub too, and says when that is to take over. */
final class Standbys implements AutoCloseable {
  /** A hub that is silent for so long counts as lost. Being wrong costs no office a resend. */
  private static final int LOST_TICKS = 6;

  /** But a long run would do much work again, so its heads get one part in so many of its time, */
  private static final int RUN_TIME_PER_WAIT = 20;

  /** up to this, which leaves the rest of a minute for the promotion itself. */
  private static final int MOST_WAIT_TICKS = 55;

  /** The wait doubles with each promotion, so a cell that no hub can hold does not race around. */
  private static final int MOST_DOUBLINGS = 8;

  /** A standby that may have the only copy is waited for long enough to restart. */
  private static final int RESTART_TICKS = 30;

  private final SignatureContext node;
  private final Holders holders;
  private final HubReports reports;
  private final Map<Integer, String> successors = new HashMap<>();

  Standbys(SignatureContext node, Mailbox mailbox, Accounts accounts, Holders holders) {
    this.node = node;
    this.holders = holders;
    reports = new HubReports(node, mailbox, accounts.hubsMissedSinceNanos);
  }

  /** Logs the epochs and standbys that the hubs' reports call for. */
  void review(Layout layout, OpenRuns.Pool pool, Duration run) throws InterruptedException {
    reports.look();
    successors.clear();
    StandbyChoice choices =
        new StandbyChoice(pool, layout, holders, reports, waitIn(run, 0, false));
    for (int cell = 0; cell < layout.plan().cells(); cell++) {
      if (!pool.hubs().isEmpty() && holders.epoch(cell) < Math.max(1, reports.highestEpoch(cell))) {
        holders.raiseEpoch(cell, reports.highestEpoch(cell));
      }
      StandbyChoice.Choice choice = choices.of(cell);
      holders.setStandbys(cell, choice.standbys());
      if (choice.successor().isPresent()) {
        successors.put(cell, choice.successor().get());
      }
    }
    holders.log();
  }

  void tell(Layout layout, OpenRuns.Window window, Baseline base, boolean atRest) {
    CopyLimits limits = new CopyLimits(layout, window, base);
    OpenRuns.Pool pool = window.pool();
    List<CopyOrders.Cell> cells = new ArrayList<>();
    for (int cell = 0; cell < layout.plan().cells(); cell++) {
      SortedMap<String, Long> tickets = new TreeMap<>();
      for (String hub : holders.standbys(cell, layout)) {
        tickets.put(hub, reports.of(hub, cell).map(CopyReport.Cell::ticket).orElse(0L));
      }
      String head = layout.owner(cell);
      List<String> remote =
          tickets.keySet().stream().filter(hub -> !pool.areNeighbours(head, hub)).toList();
      cells.add(
          new CopyOrders.Cell(
              holders.epoch(cell),
              head,
              pool.unerased().contains(head),
              tickets,
              remote,
              limits.of(cell, tickets.size())));
    }
    reports.ask(
        pool.hubs(),
        new CopyOrders(window.newestBegun(), base.run(), layout.plan().digest(), cells),
        atRest);
  }

  /** Whether the cell's hubs have yet to say what they hold, which may call for another head. */
  boolean areAwaited(int cell, Layout layout, OpenRuns.Pool pool) {
    List<String> standbys = holders.standbys(cell, layout);
    return !standbys.isEmpty()
        && pool.hubs().stream()
            .filter(hub -> standbys.contains(hub) || hub.equals(layout.owner(cell)))
            .anyMatch(reports::isAwaited);
  }

  /** The standby to which a head that works is to hand the cell over now. */
  Optional<String> successor(int cell) {
    return Optional.ofNullable(successors.get(cell));
  }

  Duration absence(String hub) {
    return reports.absence(hub);
  }

  /**
   * How long a head may be away, in a run of this length, before its standby takes over. A hub
   * joins its cells in turn, so while the standby is busy, a head that returns would be the sooner
   * done.
   */
  Duration waitIn(Duration run, int earlierPromotions, boolean standbyIsBusy) {
    int ticks = Math.clamp(run.toSeconds() / RUN_TIME_PER_WAIT, LOST_TICKS, MOST_WAIT_TICKS);
    int doubled = ticks << Math.min(earlierPromotions, MOST_DOUBLINGS);
    return node.ticks(standbyIsBusy ? Math.max(doubled, MOST_WAIT_TICKS) : doubled);
  }

  /**
   * The standby with the latest copy that the open runs can build on, and if it can a near one, and
   * then a free one.
   */
  Optional<String> withBestCopy(
      int cell,
      Layout layout,
      OpenRuns.Pool pool,
      long baseRun,
      Predicate<String> wanted,
      Predicate<String> busy) {
    // Each report is read once, since it may lapse at any moment.
    return holders.standbys(cell, layout).stream()
        .filter(wanted)
        .flatMap(hub -> copiedBase(hub, cell, baseRun).map(base -> Map.entry(hub, base)).stream())
        .max(
            Map.Entry.<String, Long>comparingByValue()
                .thenComparing(it -> pool.areNeighbours(it.getKey(), layout.owner(cell)))
                .thenComparing(it -> !busy.test(it.getKey())))
        .map(Map.Entry::getKey);
  }

  /** See {@link Assignment#copiedBase}. A standby that has only just gone may have any copy. */
  OptionalLong copiedBase(int cell, Layout layout, long baseRun, Predicate<String> wanted) {
    return holders.standbys(cell, layout).stream()
        .filter(wanted)
        .flatMap(
            hub ->
                hasYetToTell(hub, cell) ? Stream.of(0L) : copiedBase(hub, cell, baseRun).stream())
        .mapToLong(Long::longValue)
        .max();
  }

  @Override
  public void close() {
    reports.close();
  }

  private boolean hasYetToTell(String hub, int cell) {
    return reports.of(hub, cell).isEmpty()
        && reports.absence(hub).compareTo(node.ticks(RESTART_TICKS)) < 0;
  }

  /** A copy of a later base than the leader's, as after a restore, is of no use. */
  private Optional<Long> copiedBase(String hub, int cell, long baseRun) {
    return reports
        .of(hub, cell)
        .flatMap(CopyReport.Cell::commit)
        .map(CopyReport.Commit::baseRun)
        .filter(it -> it <= baseRun);
  }
}
