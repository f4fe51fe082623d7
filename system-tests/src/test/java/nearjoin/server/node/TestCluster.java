package nearjoin.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.coordinator.Joins;
import nearjoin.cluster.history.LogHistory;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.OfficeList;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.ClusterId;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.Protocol;
import nearjoin.config.Timing;
import nearjoin.join.postings.OneRunJoin;
import nearjoin.join.postings.PostingJoin;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Peers;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Change;
import nearjoin.records.store.Snapshots;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.node.context.JoinFactory;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.voter.Founded;
import org.jspecify.annotations.Nullable;

/** Real nodes in one JVM, named a, b, c and so on. The first few are the voters. */
public final class TestCluster implements AutoCloseable {
  public static final Timing TIMING = Timing.of(Duration.ofMillis(200), Duration.ofMillis(600));

  /** A node whose name starts so runs as a hub. */
  private static final String HUB = "hub-";

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(60);

  public final MemoryNetwork network = new MemoryNetwork(1);
  private final Path folder;
  private volatile BootstrapConfig founding;
  private final Map<String, Node> nodes = new ConcurrentSkipListMap<>();
  private final Map<String, NodeContext> parts = new ConcurrentSkipListMap<>();
  private final Map<String, Disk> disks = new ConcurrentSkipListMap<>();
  private final Map<String, BootstrapConfig> ownFoundings = new ConcurrentSkipListMap<>();
  private volatile @Nullable Founder founder;
  private volatile boolean hasBeenUp;
  private volatile UnaryOperator<Transport> tampering = UnaryOperator.identity();
  private volatile boolean fromVersionOne;
  private volatile ClusterId authority = new ClusterId(1);
  private volatile Timing timing = TIMING;
  private volatile Duration clockShift = Duration.ZERO;
  private final Map<String, Duration> pauses = new ConcurrentHashMap<>();
  private final Map<String, Duration> clockErrors = new ConcurrentHashMap<>();
  private volatile JoinFactory joinFactory = joinsWith(2, OwnerHeap.Portions.USUAL);

  public TestCluster(Path folder, int offices, int voters) {
    this.folder = folder;
    founding =
        BootstrapConfig.of(
            MatchSettings.DEFAULT,
            IntStream.range(0, offices)
                .mapToObj(
                    i ->
                        new BootstrapConfig.Member(
                            Character.toString('a' + i),
                            new Address("localhost", 1),
                            URI.create("http://localhost:1"),
                            i < voters,
                            true))
                .toList());
  }

  /** Adds hubs, at one site, to the founders. The first few vote. */
  public TestCluster withHubs(int count, int voters) {
    List<BootstrapConfig.Member> members = new ArrayList<>(founding.members());
    for (int at = 0; at < count; at++) {
      members.add(
          new BootstrapConfig.Member(
              HUB + at,
              new Address("localhost", 1),
              URI.create("http://localhost:1"),
              at < voters,
              true,
              true,
              "head"));
    }
    if (voters > 0) {
      members.replaceAll(
          it ->
              it.hub()
                  ? it
                  : new BootstrapConfig.Member(it.office(), it.address(), it.api(), false, false));
    }
    founding = founding.among(members);
    return this;
  }

  /** Has one cell, however small, spread over so many hubs. */
  public TestCluster withOneCellOn(int hubs) {
    joinFactory = joinsWith(1, OwnerHeap.Portions.USUAL.withLeastSlices(hubs));
    return this;
  }

  private static JoinFactory joinsWith(int cells, OwnerHeap.Portions portions) {
    return JoinFactory.of(
        new Tuning(Duration.ofMillis(50), 10, Layout.FULL_HASH_BITS),
        JoinFactory.USUAL_LINK,
        cells,
        portions);
  }

  public TestCluster under(Protocol protocol) {
    founding = founding.with(protocol);
    return this;
  }

  public TestCluster withWitnesses(@Nullable Integer needed) {
    founding = founding.withWitnesses(needed);
    return this;
  }

