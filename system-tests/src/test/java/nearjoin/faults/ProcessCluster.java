package nearjoin.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import nearjoin.cli.Main;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.NodeConfig;
import nearjoin.history.LossService;
import nearjoin.history.ReviewService;
import nearjoin.history.Service;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.net.transport.Address;

/** The shipped program, one process a node, with a relay in front of each. */
final class ProcessCluster implements Cluster, AutoCloseable {
  private static final long EXIT_CHECK_MS = 10;
  private static final int HOSTS_A_BLOCK = 250;
  private static final Duration LONGEST_START = Duration.ofMinutes(2);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final LocalCluster local;
  private final HttpService service;
  private final Relays relays = new Relays();
  private final Map<String, NodeConfig> configs = new ConcurrentHashMap<>();
  private final Map<String, StartedProcess> processes = new ConcurrentHashMap<>();
  private final Set<StartedProcess> starvedWhileStarting = ConcurrentHashMap.newKeySet();

  /** Those that came up during a shortage, so that their logs may not say so. */
  private final Set<StartedProcess> answered = ConcurrentHashMap.newKeySet();

  private final Path logs;

  ProcessCluster(Path folder, LocalPlan plan) throws IOException {
    this(folder, plan, 0);
  }

  ProcessCluster(Path folder, LocalPlan plan, int hubs) throws IOException {
    List<String> hosts =
        IntStream.range(0, plan.offices().size() + hubs)
            .mapToObj(i -> "127.1." + i / HOSTS_A_BLOCK + "." + (1 + i % HOSTS_A_BLOCK))
            .toList();
    local = LocalCluster.create(folder, plan.hubs(hubs).hosts(hosts));
    logs = folder.resolve("_logs");
    service = new HttpService(folder);
    Path foundingFile = config(offices().getFirst()).founding();
    BootstrapConfig direct = BootstrapConfig.read(foundingFile);
    BootstrapConfig.of(
            direct.matchSettings(), direct.members().stream().map(this::behindRelay).toList())
        .write(foundingFile);
  }

  void startAll() throws IOException, InterruptedException {
    local.up(_ -> {});
    offices().forEach(office -> findOrStart(office, 0));
  }

  @Override
  public Service service() {
    return service;
  }

  HttpService api() {
    return service;
  }

  Path folder() {
    return logs.getParent();
  }

  Path configFile(String office) {
    return local.configFile(office);
  }

  int mostCells() {
    return service.mostCells();
  }

  @Override
  public LossService losses() {
    return new HttpLosses(service);
  }

  @Override
  public ReviewService review() {
    return new HttpReview(service);
  }

  @Override
  public void crash(String office) {
    StartedProcess process = processes.get(office);
    if (!process.handle().isAlive() && !starvedWhileStarting.contains(process)) {
      throw process.endedByItself();
    }
    process.handle().destroyForcibly();
  }

  /** Not by {@code onExit}, which waits for a stranger if the pid has been used again. */
  @Override
  public void awaitExit(String office) throws InterruptedException {
    while (processes.get(office).handle().isAlive()) {
      Thread.sleep(EXIT_CHECK_MS);
    }
  }

  @Override
  public void start(String office) {
    findOrStart(office, StartedProcess.lengthOf(log(office)));
  }

  private Path log(String office) {
    return logs.resolve(office + ".log");
  }

