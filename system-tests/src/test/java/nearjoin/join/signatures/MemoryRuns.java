package nearjoin.join.signatures;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.cluster.resultstore.Publisher.Base;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.join.HubContext;
import nearjoin.join.Join;
import nearjoin.join.JoinedRun;
import nearjoin.join.OpenRuns;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.Result;
import nearjoin.results.update.ResultUpdate;

/** A run log in a few fields. It keeps all that is published, for the tests to judge. */
final class MemoryRuns implements OpenRuns {
  record Published(Run run, MatchSettings settings, Result result, Map<String, String> notes) {}

  /** The cutoffs are those of each run that was open, and of the base. */
  record Offered(
      Interim interim,
      MatchSettings settings,
      Result result,
      Map<Long, Map<String, Position>> cutoffs) {}

  final List<Published> published = new CopyOnWriteArrayList<>();
  final AtomicInteger diskFailures = new AtomicInteger();
  final List<Offered> offered = new CopyOnWriteArrayList<>();
  volatile Status standing = new Status("", "", List.of(), Map.of());

  /** Each with its site. */
  final Map<String, String> hubs = new ConcurrentSkipListMap<>();

  volatile Set<String> unerased = Set.of();
  volatile boolean copiesAtTwoSites;

  private final List<Run> open = new ArrayList<>();
  private final Map<String, byte[]> kept = new ConcurrentHashMap<>();
  private MatchSettings settings = MatchSettings.DEFAULT;
  private List<String> offices = List.of();
  private List<String> owners = List.of();
  private Base base;
  private long newest;
  private long planFor;
  volatile int clusterVersion = 4;

  synchronized long begin(
      MatchSettings now, List<String> members, List<String> fit, boolean scheduled) {
    if (!now.equals(settings) || !members.equals(offices)) {
      open.clear();
    }
    settings = now;
    offices = members;
    owners = fit;
    open.add(new Run(++newest, scheduled, new TreeMap<>()));
    return newest;
  }

  synchronized boolean awaits(String office) {
    return !open.isEmpty()
        && offices.contains(office)
        && !open.getLast().cutoffs().containsKey(office);
  }

  synchronized void cut(String office, Position position) {
    open.replaceAll(
        run -> {
          SortedMap<String, Position> cutoffs = new TreeMap<>(run.cutoffs());
          cutoffs.putIfAbsent(office, position);
          return new Run(run.number(), run.scheduled(), cutoffs);
        });
  }

  synchronized boolean isOpen() {
    return !open.isEmpty();
  }

  synchronized void fail(Random random) {
    if (!open.isEmpty()) {
      open.remove(random.nextInt(open.size()));
    }
  }

  synchronized void fail(long run) {
    open.removeIf(it -> it.number() == run);
  }

  synchronized void publish(Join.Completed completed) {
    open.stream()
        .filter(run -> run.number() == completed.run())
        .findFirst()
        .ifPresent(
            run -> {
              Result result = apply(completed.outcome().deltas());
              Map<String, BaseCutoff> cutoffs = new TreeMap<>();
              run.cutoffs()
                  .forEach((office, at) -> cutoffs.put(office, new BaseCutoff(at, at.sequence())));
              base =
                  new Base(
                      run.number(), settings, result, completed.outcome().checkpoint(), cutoffs);
              published.add(new Published(run, settings, result, completed.outcome().notes()));
              open.removeIf(other -> other.number() <= run.number());
            });
  }

  synchronized JoinedRun joined() {
    Optional<Run> interim =
        open.reversed().stream()
            .filter(run -> offered.stream().anyMatch(it -> it.interim().run() == run.number()))
            .findFirst();
    Run run = interim.orElseGet(() -> published.getLast().run());
    Map<String, Position> cutoffs = new TreeMap<>(run.cutoffs());
    SortedMap<String, Long> behind = new TreeMap<>();
    offered.reversed().stream()
        .filter(it -> interim.isPresent() && it.interim().run() == run.number())
        .findFirst()
        .ifPresent(
            last -> {
              behind.putAll(last.interim().behind());
              behind.forEach(
                  (office, earlier) ->
                      cutoffs.compute(
                          office,
                          (_, _) -> last.cutoffs().getOrDefault(earlier, Map.of()).get(office)));
              behind.keySet().retainAll(cutoffs.keySet());
            });
    return new JoinedRun(
        run.number(),
        interim.isEmpty(),
        open.isEmpty() ? newest : open.getFirst().number() - 1,
        interim.isEmpty() ? base.settings() : settings,
        new TreeSet<>(interim.isEmpty() ? run.cutoffs().keySet() : offices),
        cutoffs,
        behind,
        Map.copyOf(kept));
  }

  synchronized HubContext.Logged forHubs() {
    return new HubContext.Logged(
        newest,
        base()
            .filter(_ -> open.isEmpty())
            .map(it -> new HubContext.Idle(it.settings(), pool(), Map.copyOf(kept))));
  }

  private Pool pool() {
    return new Pool(
        owners,
        Set.copyOf(hubs.isEmpty() ? offices : owners),
        List.copyOf(hubs.keySet()),
        Map.copyOf(hubs),
        unerased,
        copiesAtTwoSites);
  }

  synchronized void planFor(long records) {
    planFor = records;
  }

  synchronized void acceptLoss(String office, long survived) {
    base.cutoffs()
        .computeIfPresent(
            office, (_, was) -> new BaseCutoff(was.position(), Math.min(was.survived(), survived)));
  }

  /** As after the voters were restored from a backup. */
  synchronized void rollBackTo(Optional<Base> earlier) {
    base = earlier.orElse(null);
    open.clear();
  }

  @Override
  public synchronized Optional<Base> base() {
    return Optional.ofNullable(base);
  }

  @Override
  public synchronized Window window() {
    if (open.isEmpty()) {
      throw new NearjoinException(ErrorCode.NOT_LEADER, "No run is open.");
    }
    return new Window(
        newest,
        base == null ? 0 : base.run(),
        settings,
        offices,
        pool(),
        Duration.ofHours(6),
        List.copyOf(open),
        clusterVersion,
        planFor);
  }

  @Override
  public Optional<byte[]> kept(String key) {
    return Optional.ofNullable(kept.get(key));
  }

  @Override
  public void keep(String key, byte[] value) {
    kept.put(key, value);
  }

  @Override
  public synchronized void publishInterim(Interim interim) {
    Map<Long, Map<String, Position>> cutoffs = new TreeMap<>();
    published.forEach(it -> cutoffs.put(it.run().number(), it.run().cutoffs()));
    open.forEach(run -> cutoffs.put(run.number(), run.cutoffs()));
    offered.add(new Offered(interim, settings, apply(interim.deltas()), cutoffs));
  }

  @Override
  public void report(Status now) {
    standing = now;
  }

  @Override
  public <T> T onOwnDisk(RetryPolicy.Request<T> work) throws InterruptedException {
    return new RetryPolicy(Duration.ofMillis(5), Duration.ofMillis(50))
        .untilAnswered(work, _ -> diskFailures.incrementAndGet());
  }

  private Result apply(Map<String, ResultDelta> deltas) {
    SequencedMap<String, Result> byRule = new LinkedHashMap<>();
    for (MatchSettings rule : settings.byRule()) {
      Result before = base == null ? Result.EMPTY : base.result().ofRule(rule.rule());
      byRule.put(
          rule.rule(),
          ResultUpdate.prepare(before, deltas.get(rule.rule()), rule.threshold()).result());
    }
    return Result.of(byRule);
  }
}
