package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.CutStatement;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.messages.OfficeStatement;
import nearjoin.join.signatures.plan.MovedWords;
import org.jspecify.annotations.Nullable;

/** What one office has told this leader: what it owes, and which of its names have died. */
final class OfficeAccount {
  final String office;
  final NamedVersions named;
  private final List<CutStatement> cuts = new ArrayList<>();

  private List<LoggedCutoff> stated = List.of();
  private long lineage;
  private long statements;

  /** The statement no longer holds, since the office has lost something. */
  boolean outdated;

  /** Null unless it is afresh, and has been asked for an interim result. */
  @Nullable Successors successors;

  OfficeAccount(String office) {
    this.office = office;
    named = new NamedVersions(office);
  }

  /**
   * Returns whether names that it has given are void. They are in another lineage, and after a
   * return to old files, with which it passes over the cuts of runs that have failed since.
   */
  boolean accept(List<LoggedCutoff> asked, OfficeStatement statement) {
    boolean another =
        !cuts.isEmpty()
            && !statement.appends()
            && statement.cuts().stream().noneMatch(cut -> cut.hash() == cuts.getLast().hash());
    if (!statement.appends()) {
      cuts.clear();
    }
    if (another) {
      named.clear();
      successors = null;
    }
    cuts.addAll(statement.cuts());
    lineage = statement.lineage();
    stated = asked;
    statements++;
    outdated = false;
    return another;
  }

  /** How many it has accepted. */
  long statements() {
    return statements;
  }

  /** Forgets the deaths that a published run holds. */
  void rebase(long baseRun) {
    successors = null;
    inForceAt(baseRun).ifPresent(base -> cuts.removeIf(cut -> cut.run() < base.run()));
    cuts.replaceAll(cut -> cut.run() <= baseRun ? cut.withoutDeaths() : cut);
  }

  /** The cuts that the office has logged for the open runs. */
  List<LoggedCutoff> cutsIn(OpenRuns.Window window) {
    List<LoggedCutoff> logged = new ArrayList<>();
    for (OpenRuns.Run run : window.runs()) {
      Optional.ofNullable(run.cutoffs().get(office))
          .ifPresent(it -> logged.add(new LoggedCutoff(run.number(), it)));
    }
    return logged;
  }

  /**
   * Those of them that its statement covers, each under its run's order. A cut with no write and no
   * amendment since the last needs no other.
   */
  List<LoggedCutoff> coveredOf(List<LoggedCutoff> logged, Amendments amendments) {
    return stated.isEmpty()
        ? List.of()
        : logged.stream()
            .takeWhile(
                cut ->
                    cut.run() > stated.getLast().run()
                        ? cut.position().equals(stated.getLast().position())
                        : stated.contains(cut))
            .takeWhile(cut -> isUnder(cuts, cut.run(), amendments.orderAt(cut.run())))
            .toList();
  }

  /**
   * It includes the cuts of later runs that have failed. The owner may have their batches already,
   * and would take any earlier hash for that of another chain.
   */
  Assignment.Owed owed(int cell, List<LoggedCutoff> covered) {
    if (covered.isEmpty()) {
      return Assignment.Owed.UNKNOWN;
    }
    SortedSet<Long> runs = new TreeSet<>();
    covered.forEach(cut -> runs.add(cut.run()));
    cuts.forEach(cut -> runs.add(cut.run()));

    List<Assignment.Head> heads = new ArrayList<>();
    for (long run : runs.tailSet(covered.getFirst().run())) {
      long hash = inForceAt(run).orElseThrow().heads()[cell];
      if (!heads.isEmpty() && heads.getLast().hash() == hash) {
        heads.removeLast();
      }
      heads.add(new Assignment.Head(run, hash));
    }
    return new Assignment.Owed(lineage, heads);
  }

  /** Whether an office's statements, oldest first, have a run under this order. */
  static boolean isUnder(List<CutStatement> cuts, long run, MovedWords order) {
    return inForceAt(cuts, run).filter(cut -> cut.order() == order.digest()).isPresent();
  }

  Optional<CutStatement> inForceAt(long run) {
    return inForceAt(cuts, run);
  }

  private static Optional<CutStatement> inForceAt(List<CutStatement> cuts, long run) {
    return cuts.reversed().stream().filter(cut -> cut.run() <= run).findFirst();
  }

  List<CutStatement> cuts() {
    return List.copyOf(cuts);
  }

  boolean hasCut(long hash) {
    return cuts.stream().anyMatch(cut -> cut.hash() == hash);
  }

  CutStatement first() {
    return cuts.getFirst();
  }

  Optional<CutStatement> last() {
    return inForceAt(Long.MAX_VALUE);
  }

  /**
   * Whether the office's records in the base result are void, since it names them otherwise now.
   */
  boolean isAfresh(Baseline base) {
    return !cuts.isEmpty()
        && inForceAt(base.run()).filter(it -> it.hash() == base.cutOf(office)).isEmpty();
  }

  boolean isDeadBy(long name, long run) {
    for (CutStatement cut : cuts) {
      if (cut.run() <= run && cut.deaths().contains(name)) {
        return true;
      }
    }
    return false;
  }

  /** Cut by cut. */
  LongStream deadBy(long run) {
    return cuts.stream()
        .filter(cut -> cut.run() <= run)
        .flatMapToLong(cut -> cut.deaths().stream());
  }

  /** See {@link HeapBudget}. */
  long heapBytes() {
    return named.heapBytes() + cuts.stream().mapToLong(cut -> cut.deaths().heapBytes()).sum();
  }

  /** A name is the sequence number of a version, which no earlier cut had. */
  boolean isAliveAt(long name, LoggedCutoff cut) {
    return name <= cut.position().sequence() && !isDeadBy(name, cut.run());
  }
}
