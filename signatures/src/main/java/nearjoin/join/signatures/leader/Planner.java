package nearjoin.join.signatures.leader;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.Predicate;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.CapacityReport;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.PlanLearner;
import nearjoin.join.signatures.plan.SampleSource;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.net.transport.Route;
import nearjoin.records.store.Position;

/** Learns a plan from the offices that are there, and chooses owners. */
record Planner(SignatureContext node, OpenRuns runs) {
  /** A rule's records are counted again only once all records have grown by one in so many. */
  private static final int RECOUNT_GROWTH = 8;

  /** A rule that covered too few for an order is poorly served by its plan, so it waits less. */
  private static final int FIRST_RECOUNT_GROWTH = 50;

  /** How long after the first hub's answer the others' are awaited. */
  private static final int SLOW_HUB_TICKS = 3;

  static long records(OpenRuns.Window window) {
    return window.runs().getFirst().cutoffs().values().stream().mapToLong(Position::records).sum();
  }

  /** False if the plan must be replaced, or its records counted or sampled again. */
  static boolean fits(Layout layout, PlanRenewal renewal, OpenRuns.Window window) {
    return serves(layout, window)
        && !needsRecount(layout, window)
        && renewal.next(layout, lastCount(layout, window), window) == PlanRenewal.Step.KEEP;
  }

  private static boolean serves(Layout layout, OpenRuns.Window window) {
    boolean largerIsAskedFor =
        window.planFor() > layout.all()
            && lastCount(layout, window) >= PlanLearner.LEAST_RECORDS_TO_SCALE;
    return layout.plan().settings().equals(window.settings().withColumns(null))
        && !largerIsAskedFor;
  }

  /** True once a rule may have outgrown its plan: all new records could be of that rule. */
  private static boolean needsRecount(Layout layout, OpenRuns.Window window) {
    Plan plan = layout.plan();
    int growth = plan.records() < PlanLearner.LEAST_RECORDS ? FIRST_RECOUNT_GROWTH : RECOUNT_GROWTH;
    long room =
        Math.max(
            PlanRenewal.OUTGROWN * plan.records() - layout.covered(),
            Math.max(PlanLearner.LEAST_RECORDS, layout.all() / growth));
    return plan.settings().coverage() != null && records(window) > layout.all() + room;
  }

  private static long lastCount(Layout layout, OpenRuns.Window window) {
    return layout.plan().settings().coverage() == null ? records(window) : layout.covered();
  }

  /**
   * Logs a new layout, or keeps a plan that still serves. Patience with absent offices counts from
   * the given moment.
   */
  Layout learn(long startNanos) throws InterruptedException {
    OpenRuns.Window window = runs.window();
    PlanRenewal renewal = new PlanRenewal(runs);
    Layout old = Layout.logged(runs).orElse(null);
    if (old != null && serves(old, window)) {
      boolean recounts = needsRecount(old, window);
      long covered =
          recounts
              ? PlanLearner.countCovered(window.runs().getFirst().cutoffs(), samplesOf(window))
              : lastCount(old, window);
      PlanRenewal.Step step = renewal.next(old, covered, window);
      if (step == PlanRenewal.Step.REVIEW) {
        Layout fresh = propose(renewal, startNanos);
        renewal.noteReview(old, fresh, window);
      }
      if (step != PlanRenewal.Step.RENEW) {
        return recounts ? old.recounted(covered, records(window), runs) : old;
      }
    }
    Layout layout = propose(renewal, startNanos);
    if (old != null) {
      new LayoutChanges(runs).noteNewPlan(old, layout.plan().records());
    }
    layout.log(runs);
    return layout;
  }

  /** Waits for every cutoff while patience lasts, since the last office may have most records. */
  private Layout propose(PlanRenewal renewal, long startNanos) throws InterruptedException {
    while (true) {
      OpenRuns.Window window = runs.window();
      SortedMap<String, Position> cutoffs = window.runs().getFirst().cutoffs();
      boolean patient = System.nanoTime() - startNanos < node.timing().patience().toNanos();
      if (cutoffs.size() >= (patient ? window.offices().size() : 1)) {
        runs.report(new OpenRuns.Status("plan", "", List.of(), Map.of()));
        List<OwnerCapacity> candidates =
            bestOf(window.pool(), it -> window.pool().offersHubs() || cutoffs.containsKey(it));
        if (!candidates.isEmpty()) {
          long all = Math.max(window.planFor(), records(window) + renewal.heldByAbsent(window));
          return propose(window, all, candidates);
        }
        Thread.sleep(node.ticks(2));
      }
      Thread.sleep(node.ticks(1).dividedBy(20));
    }
  }

  /** The wanted candidates that answer, the best first. A hub that is slow to is passed over. */
  List<OwnerCapacity> bestOf(OpenRuns.Pool pool, Predicate<String> wanted)
      throws InterruptedException {
    List<String> offices = pool.candidates().stream().filter(wanted).toList();
    Parallel.Asker<byte[]> asker = asker(SignatureRoutes.CAPACITY, _ -> new byte[0]);
    Map<String, byte[]> reports =
        (pool.offersHubs()
                ? Parallel.askEachUntilAnswered(offices, node.ticks(SLOW_HUB_TICKS), asker)
                : Parallel.askEach(offices, asker))
            .answers();
    return offices.stream()
        .filter(reports::containsKey)
        .map(
            office -> CapacityReport.decode(Objects.requireNonNull(reports.get(office))).capacity())
        .sorted(OwnerCapacity.BEST_FIRST)
        .toList();
  }

  private Layout propose(OpenRuns.Window window, long all, List<OwnerCapacity> candidates)
      throws InterruptedException {
    Plan plan =
        PlanLearner.learn(
            window.settings(),
            window.runs().getFirst().cutoffs(),
            candidates,
            window.deadline(),
            samplesOf(window),
            new SliceChoice(window).sites(),
            node.leastCells(),
            all);
    boolean scaled = plan.records() >= PlanLearner.LEAST_RECORDS_TO_SCALE;
    return new Layout(
        plan, plan.ownersAmong(candidates), plan.records(), scaled ? all : records(window));
  }

  private SampleSource samplesOf(OpenRuns.Window window) {
    SortedMap<String, Position> cutoffs = window.runs().getFirst().cutoffs();
    return questions ->
        askEach(
            questions.keySet(),
            SignatureRoutes.SAMPLE,
            office ->
                new SampleRequest(
                        window.settings().at(office),
                        Objects.requireNonNull(cutoffs.get(office)),
                        Objects.requireNonNull(questions.get(office)))
                    .encode());
  }

  /** Empty if the node does not answer. */
  Optional<OwnerCapacity> capacityOf(String owner) throws InterruptedException {
    return askEach(List.of(owner), SignatureRoutes.CAPACITY, _ -> new byte[0]).values().stream()
        .findAny()
        .map(report -> CapacityReport.decode(report).capacity());
  }

  private Map<String, byte[]> askEach(
      Collection<String> offices, Route route, Function<String, byte[]> request)
      throws InterruptedException {
    return Parallel.askEach(offices, asker(route, request)).answers();
  }

  private Parallel.Asker<byte[]> asker(Route route, Function<String, byte[]> request) {
    return office ->
        node.transport().call(office, route, request.apply(office), node.timing().briefPatience());
  }
}
