package nearjoin.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import nearjoin.config.BootstrapConfig;
import nearjoin.history.LossService;
import nearjoin.history.ReviewService;
import nearjoin.history.Service;

/** A cluster whose machines, links and disks a test controls. */
public interface Cluster {
  Service service();

  ReviewService review();

  LossService losses();

  /** The node sends and saves nothing more once this returns. */
  void crash(String office);

  /** Waits until a crashed node has let go of its files. */
  void awaitExit(String office) throws InterruptedException;

  void start(String office) throws InterruptedException;

  void pause(String office);

  void resume(String office);

  /** Silently holds what goes from one office to the other, but not the other way. */
  void cut(String from, String to);

  void mend(String from, String to);

  /** Whether this kind of cluster can suffer it. */
  default boolean supports(Fault fault) {
    return true;
  }

  /** Makes every write that needs room fail, or ends that. It ends with the node, too. */
  void setDiskFull(String office, boolean full);

  void setOutOfDescriptors(String office, boolean out);

  void setClockError(String office, Duration error);

  /** A stopped voter's run log from another cluster. */
  Path foreignRunLog();

  /** Whether it has taken a write. From then on, it must get over a foreign run log by itself. */
  default boolean isFounded() {
    return true;
  }

  /** What the node tells an operator. Only a cluster that supports foreign run logs is asked. */
  default Optional<String> problemOf(String office) throws InterruptedException {
    throw new UnsupportedOperationException();
  }

  default boolean isHub(String node) {
    return false;
  }

  Path dataFolder(String office);

  Path mirrorFolder(String office);

  /** The offices that have a node, retired or not. */
  List<String> offices();

  /** Starts a node for one more office, which has yet to join, and says where it is. */
  BootstrapConfig.Member add(String office) throws InterruptedException;

  /** Starts a second node for an office, on the folders data and mirror here. Returns its end. */
  Runnable startClone(String office, Path folder);
}
