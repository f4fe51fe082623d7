package nearjoin.join.signatures.leader;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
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
  /**
   * Any plan is exact, but one learnt from far fewer records ranks too coarsely. A new one makes
   * every office send all its signatures again, which at this growth adds a third to what they
   * cost.
   */
  private static final int OUTGROWN = 4;

  /** A rule's records are counted again only once all records have grown by one in so many. */
  private static final int RECOUNT_GROWTH = 8;

  /** A rule that covered too few for an order is poorly served by its plan, so it waits less. */
  private static final int FIRST_RECOUNT_GROWTH = 50;

  /** A plan is learnt without the last offices once this share has cut, or patience has run out. */
  private static final double ENOUGH_OFFICES = 0.9;

  /** How long after the first hub's answer the others' are awaited. */
  private static final int SLOW_HUB_TICKS = 3;

  static long records(OpenRuns.Window window) {
    return window.runs().getFirst().cutoffs().values().stream().mapToLong(Position::records).sum();
  }

  /** False once the records may have outgrown the plan: all new ones could be of its rule. */
  static boolean fits(Layout layout, OpenRuns.Window window) {
    Plan plan = layout.plan();
    long room = OUTGROWN * plan.records() - layout.covered();
    if (plan.settings().coverage() != null) {
      int growth =
          plan.records() < PlanLearner.LEAST_RECORDS ? FIRST_RECOUNT_GROWTH : RECOUNT_GROWTH;
      room = Math.max(room, Math.max(PlanLearner.LEAST_RECORDS, layout.all() / growth));
    }
    return plan.settings().equals(window.settings().withColumns(null))
        && records(window) <= layout.all() + room;
  }

  /**
   * Logs the new layout, or keeps a rule's plan that still serves. Patience with absent offices
   * counts from the given moment.
   */
  Layout learn(long startNanos) throws InterruptedException {
    while (true) {
      OpenRuns.Window window = runs.window();
      NavigableMap<String, Position> cutoffs = new TreeMap<>(window.runs().getFirst().cutoffs());
      boolean patient = System.nanoTime() - startNanos < node.timing().patience().toNanos();
      if (cutoffs.size() >= (patient ? ENOUGH_OFFICES * window.offices().size() : 1)) {
        runs.report(new OpenRuns.Status("plan", "", List.of(), Map.of()));
        List<OwnerCapacity> candidates =
            bestOf(window.pool(), it -> window.pool().offersHubs() || cutoffs.containsKey(it));
        if (!candidates.isEmpty()) {
          return learn(window, cutoffs, candidates);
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

  private Layout learn(
      OpenRuns.Window window, SortedMap<String, Position> cutoffs, List<OwnerCapacity> candidates)
      throws InterruptedException {
    SampleSource samples =
        questions ->
            askEach(
                questions.keySet(),
                SignatureRoutes.SAMPLE,
                office ->
                    new SampleRequest(
                            window.settings().at(office),
                            Objects.requireNonNull(cutoffs.get(office)),
                            Objects.requireNonNull(questions.get(office)))
                        .encode());
    Plan plan =
        PlanLearner.learn(
            window.settings(),
            cutoffs,
            candidates,
            window.deadline(),
            samples,
            new SliceChoice(window).sites(),
            node.leastCells());
    long all = cutoffs.values().stream().mapToLong(Position::records).sum();
    Optional<Layout> serving =
        Layout.logged(runs)
            .filter(
                old ->
                    old.plan().settings().equals(plan.settings())
                        && plan.settings().coverage() != null
                        && plan.records()
                            <= Math.max(
                                PlanLearner.LEAST_RECORDS, OUTGROWN * old.plan().records()));
    if (serving.isPresent()) {
      return serving.get().recounted(plan.records(), all, runs);
    }
    Optional<Layout> old = Layout.logged(runs);
    if (old.isPresent()) {
      new LayoutChanges(runs).noteNewPlan(old.get(), plan.records());
    }
    Layout layout = new Layout(plan, plan.ownersAmong(candidates), plan.records(), all);
    layout.log(runs);
    return layout;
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
