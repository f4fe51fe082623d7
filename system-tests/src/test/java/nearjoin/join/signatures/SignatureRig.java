package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.config.Timing;
import nearjoin.faults.Folders;
import nearjoin.join.HubContext;
import nearjoin.join.JoinedRun;
import nearjoin.join.OpenRuns;
import nearjoin.join.RecordChecks;
import nearjoin.join.signatures.owner.CommittedRows;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.join.signatures.runtime.LiveRules;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.ResultHeap;

/** The signature protocol alone, on real stores and a network in memory. */
final class SignatureRig implements AutoCloseable {
  private static final Timing TIMING = Timing.of(Duration.ofMillis(100), Duration.ofMillis(300));
  static final OwnerHeap.Portions TINY_PORTIONS = new OwnerHeap.Portions(37, 1 << 10, 1 << 14);
  private static final Duration HUNG = Duration.ofSeconds(90);

  final MemoryNetwork network;
  final MemoryRuns runs = new MemoryRuns();
  final SortedMap<String, RecordStore> stores = new TreeMap<>();

  /** Runs once a check has read its office's position. */
  volatile Runnable afterPosition = () -> {};

  final Registry registry;
  final Map<String, RecordChecks> checks = new TreeMap<>();
  final Set<String> away = new TreeSet<>();

  /** For working files, from the office's next start on. */
  final Map<String, Disk> disks = new TreeMap<>();

  MatchSettings settings = MatchSettings.DEFAULT;
  List<String> owners;

  /** Of the offices that are started from now on. */
  ResultHeap heap = ResultHeap.OF_THIS_NODE;

  UnaryOperator<Transport> transports = real -> real;

  /** Likewise. A rig whose seed is even has many segments, and joins in many passes. */
  OwnerHeap.Portions portions;

  /** Likewise. */
  Timing timing = TIMING;

  private final Path folder;
  private final int cells;
  private final Map<String, SignatureJoin> joins = new TreeMap<>();
  private final Map<String, SignatureContext> nodes = new TreeMap<>();
  private final Set<Traffic> counters = new HashSet<>();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private String leader;
  private Thread attempt;

  /** The first offices own the cells, and the last leads. */
  SignatureRig(Path folder, List<String> offices, int cells, long seed) {
    this.folder = folder;
    this.cells = cells;
    portions = seed % 2 == 0 ? TINY_PORTIONS : OwnerHeap.Portions.USUAL;
    network = new MemoryNetwork(seed);
    registry = new Registry(stores, seed);
    offices.forEach(this::add);
    owners = offices;
    leader = offices.getLast();
  }

  void add(String office) {
    stores.put(office, open(office));
    registry.cut(office);
    start(office);
  }

  /** The first one takes the offices' place among the {@link #owners}. */
  void addHub(String hub, String site) {
    owners = Stream.concat(owners.stream().filter(runs.hubs::containsKey), Stream.of(hub)).toList();
    start(hub);
    runs.hubs.put(hub, site);
  }

  SignatureJoin join(String node) {
    return joins.get(node);
  }

  /** Keeps a node's cells from decoding and joining, as a long join does, until it is closed. */
  AutoCloseable occupy(String node) throws InterruptedException {
    CountDownLatch held = new CountDownLatch(1);
    CountDownLatch freed = new CountDownLatch(1);
    LiveRules rules = nodes.get(node).rules();
    Parallel.Single<Boolean> turn =
        () -> {
          held.countDown();
          return freed.await(2 * HUNG.toSeconds(), TimeUnit.SECONDS);
        };
    Thread.startVirtualThread(new FutureTask<>(() -> rules.joinInTurn(turn)));
    held.await();
    return freed::countDown;
  }

  void retire(String office) {
    stop(office);
    away.remove(office);
    stores.remove(office).close();
  }

  void forget(String at, String erasedAt) throws IOException, InterruptedException {
    joins.get(at).forget(erasedAt);
  }

  String leader() {
    return leader;
  }

  Path work(String office) {
    return folder.resolve("work").resolve(office);
  }

  void stop(String office) {
    if (away.add(office)) {
      if (office.equals(leader)) {
        stopAttempt();
      }
      network.down(office);
      joins.remove(office).close();
    }
  }