  /** Under the posting protocol, with this join in its place. */
  public TestCluster joiningWith(PostingJoins joins) {
    joinFactory =
        (node, transport, snapshots) ->
            new Joins(
                new PostingJoin(
                    joins.create(transport, snapshots, node.workFolder()),
                    node.office(),
                    node.timing().patience()),
                (_, _) -> fail("No run overlaps."));
    return under(Protocol.POSTINGS);
  }

  public interface PostingJoins {
    OneRunJoin create(Transport transport, Snapshots snapshots, Path workFolder);
  }

  /** Its node takes this founding file from its next start on, in place of the common one. */
  void giveFoundingFile(String office, Collection<Member> members) {
    ownFoundings.put(
        office,
        BootstrapConfig.of(
                founding.matchSettings(),
                members.stream()
                    .map(
                        it ->
                            new BootstrapConfig.Member(
                                it.office(),
                                Address.parse(it.address()),
                                URI.create(it.api()),
                                it.voter(),
                                it.ownerFit()))
                    .toList())
            .with(founding.protocol())
            .withWitnesses(founding.witnesses()));
  }

  /** For the nodes that start from now on. */
  void changeAuthority(ClusterId other) {
    authority = other;
  }

  /** For the nodes that start from now on. */
  public void editFoundingFile(String office, Address address) {
    founding =
        BootstrapConfig.of(
                founding.matchSettings(),
                founding.members().stream()
                    .map(
                        it ->
                            it.office().equals(office)
                                ? new BootstrapConfig.Member(
                                    office, address, it.api(), it.voter(), it.ownerFit())
                                : it)
                    .toList())
            .with(founding.protocol())
            .withWitnesses(founding.witnesses());
  }

  /**
   * Its log begins as earlier releases began theirs. The cluster version then stays at 1 until
   * every member has checked in, and the founding id comes later. It needs several voters.
   */
  public TestCluster fromVersionOne() {
    fromVersionOne = true;
    return this;
  }

  /** For the nodes that start from now on. */
  public void tamper(UnaryOperator<Transport> wrapper) {
    tampering = wrapper;
  }

  public TestCluster withTiming(Timing timing) {
    this.timing = timing;
    return this;
  }

  public TestCluster withDisk(String office, Disk disk) {
    disks.put(office, disk);
    return this;
  }

  /**
   * Starts the founders that are down, and waits until all are ready. Emptied voters begin anew.
   */
  public TestCluster up() throws Exception {
    founding.members().stream()
        .map(BootstrapConfig.Member::office)
        .filter(office -> !nodes.containsKey(office))
        .forEach(this::start);
    await(
        "all nodes are ready",
        () -> {
          if (hasBeenUp && nodes.values().stream().anyMatch(Founder::isAwaitedBy)) {
            found(FoundingKind.ANEW);
          }
          return nodes.values().stream().allMatch(Node::isReady);
        });
    hasBeenUp = true;
    Objects.requireNonNull(founder).close();
    return this;
  }

  /** Waits until every node knows that the cluster lets its store have branches. */
  public TestCluster awaitBranches() throws Exception {
    await(
        "all stores may have branches",
        () -> nodes.values().stream().noneMatch(node -> node.store().branches().isEmpty()));
    return this;
  }

  public void start(String office) {
    Transport transport = tampering.apply(network.join(office));
    parts.put(
        office,
        new NodeContext(
            authority,
            ownFoundings.getOrDefault(office, founding),
            folder(office).resolve("data"),
            folder(office).resolve("mirror"),
            keyFolder(office),
            transport,
            network.traffic(office),
            new Peers(),
            disks.getOrDefault(office, Disk.REAL),
            timing,
            LogSizes.DEFAULT,
            () ->
                Instant.now()
                    .plus(clockShift)
                    .plus(clockErrors.getOrDefault(office, Duration.ZERO)),
            joinFactory,
            office.startsWith(HUB)));
    nodes.put(
        office,
        new Node(
            parts(office), () -> Instant.now().plus(pauses.getOrDefault(office, Duration.ZERO))));
    foundOnce();
  }

