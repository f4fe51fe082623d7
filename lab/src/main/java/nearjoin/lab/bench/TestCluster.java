package nearjoin.lab.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import nearjoin.client.ClusterClient;
import nearjoin.client.Patience;
import nearjoin.client.Target;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.ClusterAccess;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.Ports;

/** The cluster under test. Its launcher starts and stops it, and all else goes through its API. */
final class TestCluster implements AutoCloseable {
  /** Outlasts the restart of a node among a thousand on one machine. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private final Path folder;
  private final Tool up;
  private final ExitHook stopper;
  private final Consumer<String> progress;
  private final LocalCluster local;
  private final ClusterClient client;

  private TestCluster(Path folder, Tool up, ExitHook stopper, Consumer<String> progress)
      throws IOException {
    this.folder = folder;
    this.up = up;
    this.stopper = stopper;
    this.progress = progress;
    local = LocalCluster.open(folder);
    ClusterAccess access = ClusterAccess.read(folder);
    var patience = new Patience(Patience.DEFAULT.silence(), PATIENCE, progress);
    client = ClusterClient.of(access, access.readToken(), patience);
  }

  static TestCluster start(BenchPlan plan, List<String> upOptions, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path folder = plan.folder().resolve("cluster");
    Tool up = new Tool(plan.launcher()).with("cluster", "up", folder.toString());
    Tool down = new Tool(plan.launcher()).with("cluster", "down", folder.toString());
    var stopper = new ExitHook(() -> stop(folder, down, progress));
    try {
      up.with(upOptions).run(progress);
      return new TestCluster(folder, up, stopper, progress);
    } catch (IOException | InterruptedException | RuntimeException e) {
      stopper.close();
      throw e;
    }
  }

  ClusterClient client() {
    return client;
  }

  Path folder() {
    return folder;
  }

  Ports ports() {
    return local.ports();
  }

  List<String> offices() {
    return local.offices();
  }

  String hostOf(String office) {
    return local.hostOf(office);
  }

  /** Makes the leader call every node, so it adds to the bytes between them. */
  Roles roles() throws InterruptedException {
    return new Roles(client.voters().get(Target.of("status")));
  }

  /** The nodes that are running, by office. */
  Map<String, ProcessHandle> processes() {
    Map<String, ProcessHandle> running = new TreeMap<>();
    try {
      for (String office : local.offices()) {
        local.pid(office).flatMap(ProcessHandle::of).ifPresent(node -> running.put(office, node));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return running;
  }

  void restartDeadNodes() throws IOException, InterruptedException {
    up.run(progress);
  }

  @Override
  public void close() {
    stopper.close();
    client.close();
  }

  private static void stop(Path folder, Tool down, Consumer<String> progress) {
    try {
      if (LocalCluster.exists(folder)) {
        down.run(progress);
      }
    } catch (IOException | InterruptedException | NearjoinException e) {
      progress.accept("Nodes in " + folder + " may still be running: " + e.getMessage());
    }
  }
}
