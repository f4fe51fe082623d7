package nearjoin.join.signatures.leader;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.Join;
import nearjoin.join.OpenRuns;
import nearjoin.join.OverlappingJoin;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.messages.Cut;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.records.tokens.Rule;
import nearjoin.results.ResultDelta;

/** Works on the open runs under one plan and one set of offices, until one of them is complete. */
final class LeaderSession implements AutoCloseable {
  /** An interim result is made once nothing has happened for this long. */
  private static final int INTERIM_AFTER_TICKS = 3;

  /** Owners do not wait for an office whose cutoff comes this long after the last. */
  private static final int CUTOFF_GAP_TICKS = 2;

  private final SignatureContext node;
  private final OpenRuns runs;
  private final ComputePool cores;
  private final Baseline base;
  private final Accounts accounts;
  private final Timeline timeline;
  private final Mailbox mailbox = new Mailbox();
  private final Statements statements;
  private final Cells cells;
  private final Naming naming;
  private OpenRuns.Window window;

  /** For each office, the cuts of the open runs that its statement covers. */
  private List<List<Cut>> covered = List.of();

  private boolean changedSinceInterim = true;
  private List<Object> lackedByInterim = List.of();
  private long cutoffNanos = System.nanoTime();
  private long busyNanos = System.nanoTime();

  LeaderSession(
      SignatureContext node,
      OpenRuns runs,
      ComputePool cores,
      Baseline base,
      Layout layout,
      Accounts accounts,
      Timeline timeline,
      OpenRuns.Window window) {
    this.node = node;
    this.runs = runs;
    this.cores = cores;
    this.base = base;
    this.accounts = accounts;
    this.timeline = timeline;
    this.window = window;
    naming = new Naming(node, mailbox, accounts, base, this::noteChange);
    statements = new Statements(node, mailbox, accounts, base, this::noteChange);
    cells = new Cells(node, runs, mailbox, accounts, layout, this::noteChange);
  }