  /** It has forgotten all that is not in its files, and cuts for the runs that it missed. */
  void start(String office) {
    away.remove(office);
    SignatureContext node =
        new SignatureContext(
            transports.apply(network.join(office)),
            stores.containsKey(office) ? stores.get(office) : _ -> fail("A hub has no records."),
            disks.getOrDefault(office, Disk.REAL),
            Stamps.of(office),
            work(office),
            timing,
            10_000_000,
            cells,
            new LiveRules(),
            heap);
    counters.add(network.traffic(office));
    joins.put(
        office,
        new SignatureJoin(node, new OwnerHeap(heap.heapBytes(), () -> 0, portions), () -> {}));
    nodes.put(office, node);
    checks.put(office, joins.get(office).serveChecks(contextOf(office)));
    joins.get(office).watchCopies(hubContextOf(office));
    cut(office);
    if (office.equals(leader)) {
      lead(office);
    }
  }

  /** Restarts every office with a deployed node's waits, so that a busy machine ends none. */
  void bePatient() {
    timing = Timing.DEFAULT;
    List.copyOf(stores.keySet()).forEach(office -> restart(office, _ -> {}));
  }

  void restart(String office, Consumer<Path> meanwhile) {
    stop(office);
    meanwhile.accept(work(office));
    start(office);
  }

  /** The office goes on with its first writes alone, as after a restore and an accepted loss. */
  void acceptLoss(String office, int survivingWrites) {
    stop(office);
    stores.get(office).close();
    Folders.wipe(folder.resolve(office));
    stores.put(office, open(office));
    registry.replay(office, survivingWrites);
    stores.get(office).beginIncarnation(1);
    runs.acceptLoss(office, stores.get(office).position().sequence());
    start(office);
  }

  long begin(boolean scheduled) {
    return begin(scheduled, () -> {});
  }

  long begin(boolean scheduled, Runnable beforeTheWork) {
    stopAttempt();
    List<String> offices = List.copyOf(stores.keySet());
    long run =
        runs.begin(
            settings,
            offices,
            owners.stream()
                .filter(it -> offices.contains(it) || runs.hubs.containsKey(it))
                .toList(),
            scheduled);
    offices.stream().filter(office -> !away.contains(office)).forEach(this::cut);
    beforeTheWork.run();
    lead(leader);
    return run;
  }

  /** A new attempt, by this office. */
  void lead(String office) {
    stopAttempt();
    leader = office;
    SignatureJoin join = joins.get(office);
    if (join != null) {
      attempt = Thread.ofPlatform().daemon().start(() -> drive(join));
    }
  }

  /** Runs, and holds the result against brute force. */
  MemoryRuns.Published runExactly() {
    return awaitComplete(begin(false));
  }

  MemoryRuns.Published awaitPublished(long run) {
    await(
        "run " + run,
        () -> !runs.published.isEmpty() && runs.published.getLast().run().number() >= run);
    return runs.published.getLast();
  }

  MemoryRuns.Published awaitComplete(long run) {
    MemoryRuns.Published latest = awaitPublished(run);
    requireExact(latest);
    return latest;
  }

  /** The first one of this run that lacks just these offices. */
  MemoryRuns.Offered awaitInterim(long run, String... lacking) {
    Predicate<MemoryRuns.Offered> wanted =
        it -> it.interim().run() == run && it.interim().lackingOffices().equals(List.of(lacking));
    await("an interim result", () -> runs.offered.stream().anyMatch(wanted));
    return runs.offered.stream().filter(wanted).findFirst().orElseThrow();
  }

  void requireExact(MemoryRuns.Published published) {
    Set<String> right = registry.pairs(published.run().cutoffs(), published.settings());
    List<String> found = Registry.pairsOf(published.result());
    assertThat(difference(right, found))
        .as("pairs missing from run %d", published.run().number())
        .isEmpty();
    assertThat(difference(found, right))
        .as("false pairs in run %d", published.run().number())
        .isEmpty();
    assertThat(found).hasSameSizeAs(right);
  }

