package nearjoin.simulation.scale;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;
import nearjoin.common.disk.Disk;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.NodeConfig;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.workload.Workload;
import nearjoin.net.transport.Peers;
import nearjoin.net.transport.TlsTransport;
import nearjoin.net.transport.Traffic;
import nearjoin.records.store.Change;
import nearjoin.server.node.Founder;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.JoinFactory;
import nearjoin.server.node.context.NodeContext;

/** A JVM with some of the benchmark's nodes. It takes one {@link Step} a line from its parent. */
final class NodeHost {
  /** A store's threads outlive its write, and all offices' would be too many for one machine. */
  private static final int AT_ONCE = 6;

  enum Step {
    START,
    STOP,
    FOUND,
    SCHEDULE,
    /** Each office that is up writes its changes up to today. */
    WRITE,
    NEXT_DAY,
    RUNS,
    METER,
    STATE
  }

  /** Bytes are by phase, and all figures are since the JVM began. */
  record Meter(double cpuSeconds, Map<String, Long> betweenSites, Map<String, Long> withinSite) {}

  record Written(String office, int day, long sequence) {}

  private record Running(Node node, TlsTransport transport) {}

  private final Workload workload;
  private final LocalCluster cluster;
  private final BootstrapConfig founding;
  private final Map<String, Running> running = new ConcurrentHashMap<>();
  private final Map<String, Integer> nextDays = new ConcurrentHashMap<>();
  private final List<Traffic> counters = new CopyOnWriteArrayList<>();
  private final VoterProbe probe = new VoterProbe();
  private final AtomicInteger skippedDays = new AtomicInteger();

  /** The offices share one list of addresses, which would take a third of their memory. */
  private final Peers peers = new Peers();

  private NodeHost(Setup setup) throws IOException {
    workload = setup.workload();
    cluster = LocalCluster.open(setup.folder());
    founding = BootstrapConfig.read(configOf(cluster.hubs().getFirst()).founding());
  }

  public static void main(String[] args) throws Exception {
    NodeHost host = new NodeHost(Setup.parse(args));
    BufferedReader steps = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try {
      for (String line = steps.readLine(); line != null; line = steps.readLine()) {
        List<String> words = List.of(line.strip().split(" ", -1));
        Object answer = host.take(Step.valueOf(words.getFirst()), words.subList(1, words.size()));
        System.out.println(HostProcess.JSON.writeValueAsString(answer));
      }
    } catch (Exception | AssertionError e) {
      e.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
    Runtime.getRuntime().halt(0);
  }

  private Object take(Step step, List<String> words) throws Exception {
    return switch (step) {
      case START -> {
        List<Boolean> started = each(words, this::start);
        stopSpareGuards();
        yield started;
      }
      case STOP -> each(words, this::stop);
      case FOUND -> {
        Founder.found(hub());
        yield true;
      }
      case SCHEDULE -> schedule();
      case WRITE ->
          each(running.keySet(), it -> write(it, Integer.parseInt(words.getFirst()))).stream()
              .flatMap(List::stream)
              .toList();
      case NEXT_DAY -> skippedDays.incrementAndGet();
      case RUNS -> probe.runs(hub());
      case METER -> meter();
      case STATE -> VoterProbe.state(hub(), configOf(hub().office()).data());
    };
  }

  private boolean start(String name) throws Exception {
    NodeConfig config = configOf(name);
    Traffic traffic = new Traffic();
    counters.add(traffic);
    TlsTransport transport = config.openTransport(peers, traffic);
    Node node =
        new Node(
            new NodeContext(
                config.stamp().cluster(),
                founding,
                config.data(),
                config.mirror(),
                config.identity().key().getParent(),
                transport,
                traffic,
                peers,
                Disk.REAL,
                config.timeouts(),
                LogSizes.DEFAULT,
                () -> Instant.now().plus(Duration.ofDays(skippedDays.get())),
                JoinFactory.of(config),
                config.hub()));
    running.put(name, new Running(node, transport));
    TestCluster.await(name + " is ready", () -> node.isHub() || node.isReady());
    return true;
  }

  /** Nodes in one JVM share its carriers, so one thread can guard them for all. */
  private static void stopSpareGuards() {
    Thread[] threads = new Thread[2 * Thread.activeCount()];
    Arrays.stream(threads, 0, Thread.enumerate(threads))
        .filter(it -> it.getName().equals("carrier guard"))
        .skip(1)
        .forEach(Thread::interrupt);
  }

  private boolean stop(String name) {
    Running stopped = running.remove(name);
    stopped.transport().close();
    stopped.node().close();
    return true;
  }

  /** The first night is twelve hours off. */
  private boolean schedule() throws InterruptedException {
    LocalTime time = LocalTime.now(ZoneOffset.UTC).plusHours(12).truncatedTo(ChronoUnit.MINUTES);
    Schedule nightly = new Schedule(time.toString(), "UTC");
    hub()
        .control()
        .changeSettings(
            it -> new Settings(it.match(), nightly, it.keepRuns(), it.deadlineSeconds()));
    return true;
  }

  private List<Written> write(String office, int today) throws Exception {
    Node node = running.get(office).node();
    int number = workload.numberOf(office);
    List<Written> written = new ArrayList<>();
    for (int day = nextDays.getOrDefault(office, 0); day <= today; day++) {
      node.requireWritable();
      node.store()
          .write(
              Stream.concat(
                      workload.writes(number, day).map(it -> Change.put(Setup.valid(it))),
                      workload.deletes(number, day).map(Change::delete))
                  .toList());
      written.add(new Written(office, day, node.position().sequence()));
    }
    nextDays.put(office, today + 1);
    return TestCluster.persistently(
        () -> {
          node.awaitReported();
          return written;
        });
  }

  private Meter meter() {
    Map<String, Long> between = new TreeMap<>();
    Map<String, Long> within = new TreeMap<>();
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    for (Traffic traffic : counters) {
      traffic
          .snapshot()
          .forEach(
              (flow, bytes) ->
                  (peers.isNeighbour(flow.peer()) ? within : between)
                      .merge(flow.phase(), bytes.sent(), Long::sum));
    }
    return new Meter(cpu.toMillis() / 1e3, between, within);
  }

  private Node hub() {
    return running.values().iterator().next().node();
  }

  private NodeConfig configOf(String name) {
    return NodeConfig.read(cluster.configFile(name));
  }

  private interface NodeTask<T> {
    T at(String name) throws Exception;
  }

  private static <T> List<T> each(Collection<String> names, NodeTask<T> task) throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
      List<T> answers = new ArrayList<>();
      for (Future<T> answer :
          names.stream().map(name -> threads.submit(() -> task.at(name))).toList()) {
        answers.add(answer.get());
      }
      return answers;
    }
  }
}