  private void findOrStart(String office, int logStart) {
    try {
      processes.put(office, new StartedProcess(local.start(office), log(office), logStart));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void pause(String office) {
    signal("STOP", office);
  }

  @Override
  public void resume(String office) {
    signal("CONT", office);
  }

  @Override
  public void cut(String from, String to) {
    relays.cut(host(from), host(to));
  }

  @Override
  public void mend(String from, String to) {
    relays.mend(host(from), host(to));
  }

  /** A process's clock cannot be set, and there is no second cluster to take a log from. */
  @Override
  public boolean supports(Fault fault) {
    return fault != Fault.WRONG_CLOCK && fault != Fault.FOREIGN_LOG;
  }

  @Override
  public void setDiskFull(String office, boolean full) {
    starve(office, full, limits -> limits.setDiskFull(full));
  }

  @Override
  public void setOutOfDescriptors(String office, boolean out) {
    starve(office, out, limits -> limits.setOutOfDescriptors(out));
  }

  @Override
  public void setClockError(String office, Duration error) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Path foreignRunLog() {
    throw new UnsupportedOperationException();
  }

  /**
   * A node that has started must outlive the shortage. One that is still starting may give up, as
   * the JVM itself does, and is then started again, as its systemd unit would do.
   */
  private void starve(String office, boolean begins, Consumer<ProcessLimits> change) {
    StartedProcess process = processes.get(office);
    try {
      change.accept(new ProcessLimits(process.handle().pid()));
    } catch (AssertionError e) {
      if (process.handle().isAlive() && !starvedWhileStarting.contains(process)) {
        throw e;
      }
    }
    if (begins && !answered.contains(process) && !process.hasStarted()) {
      starvedWhileStarting.add(process);
    } else if (!begins && starvedWhileStarting.remove(process)) {
      restartUnlessItComesUp(office);
    } else if (!process.handle().isAlive()) {
      throw process.endedByItself();
    }
  }

  /** Its log cannot tell, since a full disk may have lost the line. */
  private void restartUnlessItComesUp(String office) {
    StartedProcess process = processes.get(office);
    long endNanos = System.nanoTime() + LONGEST_START.toNanos();
    while (process.handle().isAlive()) {
      if (answers(office)) {
        answered.add(process);
        return;
      } else if (System.nanoTime() - endNanos > 0) {
        throw new AssertionError(office + " neither starts nor ends. See " + process.log());
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(EXIT_CHECK_MS));
    }
    System.out.println(office + " gave up its start during the shortage, and is started again.");
    start(office);
  }

  private boolean answers(String office) {
    URI ready = URI.create("http://" + config(office).http() + "/ready");
    return http.sendAsync(
            HttpRequest.newBuilder(ready).timeout(PROBE_TIMEOUT).build(), BodyHandlers.discarding())
        .handle((_, failure) -> failure == null)
        .join();
  }

  @Override
  public boolean isHub(String node) {
    return local.hubs().contains(node);
  }

  @Override
  public Path dataFolder(String office) {
    return config(office).data();
  }

  @Override
  public Path mirrorFolder(String office) {
    return config(office).mirror();
  }

  /** It shares the office's host, so a partition treats the two as one site. */
  @Override
  public Runnable startClone(String office, Path folder) {
    Path file = folder.resolve(NodeConfig.FILE_NAME);
    Clones.configure(config(office), folder).write(file);
    try {
      Process clone =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx256m",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Main.class.getName(),
                  "node",
                  "--config",
                  file.toString())
              .redirectErrorStream(true)
              .redirectOutput(folder.resolve("node.log").toFile())
              .start();
      return () -> clone.destroyForcibly().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Optional<String> leader() throws InterruptedException {
    try {
      return service.leader();
    } catch (NearjoinException unknown) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> offices() {
    return local.offices();
  }

  /** It shares the last office's host, so a partition treats the two as one site. */
  @Override
  public BootstrapConfig.Member add(String office) {
    BootstrapConfig.Member member = behindRelay(local.add(office, false));
    start(office);
    return member;
  }

  @Override
  public void close() throws IOException, InterruptedException {
    try (relays;
        http;
        service) {
      processes.values().forEach(process -> process.handle().destroyForcibly());
      local.down();
    }
  }

  private BootstrapConfig.Member behindRelay(BootstrapConfig.Member node) {
    try {
      Address relay = new Address(node.address().host(), relays.open(node.address().resolve()));
      return new BootstrapConfig.Member(
          node.office(), relay, node.api(), node.voter(), node.ownerFit(), node.hub(), node.site());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private NodeConfig config(String office) {
    return configs.computeIfAbsent(office, _ -> NodeConfig.read(local.configFile(office)));
  }

  private InetAddress host(String office) {
    return config(office).listen().resolve().getAddress();
  }

  private void signal(String name, String office) {
    ProcessHandle process = processes.get(office).handle();
    if (!process.isAlive()) {
      throw processes.get(office).endedByItself();
    }
    try {
      Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start();
      if (kill.onExit().join().exitValue() != 0) {
        throw new AssertionError("Could not send SIG" + name + " to " + office + ".");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
