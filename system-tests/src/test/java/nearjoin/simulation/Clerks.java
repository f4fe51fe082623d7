package nearjoin.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.TestCluster;

/** One at each of some offices, who tries a write until it is acknowledged. */
final class Clerks implements AutoCloseable {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<String> acknowledgedBy = ConcurrentHashMap.newKeySet();
  private final List<Future<Boolean>> tries = new ArrayList<>();
  private volatile boolean closed;

  Clerks(TestCluster cluster, Collection<String> offices) {
    for (String office : offices) {
      tries.add(threads.submit(() -> keepTrying(cluster, office)));
    }
  }

  /** Ends their work, and throws if one has met anything but a refusal. */
  Set<String> acknowledgedBy() throws Exception {
    close();
    for (Future<Boolean> each : tries) {
      var _ = each.get();
    }
    return Set.copyOf(acknowledgedBy);
  }

  boolean hasAny() {
    return !acknowledgedBy.isEmpty();
  }

  @Override
  public void close() {
    closed = true;
    threads.close();
  }

  private boolean keepTrying(TestCluster cluster, String office) throws InterruptedException {
    for (; !closed; Thread.sleep(10)) {
      try {
        cluster.write(office, "on old disks", 0);
        cluster.node(office).awaitReported();
        return acknowledgedBy.add(office);
      } catch (NearjoinException _) {
        // A refused write promises nothing.
      }
    }
    return false;
  }
}