  /** Empty if the offices have changed, or the records have outgrown the plan. */
  Optional<OverlappingJoin.Completed> run() throws InterruptedException {
    while (readWindow()) {
      statements.ask(cells.layout(), window);
      boolean more = !statements.isQuiet() || areCutoffsComing();
      cells.follow(window, base, covered, more);
      boolean ownersRest = !more && cells.areAtRest();
      if (ownersRest) {
        naming.ask(window.runs().getFirst().number(), covered);
      }
      OptionalInt complete = completeRun();
      if (complete.isPresent()) {
        return Optional.of(complete(complete.getAsInt()));
      }
      boolean rests = ownersRest && naming.isAtRest() && !statements.isWorking();
      report(rests, more);
      offerInterim(ownersRest && naming.isAtRest());
      mailbox.drain(node.ticks(1).dividedBy(rests ? 2 : 10));
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    statements.close();
    cells.close();
    naming.close();
  }

  private boolean readWindow() {
    OpenRuns.Window now = runs.window();
    if (!now.offices().equals(window.offices()) || !Planner.fits(cells.layout(), now)) {
      return false;
    }
    if (now.runs().getLast().cutoffs().size() != window.runs().getLast().cutoffs().size()) {
      cutoffNanos = System.nanoTime();
    }
    window = now;
    List<List<Cut>> before = covered;
    covered = accounts.offices.stream().map(office -> office.coveredIn(now)).toList();
    if (!covered.equals(before)) {
      noteChange();
    }
    return true;
  }

  private boolean areCutoffsComing() {
    int logged = window.runs().getLast().cutoffs().size();
    return logged == 0
        || (logged < covered.size()
            && System.nanoTime() - cutoffNanos < node.ticks(CUTOFF_GAP_TICKS).toNanos());
  }

  private void noteChange() {
    naming.outdate();
    changedSinceInterim = true;
  }

  /**
   * The index of the run to publish: the newest that is complete, or an older one asked by hand.
   */
  private OptionalInt completeRun() {
    OptionalInt newest = OptionalInt.empty();
    for (int i = 0; i < window.runs().size(); i++) {
      if (isComplete(i)) {
        newest = OptionalInt.of(i);
        if (!window.runs().get(i).scheduled()) {
          break;
        }
      }
    }
    return newest;
  }

  private boolean isComplete(int index) {
    return window.runs().get(index).number() < cells.firstUndecided()
        && IntStream.range(0, covered.size())
            .allMatch(
                office ->
                    index < covered.get(office).size()
                        && naming.hasAll(office, covered.get(office).get(index)));
  }

  private OverlappingJoin.Completed complete(int index) throws InterruptedException {
    long run = window.runs().get(index).number();
    runs.report(
        new OpenRuns.Standing(
            timeline.reach(Timeline.Phase.RESULT).toString(),
            "",
            cells.layout().ownerNames(),
            Map.of()));
    ResultDelta delta = delta(covered.stream().map(cuts -> cuts.subList(0, index + 1)).toList());
    Map<String, Long> cuts = new TreeMap<>();
    accounts.offices.forEach(it -> cuts.put(it.office, it.inForceAt(run).orElseThrow().hash()));
    PublishedState state =
        new PublishedState(
            SampleRequest.digestOf(window.settings()),
            cuts,
            accounts.cells.stream().map(CellAccount::mark).toList());
    Map<String, String> notes = notes(cuts);
    accounts.noteCompleted(run, window);
    return new OverlappingJoin.Completed(run, new Join.Outcome(delta, state.encode(), notes));
  }

  private ResultDelta delta(List<List<Cut>> cuts) throws InterruptedException {
    return cores.compute(new DeltaBuilder(accounts, base, cuts)::build);
  }

  private void offerInterim(boolean rests) throws InterruptedException {
    if (!rests) {
      busyNanos = System.nanoTime();
    }
    if (System.nanoTime() - busyNanos < node.ticks(INTERIM_AFTER_TICKS).toNanos()) {
      return;
    }
    SortedMap<String, Long> behind = new TreeMap<>();
    SortedSet<String> lacking = new TreeSet<>(cells.awaited().keySet());
    for (int office = 0; office < covered.size(); office++) {
      List<Cut> cuts = covered.get(office);
      String name = accounts.offices.get(office).office;
      if (cuts.size() < window.runs().size()) {
        behind.put(name, cuts.isEmpty() ? base.run() : cuts.getLast().run());
      }
      if (behind.containsKey(name) || naming.owes(office)) {
        lacking.add(name);
      }
    }
    SortedMap<Integer, String> lackingCells = cells.lacking(window.runs().getLast().number());
    List<Object> lacks = List.of(lacking, lackingCells, window.runs().getLast().number());
    if (changedSinceInterim || !lacks.equals(lackedByInterim)) {
      runs.publishInterim(
          new OpenRuns.Interim(
              window.runs().getLast().number(),
              Map.of(Rule.NONE, delta(covered)),
              behind,
              List.copyOf(lacking),
              lackingCells));
      changedSinceInterim = false;
      lackedByInterim = lacks;
      busyNanos = System.nanoTime();
    }
  }

  private void report(boolean rests, boolean more) {
    Map<String, String> awaited = new TreeMap<>(naming.awaited());
    awaited.putAll(cells.awaited());
    awaited.putAll(statements.awaited());
    Timeline.Phase earliest =
        accounts.cells.stream()
            .map(
                cell -> Timeline.phaseOf(cell.progress.stage(), cell.firstUndecided() > 0 && !more))
            .min(Comparator.naturalOrder())
            .orElseThrow();
    boolean uncut = window.runs().getLast().cutoffs().size() < covered.size();
    Timeline.Phase phase =
        timeline.reach(
            window.runs().getLast().cutoffs().isEmpty()
                ? Timeline.Phase.CUTOFF
                : statements.isWorking() ? Timeline.Phase.SIGNATURES : earliest);
    String detail = Timeline.detail(cells.layout(), accounts, window, base.run() == 0);
    runs.report(
        new OpenRuns.Standing(
            (rests && uncut ? Timeline.Phase.CUTOFF : phase).toString(),
            detail,
            cells.layout().ownerNames(),
            awaited));
  }

  private Map<String, String> notes(Map<String, Long> cuts) {
    Map<String, String> notes = new TreeMap<>();
    notes.put(
        "mode",
        base.run() == 0
            ? "from nothing: " + base.whyNothing()
            : cuts.equals(base.state().cuts()) ? "nothing changed" : "changes only");
    long afresh = accounts.offices.stream().filter(it -> it.isAfresh(base)).count();
    if (base.run() != 0 && afresh > 0) {
      notes.put("offices_afresh", String.valueOf(afresh));
    }
    List<CellProgress.Counts> counts =
        accounts.cells.stream().map(cell -> cell.progress.counts()).toList();
    notes.put("cells", String.valueOf(counts.size()));
    notes.put(
        "signatures",
        String.valueOf(counts.stream().mapToLong(CellProgress.Counts::signatures).sum()));
    notes.put(
        "largest_cell",
        String.valueOf(
            counts.stream().mapToLong(CellProgress.Counts::signatures).max().orElseThrow()));
    notes.put(
        "candidates",
        String.valueOf(counts.stream().mapToLong(CellProgress.Counts::candidates).sum()));
    notes.put(
        "crowded", String.valueOf(counts.stream().mapToLong(CellProgress.Counts::crowded).sum()));
    notes.put("estimate", Timeline.describe(cells.layout().estimate(Planner.records(window))));
    timeline.reach(Timeline.Phase.RESULT);
    notes.put("phase_times", timeline.phaseTimes());
    notes.put("slowest_offices", Timeline.slowest(statements.times()));
    return notes;
  }
}
