package nearjoin.lab.local;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import nearjoin.cli.command.LocalNodes;
import nearjoin.client.ClusterClient;
import nearjoin.client.Patience;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.ClusterAccess;
import nearjoin.config.ConfigFile;
import nearjoin.lab.local.Startup.Stage;
import nearjoin.net.pki.TlsContexts;

/** A cluster in a folder. Its processes outlive this object, and the JVM that started them. */
public final class LocalCluster implements LocalNodes {
  private static final Duration STOP_GRACE = Duration.ofSeconds(10);

  /** From this many nodes on one machine, a shared class cache saves more than it costs to make. */
  private static final int NODES_WORTH_A_CACHE = 64;

  private final FolderLayout layout;
  private volatile Manifest manifest;

  private LocalCluster(FolderLayout layout) {
    this.layout = layout;
    this.manifest = ConfigFile.read(layout.manifest(), Manifest.class);
  }

  /** Writes the folder, and starts nothing. */
  public static LocalCluster create(Path folder, LocalPlan plan) throws IOException {
    ClusterWriter.create(new FolderLayout(folder), plan);
    return open(folder);
  }

  public static boolean exists(Path folder) {
    return Files.exists(new FolderLayout(folder).manifest());
  }

  public static LocalCluster open(Path folder) throws IOException {
    if (!exists(folder)) {
      throw new NearjoinException(ErrorCode.NOT_FOUND, folder + " holds no local cluster.");
    }
    return new LocalCluster(new FolderLayout(folder.toRealPath()));
  }

  @Override
  public List<String> offices() {
    return manifest.nodes().stream().map(LocalNode::office).toList();
  }

  @Override
  public List<String> hubs() {
    return manifest.nodes().stream().filter(LocalNode::hub).map(LocalNode::office).toList();
  }

  public List<String> officesOn(String host) {
    return manifest.nodes().stream()
        .filter(node -> node.host().equals(host))
        .map(LocalNode::office)
        .toList();
  }

  public String hostOf(String office) {
    return manifest.node(office).host();
  }

  /** Whether all nodes are on this machine. */
  public boolean isOnLoopback() {
    return manifest.nodes().stream().allMatch(LocalNode::isOnLoopback);
  }

  public Ports ports() {
    return manifest.ports();
  }

  @Override
  public Path configFile(String office) {
    return process(office).configFile();
  }

  @Override
  public Optional<Long> pid(String office) throws IOException {
    return process(office).find().map(ProcessHandle::pid);
  }

  /** Starts the nodes that are down, founds a new cluster, and returns when all are ready. */
  public void up(Consumer<String> progress) throws IOException, InterruptedException {
    up(offices(), true, progress);
  }

  @Override
  public void up(List<String> offices, boolean awaitReady, Consumer<String> progress)
      throws IOException, InterruptedException {
    Jvm jvm = new Jvm(layout.run());
    if (offices.size() >= NODES_WORTH_A_CACHE) {
      AotCache.obtain(layout.run(), progress).ifPresent(jvm::useAotCache);
    }
    try (HttpClient http = httpClient()) {
      Startup startup = new Startup(http, progress);
      for (String office : offices) {
        startup.add(
            process(office),
            manifest.member(manifest.node(office)).api(),
            () -> spawn(office, jvm, manifest.javaOptions()));
      }
      startup.runUntil(Stage.LISTENING);
      // Without a wait, the last host to start a voter founds the cluster.
      if (Files.exists(layout.unfounded())
          && !offices.isEmpty()
          && (awaitReady || startup.allAnswer(votersApis()))) {
        found(progress);
      }
      if (awaitReady) {
        startup.runUntil(Stage.READY);
      }
    }
  }

  private List<URI> votersApis() {
    return manifest.nodes().stream()
        .filter(LocalNode::voter)
        .map(node -> manifest.member(node).api())
        .toList();
  }

  private void found(Consumer<String> progress) throws IOException, InterruptedException {
    ClusterAccess access = ClusterAccess.read(layout.root());
    Patience patience = new Patience(Startup.STALL, Startup.STALL, progress);
    try (ClusterClient client = ClusterClient.of(access, access.readToken(), patience)) {
      client.voters().send("POST", Target.of("voters", "found"), Map.of());
    }
    Files.deleteIfExists(layout.unfounded());
  }