  void requireSound(MemoryRuns.Offered offered) {
    OpenRuns.Interim interim = offered.interim();
    MatchSettings settings = offered.settings();
    List<String> found = Registry.pairsOf(offered.result());
    Map<String, Position> latest = new TreeMap<>();
    for (String office : stores.keySet()) {
      Map<String, Position> cutoffs =
          offered
              .cutoffs()
              .getOrDefault(interim.behind().getOrDefault(office, interim.run()), Map.of());
      Optional.ofNullable(cutoffs.get(office)).ifPresent(cutoff -> latest.put(office, cutoff));
    }
    Set<String> everTrue = registry.pairs(latest, settings);
    interim.behind().values().stream()
        .distinct()
        .filter(run -> run > 0)
        .forEach(run -> everTrue.addAll(registry.pairs(offered.cutoffs().get(run), settings)));
    assertThat(difference(found, everTrue)).as("false pairs in %s", interim).isEmpty();
    assertThat(found).doesNotHaveDuplicates();
    if (interim.lackingCells().isEmpty()) {
      latest.keySet().removeAll(interim.lackingOffices());
      assertThat(difference(registry.pairs(latest, settings), found))
          .as("pairs missing from %s", interim)
          .isEmpty();
    }
  }

  static List<String> difference(Collection<String> these, Collection<String> others) {
    Set<String> known = new HashSet<>(others);
    return these.stream().filter(pair -> !known.contains(pair)).limit(5).toList();
  }

  /** What the nodes have sent each other under one of a run's phases. */
  long bytes(String phase) {
    return counters.stream()
        .flatMap(traffic -> traffic.snapshot().entrySet().stream())
        .filter(flow -> flow.getKey().phase().equals(phase))
        .mapToLong(flow -> flow.getValue().sent())
        .sum();
  }

  void await(String what, BooleanSupplier condition) {
    long end = System.nanoTime() + HUNG.toNanos();
    while (!condition.getAsBoolean()) {
      if (failure.get() != null) {
        throw new AssertionError("The leader failed.", failure.get());
      }
      assertThat(end - System.nanoTime())
          .as("time left for %s, at %s", what, runs.standing)
          .isPositive();
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** For what should take far less time than this, and may never happen. */
  static boolean holdsWithin(Duration time, BooleanSupplier condition) {
    long end = System.nanoTime() + time.toNanos();
    while (!condition.getAsBoolean() && end - System.nanoTime() > 0) {
      LockSupport.parkNanos(10_000_000);
    }
    return condition.getAsBoolean();
  }

  @Override
  public void close() {
    stopAttempt();
    List.copyOf(joins.keySet()).forEach(this::stop);
    List.copyOf(stores.keySet()).forEach(this::retire);
  }

  void stopAttempt() {
    if (attempt != null) {
      attempt.interrupt();
      await("the attempt's end", () -> !attempt.isAlive());
      attempt = null;
    }
  }

  /** Of the one cell that a node heads or stands by for. */
  Optional<CommittedRows> committedCell(String node) {
    return Stream.ofNullable(work(node).toFile().listFiles((_, name) -> name.startsWith("cell-")))
        .flatMap(Stream::of)
        .findAny()
        .flatMap(cell -> CommittedRows.in(new ManifestFolder(nodes.get(node), cell.toPath())));
  }

  private HubContext hubContextOf(String node) {
    boolean isHub = !stores.containsKey(node);
    return new HubContext() {
      @Override
      public boolean isHub() {
        return isHub;
      }

      @Override
      public List<String> voters() {
        return List.of(leader);
      }

      @Override
      public Logged read(boolean confirmed) {
        return runs.forHubs();
      }
    };
  }

  private RecordChecks.Context contextOf(String node) {
    return new RecordChecks.Context() {
      @Override
      public long rosterEpoch() {
        return 0;
      }

      @Override
      public JoinedRun joinedRun() {
        return runs.joined();
      }

      @Override
      public Optional<String> leader() {
        return Optional.of(leader);
      }

      @Override
      public List<String> voters() {
        return List.of(leader);
      }

      @Override
      public List<String> neighbouringHubs() {
        return runs.hubs.keySet().stream().filter(hub -> !hub.equals(node)).toList();
      }

      @Override
      public Position position() {
        Position now = stores.get(node).position();
        afterPosition.run();
        return now;
      }
    };
  }

  private RecordStore open(String office) {
    return RecordStore.open(Disk.REAL, Stamps.of(office), List.of(folder.resolve(office)));
  }

  private void cut(String office) {
    if (runs.awaits(office)) {
      runs.cut(office, registry.cut(office));
    }
  }

  private void drive(SignatureJoin join) {
    try {
      while (runs.isOpen()) {
        runs.publish(join.run(runs, null));
      }
    } catch (InterruptedException stopped) {
      // Another attempt follows.
    } catch (RuntimeException | Error e) {
      if (runs.isOpen()) {
        failure.set(e);
      }
    }
  }
}