  /** As an operator does on the first day, and never after a loss. */
  private synchronized void foundOnce() {
    if (founder == null) {
      founder =
          new Founder(
              fromVersionOne
                  ? this::foundAtVersionOne
                  : () -> anyVoter().control().found(FoundingKind.FIRST));
    }
  }

  /** For voters that have all lost their run logs. */
  public Founded found(FoundingKind kind) throws Exception {
    Founded founded = persistently(() -> anyVoter().control().found(kind));
    if (kind == FoundingKind.ANEW) {
      persistently(() -> confirmMembers(anyVoter().control()));
    }
    return founded;
  }

  /** As an operator whose list of offices is no better than the voters'. */
  public static List<String> confirmMembers(Control voter) throws InterruptedException {
    return voter.confirmOffices(voter.members().stream().map(Member::office).toList());
  }

  /** The runbook's steps after the voters have lost entries. */
  public void confirmOffices(String via) throws Exception {
    persistently(
        () -> {
          if (hasLostChanges(via)) {
            acceptLoss(via);
          }
          return confirmMembers(control(via));
        });
  }

  /** Whether a mark has shown the voter that its log has gone back. */
  public boolean hasLostChanges(String voter) {
    return node(voter)
        .runLog()
        .flatMap(log -> log.read(state -> state.history().filter(LogHistory::hasLostChanges)))
        .isPresent();
  }

  /** Lets the voter's log go on without the witnesses that are away. */
  public void doWithoutLogWitnesses(String voter) throws Exception {
    await(
        "it has caught up",
        () -> node(voter).runLog().filter(it -> it.obstacle().isEmpty()).isPresent());
    RunLog log = node(voter).runLog().orElseThrow();
    persistently(
        () -> {
          log.acceptLosses(System.currentTimeMillis());
          return voter;
        });
  }

  /** Trusts the voter, once it says that its log has gone back. */
  public void acceptLoss(String voter) throws Exception {
    await("the loss shows", () -> hasLostChanges(voter));
    control(voter).trustThisVoter();
    await("the loss is accepted", () -> !hasLostChanges(voter));
  }

  /** The same where the voters must find out by themselves that they have lost entries. */
  public void confirmOfficesOnceAsked(String via) throws Exception {
    await("the voters ask for the list of offices", () -> asksForOffices(via));
    confirmOffices(via);
    assertThat(asksForOffices(via)).isFalse();
  }

  public boolean asksForOffices(String voter) throws Exception {
    RunLog log = node(voter).runLog().orElseThrow();
    return persistently(() -> log.readCommitted(LogState::roster)).lineage().offices()
        == OfficeList.IN_DOUBT;
  }

  private void foundAtVersionOne() throws InterruptedException {
    Node voter = anyVoter();
    Settings usual = Settings.DEFAULT;
    Settings settings =
        new Settings(
            founding.matchSettings(),
            usual.nightly(),
            usual.keepRuns(),
            usual.deadlineSeconds(),
            founding.protocol());
    voter
        .runLog()
        .orElseThrow()
        .found(
            new Entry.Found(
                parts(voter.office()).founders(), null, settings, System.currentTimeMillis()));
  }

  private Node anyVoter() {
    return nodes.values().stream()
        .filter(node -> node.runLog().isPresent() || Founder.isAwaitedBy(node))
        .findFirst()
        .orElseThrow(() -> new NearjoinException(ErrorCode.NOT_READY, "No voter is up."));
  }

  /** What the office was last started with. */
  public NodeContext parts(String office) {
    return parts.get(office);
  }

  public void stop(String office) {
    network.down(office);
    nodes.remove(office).close();
  }

  public Node node(String office) {
    return nodes.get(office);
  }

