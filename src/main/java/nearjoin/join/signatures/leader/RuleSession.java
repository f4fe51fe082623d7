package nearjoin.join.signatures.leader;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
  final Statements statements;
  final Cells cells;
  final IdFetcher idFetcher;
  private final RuleRuns runs;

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
    idFetcher = new IdFetcher(node, mailbox, accounts, base, this::noteChange);
    statements = new Statements(node, mailbox, accounts, base, liveSlots, this::noteChange);
    cells = new Cells(node, runs, mailbox, accounts, layout, this::noteChange);
  }

  boolean fits(OpenRuns.Window window) {
    return Planner.fits(cells.layout(), runs.narrow(window));
  }

  void askOffices(OpenRuns.Window window) {
    List<List<LoggedCutoff>> before = covered;
    covered = accounts.offices.stream().map(office -> office.coveredIn(window)).toList();
    if (!covered.equals(before)) {
      noteChange();
    }
    statements.ask(cells.layout(), window);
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

  /** By rule, with each office as of so many of the open runs. */
  static Map<String, ResultDelta> deltas(List<RuleSession> sessions, int[] reached) {
    return sessions.stream().collect(Collectors.toMap(it -> it.rule, it -> it.delta(reached)));
  }

  private ResultDelta delta(int[] reached) {
    List<List<LoggedCutoff>> cuts =
        IntStream.range(0, reached.length)
            .mapToObj(office -> covered.get(office).subList(0, reached[office]))
            .toList();
    return new DeltaBuilder(accounts, base, cuts).build();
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
    statements.close();
    cells.close();
    idFetcher.close();
  }

  private void noteChange() {
    idFetcher.outdate();
    changedSinceInterim = true;
  }
}
