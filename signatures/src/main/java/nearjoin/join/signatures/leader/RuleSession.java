package nearjoin.join.signatures.leader;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.results.ResultDelta;

/** The leader's dealings with offices and owners under one rule and its plan. */
final class RuleSession implements AutoCloseable {
  final String rule;
  final Baseline base;
  final Accounts accounts;
  final Amendments amendments;
  final CoveredCuts coveredCuts;
  final Statements statements;
  final Cells cells;
  final IdFetcher idFetcher;
  final SuccessorFetcher successors;
  final PlanRenewal renewal;
  private final RuleRuns runs;
  private final Amender amender;

  /** Only for a rule that starts from nothing. */
  private final Optional<FormerRule> former;

  /** For each office, the cuts of the open runs that its statement covers. */
  List<List<LoggedCutoff>> covered = List.of();

  boolean changedSinceInterim = true;

  RuleSession(
      SignatureContext node,
      RuleRuns runs,
      Mailbox mailbox,
      Baseline base,
      Layout layout,
      Accounts accounts,
      long liveSlots) {
    this.runs = runs;
    this.base = base;
    this.accounts = accounts;
    rule = runs.rule().rule();
    renewal = new PlanRenewal(runs);
    former = base.run() == 0 ? FormerRule.of(runs.all(), runs.rule()) : Optional.empty();
    idFetcher = new IdFetcher(node, runs, mailbox, accounts, base, this::noteChange);
    successors =
        new SuccessorFetcher(node, mailbox, accounts, base, () -> changedSinceInterim = true);
    amendments = new Amendments(runs, layout.plan().digest());
    coveredCuts = new CoveredCuts(accounts, base, amendments);
    amender = new Amender(node, mailbox, accounts, base, amendments, layout.plan().digest());
    statements =
        new Statements(node, mailbox, accounts, base, amendments, liveSlots, this::noteChange);
    cells = new Cells(node, runs, mailbox, accounts, layout, liveSlots, this::noteChange);
  }

  LayoutChanges layoutChanges() {
    return new LayoutChanges(runs);
  }

  boolean fits(OpenRuns.Window window) {
    return Planner.fits(cells.layout(), renewal, runs.narrow(window));
  }

  /** Returns whether the plan may be about to be amended. */
  boolean amend(OpenRuns.Window window, boolean cutoffsAreComing) throws InterruptedException {
    return amender.step(runs.narrow(window), cutoffsAreComing);
  }

  /** All rules wait for an amendment, so that their requests to an office still travel together. */
  void askOffices(OpenRuns.Window window, boolean amending) {
    List<List<LoggedCutoff>> before = covered;
    covered = coveredCuts.update(window);
    if (!covered.equals(before)) {
      noteChange();
    }
    if (!amending) {
      statements.ask(cells.layout(), runs.narrow(window), coveredCuts);
    }
  }

  /** Takes the run's index among the open ones. */
  boolean isComplete(long run, int index) {
    return run < cells.firstUndecided()
        && IntStream.range(0, covered.size())
            .allMatch(
                office ->
                    index < covered.get(office).size()
                        && idFetcher.hasAll(office, covered.get(office).get(index)));
  }

  /** The run as of which an interim result has an office that has reached no open one, or 0. */
  long interimBase() {
    return former.map(it -> it.base().run()).orElse(base.run());
  }

  /**
   * How many of the open runs an interim result can have the office as of. One that is afresh stays
   * as of the base until it has said which of its published pairs still hold.
   */
  int reachedBy(int office, boolean ownersAwaitIt) {
    if (successors.isOwedBy(accounts.offices.get(office))) {
      return 0;
    }
    List<LoggedCutoff> own = covered.get(office);
    if (interimBase() == 0) {
      return own.size();
    }
    // A corrected record's published pair would go before its new one is verified and named.
    long undecided = ownersAwaitIt ? cells.firstUndecided() : Long.MAX_VALUE;
    return (int)
        own.stream()
            .takeWhile(cut -> cut.run() < undecided && idFetcher.hasAll(office, cut))
            .count();
  }

  /** Takes the run's index among the open ones. */
  ResultDelta completeDelta(int index) {
    BaseNames names = BaseNames.inCompleteRun(accounts, base);
    return new DeltaBuilder(accounts, base, names, cuts(_ -> index + 1)).build();
  }

  /** With each office as of so many of the open runs. */
  ResultDelta interimDelta(int[] reached) {
    List<List<LoggedCutoff>> cuts = cuts(office -> reached[office]);
    ResultDelta delta =
        new DeltaBuilder(accounts, base, BaseNames.inInterim(accounts, base, cuts), cuts).build();
    List<String> offices = accounts.offices.stream().map(it -> it.office).toList();
    Set<String> absent =
        IntStream.range(0, reached.length)
            .filter(it -> reached[it] == 0)
            .mapToObj(offices::get)
            .collect(Collectors.toSet());
    return former.map(it -> it.withPairsOf(absent, offices, delta)).orElse(delta);
  }

  static Map<String, ResultDelta> byRule(
      List<RuleSession> sessions, Function<RuleSession, ResultDelta> delta) {
    return sessions.stream().collect(Collectors.toMap(it -> it.rule, delta));
  }

  PublishedState stateAt(long run) {
    Map<String, Long> cuts = new TreeMap<>();
    accounts.offices.forEach(it -> cuts.put(it.office, it.inForceAt(run).orElseThrow().hash()));
    return new PublishedState(
        SampleRequest.digestOf(runs.rule()),
        cuts,
        accounts.cells.stream().map(CellAccount::mark).toList());
  }

  @Override
  public void close() {
    amender.close();
    statements.close();
    cells.close();
    idFetcher.close();
    successors.close();
  }

  private List<List<LoggedCutoff>> cuts(IntUnaryOperator reached) {
    return IntStream.range(0, covered.size())
        .mapToObj(office -> covered.get(office).subList(0, reached.applyAsInt(office)))
        .toList();
  }

  private void noteChange() {
    idFetcher.outdate();
    changedSinceInterim = true;
  }
}