  public Control control(String office) {
    return node(office).control();
  }

  /** Holds the node's data and its mirror. */
  public Path folder(String office) {
    return folder.resolve(office);
  }

  /** On neither of its disks. */
  public Path keyFolder(String office) {
    return folder.resolve("keys").resolve(office);
  }

  /** Moves a stopped node's disks away, and returns where they went. */
  public Path wipe(String office) throws IOException {
    network.awaitDeadHandlers(office);
    return Files.move(folder(office), folder.resolve("removed-" + UUID.randomUUID()));
  }

  /** Copies a stopped node's disks. */
  public Path copy(String office) throws IOException {
    network.awaitDeadHandlers(office);
    Path copy = folder.resolve("copy-" + UUID.randomUUID());
    try (Stream<Path> files = Files.walk(folder(office))) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(folder(office).relativize(file)));
      }
    }
    return copy;
  }

  public void putBack(String office, Path disks) throws IOException {
    wipe(office);
    Files.move(disks, folder(office));
  }

  public void shiftClock(Duration more) {
    clockShift = clockShift.plus(more);
  }

  public void setClockError(String office, Duration error) {
    clockErrors.put(office, error);
  }

  /** The node finds that it has stood still, as after its return to a snapshot of its memory. */
  public void standStill(String node) {
    pauses.merge(node, Duration.ofMinutes(1), Duration::plus);
  }

  public void isolate(String office) {
    List<String> others = new ArrayList<>(nodes.keySet());
    others.remove(office);
    network.partition(List.of(office), others);
  }

  public String leader() throws Exception {
    String[] leader = new String[1];
    await(
        "a voter leads",
        () -> (leader[0] = nodes.values().iterator().next().control().status().leader()) != null);
    return leader[0];
  }

  /** Records with the same deed are identical, and those with different deeds share no token. */
  public void write(String office, String id, int deed) throws InterruptedException {
    String json = "{\"id\":\"%s\",\"text\":\"lot%2$d road%2$d town%2$d\"}".formatted(id, deed);
    node(office).requireWritable();
    node(office).store().write(List.of(Change.put(ValidRecord.parse(json.getBytes(UTF_8)))));
  }

  public long startRun(String via, Duration deadline) throws Exception {
    String key = UUID.randomUUID().toString();
    return persistently(() -> control(via).startRun(key, deadline)).run();
  }

  public RunReport awaitEnd(String via, long run) throws Exception {
    Callable<RunReport> watch = () -> control(via).watchRun(run, Duration.ofSeconds(1)).report();
    await("run " + run + " ends", () -> persistently(watch).finished());
    return persistently(watch);
  }

  public RunReport completeRun(String via) throws Exception {
    RunReport report = awaitEnd(via, startRun(via, LONGEST_WAIT));
    assertThat(report.state()).as(report.failure()).isEqualTo(RunReport.State.COMPLETE);
    return report;
  }

  /** Repeats a request that finds no quorum, as a client would. */
  public static <T> T persistently(Callable<T> request) throws Exception {
    for (long end = System.nanoTime() + LONGEST_WAIT.toNanos(); ; Thread.sleep(10)) {
      try {
        return request.call();
      } catch (NearjoinException e) {
        if (!e.code().mayPass() || System.nanoTime() - end > 0) {
          throw e;
        }
      }
    }
  }

  public static void await(String what, Callable<Boolean> condition) throws Exception {
    for (long end = System.nanoTime() + LONGEST_WAIT.toNanos();
        !condition.call();
        Thread.sleep(10)) {
      assertThat(end - System.nanoTime()).as("time left until " + what).isPositive();
    }
  }

  @Override
  public void close() {
    if (founder != null) {
      founder.close();
    }
    List<String> running = List.copyOf(nodes.keySet());
    running.parallelStream().forEach(this::stop);
    // A late write would keep the test's folder from being deleted.
    running.forEach(network::awaitDeadHandlers);
  }
}
