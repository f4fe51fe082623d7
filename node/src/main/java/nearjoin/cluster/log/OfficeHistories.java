package nearjoin.cluster.log;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.records.store.Positions;

/**
 * What the run log knows of each office's writes: the positions that its history must pass, its
 * branches, and the losses that were accepted. The fields are those of a {@link LogState}, whose
 * stored form and digest have them at the top.
 */
public final class OfficeHistories {
  private final Map<String, BranchPosition> positions;
  private final Map<String, BranchPosition> displaced;
  private final Map<String, KnownBranches> branches;
  private final List<AcceptedLoss> losses;
  private final int clusterVersion;

  OfficeHistories(
      Map<String, BranchPosition> positions,
      Map<String, BranchPosition> displaced,
      Map<String, KnownBranches> branches,
      List<AcceptedLoss> losses,
      int clusterVersion) {
    this.positions = positions;
    this.displaced = displaced;
    this.branches = branches;
    this.losses = losses;
    this.clusterVersion = clusterVersion;
  }

  /** The furthest point through which the office's history is known to have passed. */
  public Optional<BranchPosition> logged(String office) {
    return Optional.ofNullable(positions.get(office));
  }

  /**
   * The point that was logged until a restore of the voters replaced it. Neither stands for the
   * other, since the history may have forked, so the office must pass both until its next cutoff.
   */
  public Optional<BranchPosition> displaced(String office) {
    return Optional.ofNullable(displaced.get(office));
  }

  /** Both of those, the latest first. */
  public List<BranchPosition> mustPass(String office) {
    return Stream.concat(logged(office).stream(), displaced(office).stream())
        .sorted(BranchPosition.ORDER.reversed())
        .toList();
  }

  public KnownBranches branches(String office) {
    return branches.getOrDefault(office, KnownBranches.NONE);
  }

  /** Only an accepted loss takes a position back, or into another incarnation. */
  void advance(String office, Position reached, long branch) {
    positions.merge(
        office,
        stored(reached, branch),
        (known, next) ->
            known.incarnation() == next.incarnation() && known.sequence() < next.sequence()
                ? next
                : known);
  }

  void cutOff(String office, Position cutoff, long branch) {
    displaced.remove(office);
    advance(office, cutoff, branch);
  }

  void noteBranches(String office, List<Branch> told) {
    long logged = logged(office).map(BranchPosition::branch).orElse(Branch.NONE);
    branches.put(office, branches(office).with(told, logged));
  }

  /** Returns false, and changes nothing, if the loss has been accepted before. */
  boolean acceptLoss(Entry.AcceptLoss entry) {
    AcceptedLoss loss = entry.loss();
    String office = loss.office();
    int incarnation = logged(office).map(BranchPosition::incarnation).orElse(-1);
    if (incarnation >= loss.incarnation()) {
      return false;
    }
    if (clusterVersion >= Release.THIRD_VERSION) {
      entry.earlier().stream().filter(it -> it.incarnation() > incarnation).forEach(losses::add);
    }
    losses.add(loss);
    positions.put(office, stored(entry.surviving().position(), entry.surviving().branch()));
    displaced.computeIfPresent(
        office, (_, lodged) -> lodged.incarnation() < loss.incarnation() ? null : lodged);
    return true;
  }

  OfficeHistories copy() {
    return new OfficeHistories(
        new TreeMap<>(positions),
        new TreeMap<>(displaced),
        new TreeMap<>(branches),
        List.copyOf(losses),
        clusterVersion);
  }

  /** Keeps what the log knew before a backup's state took its place. */
  void keepFrom(OfficeHistories before) {
    if (clusterVersion < Release.SECOND_VERSION) {
      return;
    }
    for (Map.Entry<String, BranchPosition> lodged : before.positions.entrySet()) {
      if (logged(lodged.getKey()).map(it -> mayLack(it, lodged.getValue())).orElse(true)) {
        displaced.put(lodged.getKey(), lodged.getValue());
      }
    }
    before.branches.forEach((office, known) -> noteBranches(office, known.all()));
  }

  /** Whether a history that passes the restored position need not pass the other. */
  private static boolean mayLack(BranchPosition restored, BranchPosition other) {
    return Positions.precedes(restored.position(), other.position())
        || (restored.incarnation() == other.incarnation()
            && other.branch() != Branch.NONE
            && other.branch() != restored.branch());
  }

  /** Voters of an earlier release drop the branch, and all must have the same state. */
  private BranchPosition stored(Position position, long branch) {
    return new BranchPosition(
        position, clusterVersion >= Release.THIRD_VERSION ? branch : Branch.NONE);
  }
}
