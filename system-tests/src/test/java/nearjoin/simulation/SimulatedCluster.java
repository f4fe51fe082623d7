package nearjoin.simulation;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.Protocol;
import nearjoin.faults.Cluster;
import nearjoin.history.LossService;
import nearjoin.history.ReviewService;
import nearjoin.history.Service;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.join.signatures.plan.Quorums;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Transport;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.server.node.Founder;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.JoinFactory;
import org.jspecify.annotations.Nullable;

/** Real nodes on a network in memory, each with a disk that loses unsynced writes in a crash. */
final class SimulatedCluster implements Cluster, AutoCloseable {
  private static final Address NO_ADDRESS = new Address("127.0.0.1", 1);
  private static final URI NO_API = URI.create("http://" + NO_ADDRESS);

  private static final Duration TICK = Duration.ofMillis(15);

  private final Path root;
  private volatile BootstrapConfig founding;
  private volatile boolean hasDatagrams;
  private final MemoryNetwork network;
  private final Random random;
  private final Map<String, SimulatedNode> nodes = new ConcurrentSkipListMap<>();
  private final DirectService service;

  /** Owners then have many segments, of which few are loaded, and join them in many passes. */
  private static final OwnerHeap.Portions TINY_PORTIONS =
      new OwnerHeap.Portions(11, 1 << 10, 1 << 14);

  private volatile OwnerHeap.Portions portions;
  private volatile Tuning tuning = new Tuning(TICK, 5, Layout.FULL_HASH_BITS);
  private volatile int cells = 1;
  private volatile @Nullable Founder founder;
  private int foundingTries;
  private volatile LogSizes logSizes = LogSizes.DEFAULT;
  private volatile Duration skipped = Duration.ZERO;
  private volatile Optional<String> leader = Optional.empty();
  private volatile Steps steps = (_, _, _) -> {};
  private volatile UnaryOperator<Transport> tampering = UnaryOperator.identity();

  /** The first offices vote, and all may own shards. */
  SimulatedCluster(Path root, List<String> offices, int voterCount, long seed) {
    this.root = root;
    network = new MemoryNetwork(seed);
    random = new Random(seed);
    portions = seed % 2 == 0 ? TINY_PORTIONS : OwnerHeap.Portions.USUAL;
    List<String> voters = offices.subList(0, voterCount);
    service = new DirectService(this, voters);
    founding =
        BootstrapConfig.of(
                MatchSettings.DEFAULT,
                offices.stream()
                    .map(
                        o ->
                            new BootstrapConfig.Member(
                                o, NO_ADDRESS, NO_API, voters.contains(o), true))
                    .toList())
            .with(Protocol.POSTINGS);
  }

  void startAll() {
    founding.members().forEach(member -> start(member.office()));
    founder = new Founder(this::tryToFound);
  }

  /** Any of the voters may be down or cut off. */
  private void tryToFound() throws InterruptedException {
    List<BootstrapConfig.Member> voters = founding.voters();
    String voter = voters.get(foundingTries++ % voters.size()).office();
    ask(voter, node -> node.control().found(FoundingKind.FIRST));
  }

  MemoryNetwork network() {
    return network;
  }

  /** Call it before any node starts. */
  void tune(int recordsPerShard, int hashBits) {
    tuning = new Tuning(TICK, recordsPerShard, hashBits);
  }

  /** Call it before any node starts. Without it, the cluster uses the posting protocol. */
  void useSignatures(int leastCells) {
    founding = founding.with(Protocol.SIGNATURES);
    cells = leastCells;
  }

  /** Call it before any node starts. A head then spreads its cell, however small that is. */
  synchronized void useSlices() {
    portions = portions.withLeastSlices(Quorums.MOST_HUBS);
  }

  /**
   * Call it before any node starts, and after {@link #useSignatures}. From three on, three vote.
   */
  void useHubs(List<String> hubs) {
    useHubs(hubs, hubs.size() < 3 ? service.voters() : hubs.subList(0, 3), hubs);
  }

  void useHubs(List<String> hubs, List<String> voters, List<String> fit) {
    service.setVoters(voters);
    Stream<BootstrapConfig.Member> offices =
        founding.members().stream()
            .map(
                it ->
                    new BootstrapConfig.Member(
                        it.office(), NO_ADDRESS, NO_API, voters.contains(it.office()), true));
    Stream<BootstrapConfig.Member> added =
        hubs.stream()
            .map(
                it ->
                    new BootstrapConfig.Member(
                        it,
                        NO_ADDRESS,
                        NO_API,
                        voters.contains(it),
                        fit.contains(it),
                        true,
                        Hubs.SITE));
    founding = founding.among(Stream.concat(offices, added).toList());
  }

  /** Call it before any node starts. */
  void useWitnesses(int needed) {
    founding = founding.withWitnesses(needed);
  }

  /** Call it before any node starts. */
  void sizeLogs(LogSizes sizes) {
    logSizes = sizes;
  }

  /** Every node's, also of those that start later. */
  synchronized void advanceClocks(Duration time) {
    skipped = skipped.plus(time);
  }

