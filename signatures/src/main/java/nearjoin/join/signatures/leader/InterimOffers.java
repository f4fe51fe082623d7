package nearjoin.join.signatures.leader;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.results.ResultDelta;

/** Offers auditors what is verified so far, whenever the work has come to rest without an end. */
final class InterimOffers {
  /** An interim result is made once nothing has happened for this long. */
  private static final int AFTER_TICKS = 3;

  private final SignatureContext node;
  private final OpenRuns runs;
  private final ComputePool cores;
  private final List<RuleSession> rules;
  private List<Object> lackedByLast = List.of();
  private long busyNanos = System.nanoTime();

  InterimOffers(SignatureContext node, OpenRuns runs, ComputePool cores, List<RuleSession> rules) {
    this.node = node;
    this.runs = runs;
    this.cores = cores;
    this.rules = rules;
  }

  void offerIfDue(OpenRuns.Window window, boolean rests) throws InterruptedException {
    if (rests) {
      rules.forEach(rule -> rule.successors.ask(rule.covered));
    }
    if (!rests || !rules.stream().allMatch(rule -> rule.successors.isAtRest())) {
      busyNanos = System.nanoTime();
    }
    if (System.nanoTime() - busyNanos < node.ticks(AFTER_TICKS).toNanos()) {
      return;
    }
    long run = window.runs().getLast().number();
    long baseRun = rules.stream().mapToLong(RuleSession::interimBase).max().orElseThrow();
    SortedMap<String, Long> behind = new TreeMap<>();
    SortedSet<String> lacking = new TreeSet<>();
    rules.forEach(rule -> lacking.addAll(rule.cells.awaited().keySet()));
    int[] reached =
        IntStream.range(0, window.offices().size())
            .map(office -> reachedBy(office, lacking.contains(window.offices().get(office))))
            .toArray();
    for (int office = 0; office < reached.length; office++) {
      String name = window.offices().get(office);
      if (reached[office] < window.runs().size()) {
        behind.put(
            name, reached[office] == 0 ? baseRun : window.runs().get(reached[office] - 1).number());
      }
      if (behind.containsKey(name) || owesNames(office)) {
        lacking.add(name);
      }
    }
    SortedMap<Integer, String> lackingCells = lackingCells(window);
    List<Object> lacks = List.of(lacking, behind, lackingCells, run);
    if (rules.stream().anyMatch(rule -> rule.changedSinceInterim) || !lacks.equals(lackedByLast)) {
      Map<String, ResultDelta> deltas =
          runs.onOwnDisk(
              () ->
                  cores.compute(
                      () -> RuleSession.byRule(rules, rule -> rule.interimDelta(reached))));
      runs.publishInterim(
          new OpenRuns.Interim(run, deltas, behind, List.copyOf(lacking), lackingCells));
      rules.forEach(rule -> rule.changedSinceInterim = false);
      lackedByLast = lacks;
      busyNanos = System.nanoTime();
    }
  }

  /** How many of the open runs. The result has an office as of one cutoff under all rules. */
  private int reachedBy(int office, boolean ownersAwaitIt) {
    return rules.stream()
        .mapToInt(rule -> rule.reachedBy(office, ownersAwaitIt))
        .min()
        .orElseThrow();
  }

  private boolean owesNames(int office) {
    return rules.stream().anyMatch(rule -> rule.idFetcher.owes(office));
  }

  /** Cells are numbered through all rules. */
  private SortedMap<Integer, String> lackingCells(OpenRuns.Window window) {
    SortedMap<Integer, String> lacking = new TreeMap<>();
    int before = 0;
    for (RuleSession rule : rules) {
      for (Map.Entry<Integer, String> cell : rule.cells.lacking(window).entrySet()) {
        lacking.put(before + cell.getKey(), cell.getValue());
      }
      before += rule.accounts.cells.size();
    }
    return lacking;
  }
}