  /** Starts the node if it is down, and does not wait for it. */
  public ProcessHandle start(String office) throws IOException {
    return spawn(office, manifest.javaOptions());
  }

  /** Stops the nodes on this machine, and returns how many were running. */
  public int down() throws IOException, InterruptedException {
    return down(offices());
  }

  /** Asks the nodes to stop, and kills those that have not after a while, such as paused ones. */
  public int down(List<String> offices) throws IOException, InterruptedException {
    Map<NodeProcess, ProcessHandle> running = new HashMap<>();
    for (String office : offices) {
      process(office).find().ifPresent(handle -> running.put(process(office), handle));
    }
    int count = running.size();
    running.values().forEach(ProcessHandle::destroy);
    long deadlineNanos = System.nanoTime() + STOP_GRACE.toNanos();
    while (!running.isEmpty()) {
      Thread.sleep(20);
      running.entrySet().removeIf(entry -> !entry.getKey().isThisNode(entry.getValue()));
      if (System.nanoTime() - deadlineNanos > 0) {
        running.values().forEach(ProcessHandle::destroyForcibly);
      }
    }
    return count;
  }

  @Override
  public synchronized BootstrapConfig.Member add(String office, boolean hub) {
    if (hub && offices().contains(office) && !manifest.node(office).hub()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, office + " is an office. Choose another name.");
    } else if (!offices().contains(office)) {
      LocalPlan.checkNames(Stream.concat(offices().stream(), Stream.of(office)).toList());
      // A retired office returns with the records that it left.
      if (Files.notExists(configFile(office))) {
        ClusterWriter.requireNoData(layout, office);
      }
      LocalNode last = manifest.nodes().getLast();
      if (last.place() + 1 == manifest.ports().places()) {
        throw new NearjoinException(
            ErrorCode.OVER_LIMIT,
            "The cluster has ports for " + manifest.ports().places() + " offices only.");
      }
      List<LocalNode> nodes = new ArrayList<>(manifest.nodes());
      LocalNode like =
          nodes.stream().filter(it -> it.hub() == hub).reduce((_, later) -> later).orElse(last);
      int heapMb =
          hub && !like.hub() ? Math.max(like.heapMb(), LocalPlan.USUAL_HEAP_MB) : like.heapMb();
      nodes.add(
          new LocalNode(
              office,
              last.host(),
              last.place() + 1,
              false,
              hub || like.ownerFit(),
              heapMb,
              !hub && like.lean(),
              hub && manifest.hubLink() != null,
              hub ? Objects.requireNonNullElse(like.site(), LocalNode.FIRST_SITE) : null));
      ClusterWriter writer = new ClusterWriter(layout);
      writer.writeNode(
          manifest, nodes.getLast(), nodes.getLast().head() ? manifest.hubLink() : manifest.link());
      relist(writer, nodes);
    }
    return manifest.member(manifest.node(office));
  }

  @Override
  public synchronized void noteVoters(List<String> voters) {
    new ClusterWriter(layout).writeAccess(manifest, voters);
  }

  @Override
  public synchronized void remove(String office) throws IOException, InterruptedException {
    down(List.of(office));
    relist(
        new ClusterWriter(layout),
        manifest.nodes().stream().filter(node -> !node.office().equals(office)).toList());
  }

  ProcessHandle spawn(String office, List<String> javaOptions) throws IOException {
    return spawn(office, new Jvm(layout.run()), javaOptions);
  }

  private synchronized ProcessHandle spawn(String office, Jvm jvm, List<String> javaOptions)
      throws IOException {
    LocalNode node = manifest.node(office);
    return process(office)
        .findOrStart(jvm.optionsFor(node, javaOptions), node.lean(), manifest.namespaces());
  }

  private void relist(ClusterWriter writer, List<LocalNode> nodes) {
    Manifest changed = manifest.withNodes(nodes);
    writer.writeLists(changed, ClusterAccess.read(layout.root()).voters());
    manifest = changed;
  }

  private NodeProcess process(String office) {
    return new NodeProcess(layout, office);
  }

  private HttpClient httpClient() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    Path authority = ClusterAccess.read(layout.root()).authority();
    return (authority == null ? builder : builder.sslContext(TlsContexts.client(authority)))
        .build();
  }
}
