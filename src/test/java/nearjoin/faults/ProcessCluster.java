package nearjoin.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import nearjoin.cli.Main;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.NodeConfig;
import nearjoin.history.Service;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.net.transport.Address;

/** The shipped program, one process a node, with a relay in front of each. */
final class ProcessCluster implements Cluster, AutoCloseable {
  private static final long EXIT_CHECK_MS = 10;
  private static final int HOSTS_A_BLOCK = 250;

  private final LocalCluster local;
  private final HttpService service;
  private final Relays relays = new Relays();
  private final Map<String, NodeConfig> configs = new ConcurrentHashMap<>();
  private final Map<String, ProcessHandle> processes = new ConcurrentHashMap<>();

  ProcessCluster(Path folder, LocalPlan plan) throws IOException {
    List<String> hosts =
        IntStream.range(0, plan.offices().size())
            .mapToObj(i -> "127.1." + i / HOSTS_A_BLOCK + "." + (1 + i % HOSTS_A_BLOCK))
            .toList();
    local = LocalCluster.create(folder, plan.hosts(hosts));
    service = new HttpService(folder);
    Path foundingFile = config(offices().getFirst()).founding();
    BootstrapConfig direct = BootstrapConfig.read(foundingFile);
    BootstrapConfig.of(
            direct.matchSettings(), direct.members().stream().map(this::behindRelay).toList())
        .write(foundingFile);
  }

  void startAll() throws IOException, InterruptedException {
    local.up(_ -> {});
    offices().forEach(this::start);
  }

  @Override
  public Service service() {
    return service;
  }

  @Override
  public void crash(String office) {
    processes.get(office).destroyForcibly();
  }

  /** Not by {@code onExit}, which waits for a stranger if the pid has been used again. */
  @Override
  public void awaitExit(String office) throws InterruptedException {
    while (processes.get(office).isAlive()) {
      Thread.sleep(EXIT_CHECK_MS);
    }
  }

  @Override
  public void start(String office) {
    try {
      processes.put(office, local.start(office));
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

  /** A process's clock cannot be set, and a log under another authority waits for an operator. */
  @Override
  public boolean supports(Fault fault) {
    return fault != Fault.WRONG_CLOCK && fault != Fault.FOREIGN_LOG;
  }

  @Override
  public void setDiskFull(String office, boolean full) {
    limits(office).setDiskFull(full);
  }

  @Override
  public void setOutOfDescriptors(String office, boolean out) {
    limits(office).setOutOfDescriptors(out);
  }

  @Override
  public void setClockError(String office, Duration error) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Path foreignRunLog() {
    throw new UnsupportedOperationException();
  }

  private ProcessLimits limits(String office) {
    return new ProcessLimits(processes.get(office).pid());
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
    BootstrapConfig.Member member = behindRelay(local.add(office));
    start(office);
    return member;
  }

  @Override
  public void close() throws IOException, InterruptedException {
    try (relays;
        service) {
      processes.values().forEach(ProcessHandle::destroyForcibly);
      local.down();
    }
  }

  private BootstrapConfig.Member behindRelay(BootstrapConfig.Member node) {
    try {
      Address relay = new Address(node.address().host(), relays.open(node.address().resolve()));
      return new BootstrapConfig.Member(
          node.office(), relay, node.api(), node.voter(), node.ownerFit());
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
    ProcessHandle process = processes.get(office);
    if (!process.isAlive()) {
      throw new AssertionError(office + " has ended by itself.");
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