  /** The last voter that was seen to act as one. */
  Optional<String> leader() {
    return leader;
  }

  DirectService direct() {
    return service;
  }

  List<RunReport> reports() {
    return service.reports();
  }

  FaultyDisk disk(String office) {
    return nodes.get(office).disk();
  }

  void watch(Steps watcher) {
    steps = watcher;
  }

  /** Holds for nodes that start from now on. */
  void tamper(UnaryOperator<Transport> wrapper) {
    tampering = wrapper;
  }

  <T> T ask(String office, SimulatedNode.Request<T> request) throws InterruptedException {
    return nodes.get(office).ask(request);
  }

  @Override
  public Service service() {
    return service;
  }

  @Override
  public LossService losses() {
    return new DirectLosses(this);
  }

  @Override
  public ReviewService review() {
    return new DirectReview(this);
  }

  @Override
  public BootstrapConfig.Member add(String office) {
    start(office);
    return new BootstrapConfig.Member(office, NO_ADDRESS, NO_API, false, true);
  }

  /** For the nodes that start from now on. Without it, they are as behind a block on UDP. */
  void useDatagrams(boolean use) {
    hasDatagrams = use;
  }

  @Override
  public void start(String office) {
    FaultyDisk disk = new FaultyDisk(random.nextLong());
    disk.watchSyncs(file -> reached("sync in " + partOf(office, file), office, office));
    Transport transport =
        new WatchedTransport(tampering.apply(network.join(office)), this::reached, hasDatagrams);
    SimulatedNode node =
        new SimulatedNode(
            founding,
            dataFolder(office),
            mirrorFolder(office),
            network,
            transport,
            disk,
            JoinFactory.of(tuning, JoinFactory.USUAL_LINK, cells, portions),
            logSizes,
            () -> Instant.now().plus(skipped));
    nodes.put(office, node);
    node.boot();
  }

  @Override
  public Runnable startClone(String office, Path folder) {
    Transport transport = network.joinAsClone(office);
    Node clone = nodes.get(office).bootClone(transport, folder);
    return () -> {
      network.endClone(transport);
      clone.close();
    };
  }

  private void reached(String step, String actor, String peer) {
    if (Steps.isFromLeader(step)) {
      leader = Optional.of(actor);
    }
    steps.reached(step, actor, peer);
  }

  private String partOf(String office, Path file) {
    return Stream.of("store", "results", "work")
        .filter(part -> file.startsWith(dataFolder(office).resolve(part)))
        .findFirst()
        .orElse(file.startsWith(mirrorFolder(office)) ? "mirror" : "other files");
  }

  @Override
  public void crash(String office) {
    nodes.get(office).cutPower();
  }

  @Override
  public void awaitExit(String office) {
    nodes.get(office).awaitExit();
  }

  @Override
  public void pause(String office) {
    network.pause(office);
  }

  @Override
  public void resume(String office) {
    network.resume(office);
  }

  @Override
  public void cut(String from, String to) {
    network.cut(from, to);
  }

  @Override
  public void mend(String from, String to) {
    network.mend(from, to);
  }

  @Override
  public void setDiskFull(String office, boolean full) {
    nodes.get(office).setDiskFull(full);
  }

  @Override
  public void setOutOfDescriptors(String office, boolean out) {
    disk(office).setOutOfDescriptors(out);
  }

  @Override
  public void setClockError(String office, Duration error) {
    nodes.get(office).setClockError(error);
  }

  /** Founded just now, so that by Raft's rules it is better than this cluster's own. */
  @Override
  public Path foreignRunLog() {
    List<String> voters = founding.voters().stream().map(BootstrapConfig.Member::office).toList();
    try (SimulatedCluster other =
        new SimulatedCluster(
            root.resolveSibling("foreign-" + UUID.randomUUID()), voters, voters.size(), 0)) {
      if (voters.getFirst().startsWith(Hubs.PREFIX)) {
        other.founding = founding;
      }
      other.startAll();
      TestCluster.persistently(
          () -> other.ask(voters.getFirst(), node -> node.control().revoke("f0e1")));
      return other.dataFolder(voters.getFirst()).resolve("run-log");
    } catch (Exception e) {
      throw new AssertionError("The other cluster did not start.", e);
    }
  }

  @Override
  public boolean isFounded() {
    return service.hasSaved();
  }

  @Override
  public Optional<String> problemOf(String office) throws InterruptedException {
    try {
      return ask(office, Node::problem);
    } catch (NearjoinException e) {
      return Optional.ofNullable(e.getMessage());
    }
  }

  @Override
  public boolean isHub(String node) {
    return node.startsWith(Hubs.PREFIX);
  }

  @Override
  public Path dataFolder(String office) {
    return root.resolve(office).resolve("data");
  }

  @Override
  public Path mirrorFolder(String office) {
    return root.resolve(office).resolve("mirror");
  }

  @Override
  public List<String> offices() {
    return List.copyOf(nodes.keySet());
  }

  @Override
  public void close() {
    Optional.ofNullable(founder).ifPresent(Founder::close);
    offices().forEach(this::crash);
    offices().forEach(this::awaitExit);
  }
}
