package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.CopyReport;

/**
 * One look at the hubs, which says for each cell in turn where its copies belong. A copy that is no
 * longer wanted stays until the wanted ones are whole.
 */
final class StandbyChoice {
  /**
   * A cell's standbys.
   *
   * @param successor one that is to be the head, and has all that the present head has committed
   */
  record Choice(List<String> standbys, Optional<String> successor) {}

  private final OpenRuns.Pool pool;
  private final Layout layout;
  private final Holders holders;
  private final HubReports reports;
  private final Duration lostAfter;

  /** How many cells each hub heads, once the moves that were chosen so far are made. */
  private final Map<String, Integer> loads = new HashMap<>();

  StandbyChoice(
      OpenRuns.Pool pool, Layout layout, Holders holders, HubReports reports, Duration lostAfter) {
    this.pool = pool;
    this.layout = layout;
    this.holders = holders;
    this.reports = reports;
    this.lostAfter = lostAfter;
    cells().forEach(cell -> loads.merge(layout.owner(cell), 1, Integer::sum));
  }

  Choice of(int cell) {
    String head = layout.owner(cell);
    List<String> present = standbysOf(cell).stream().filter(pool.hubs()::contains).toList();
    if (!pool.offersHubs()
        || reports.of(head).isEmpty()
        || pool.hubs().stream().anyMatch(reports::isAwaited)) {
      return new Choice(present, Optional.empty());
    }
    Predicate<String> near = hub -> pool.areNeighbours(head, hub);
    Optional<String> successor =
        pool.keepers().contains(head)
            ? best(cell, near.and(hub -> loadOf(hub) + 1 < loadOf(head)))
            : best(cell, near).or(() -> best(cell, near.negate()));
    successor.ifPresent(
        hub -> {
          loads.merge(head, -1, Integer::sum);
          loads.merge(hub, 1, Integer::sum);
        });
    Set<String> wanted = new TreeSet<>();
    successor.or(() -> best(cell, near)).ifPresent(wanted::add);
    if (pool.copiesAtTwoSites()) {
      best(cell, near.negate()).ifPresent(wanted::add);
    }
    if (wanted.isEmpty() || !wanted.stream().allMatch(hub -> isLevel(hub, cell))) {
      present.stream()
          .filter(near.or(_ -> pool.copiesAtTwoSites() || !wanted.isEmpty()))
          .toList()
          .forEach(wanted::add);
    }
    return new Choice(List.copyOf(wanted), successor.filter(hub -> isLevel(hub, cell)));
  }

  /**
   * One that has the copy, or has begun it. Or else one with few copies, and fewest of this head's,
   * so that a lost hub's cells go to different neighbours.
   */
  private Optional<String> best(int cell, Predicate<String> placed) {
    String head = layout.owner(cell);
    List<String> ring =
        pool.hubs().stream()
            .filter(placed.and(pool.candidates()::contains).or(head::equals))
            .toList();
    // If all heads look equally far along a ring, each hub gets one copy. Rules differ in how far.
    int first =
        ring.indexOf(head)
            + 1
            + Math.floorMod(layout.plan().digest(), Math.max(1, ring.size() - 1));
    return ring.stream()
        .filter(hub -> !hub.equals(head) && canHold(hub, cell))
        .min(
            Comparator.comparing((String hub) -> !standbysOf(cell).contains(hub))
                .thenComparing(hub -> commitOf(hub, cell).isEmpty())
                .thenComparingLong(
                    hub -> copiesOn(hub).filter(it -> layout.owner(it).equals(head)).count())
                .thenComparingLong(hub -> copiesOn(hub).count() + loadOf(hub))
                .thenComparingInt(hub -> Math.floorMod(ring.indexOf(hub) - first, ring.size())));
  }

  private boolean canHold(String hub, int cell) {
    if (standbysOf(cell).contains(hub)) {
      return reports.absence(hub).compareTo(lostAfter) < 0
          && reports.of(hub, cell).filter(CopyReport.Cell::full).isEmpty();
    }
    long promised =
        copiesOn(hub).filter(it -> commitOf(hub, it).isEmpty()).mapToLong(this::bytesOf).sum();
    // As a first run begins, a hub that is slow to fetch the plan must not lose its place.
    boolean isNew = commitOf(layout.owner(cell), cell).filter(it -> it.baseRun() > 0).isEmpty();
    return reports
        .of(hub)
        .map(it -> it.roomBytes() > promised + bytesOf(cell))
        .orElse(isNew && reports.absence(hub).compareTo(lostAfter) < 0);
  }

  private boolean isLevel(String hub, int cell) {
    Optional<Long> held = commitOf(hub, cell).map(CopyReport.Commit::manifestHash);
    return held.isPresent()
        && held.equals(commitOf(layout.owner(cell), cell).map(CopyReport.Commit::manifestHash));
  }

  private long bytesOf(int cell) {
    return commitOf(layout.owner(cell), cell).map(CopyReport.Commit::bytes).orElse(0L);
  }

  private Optional<CopyReport.Commit> commitOf(String hub, int cell) {
    return reports.of(hub, cell).flatMap(CopyReport.Cell::commit);
  }

  private int loadOf(String hub) {
    return loads.getOrDefault(hub, 0);
  }

  private IntStream copiesOn(String hub) {
    return cells().filter(cell -> standbysOf(cell).contains(hub));
  }

  private List<String> standbysOf(int cell) {
    return holders.standbys(cell, layout);
  }

  private IntStream cells() {
    return IntStream.range(0, layout.plan().cells());
  }
}
