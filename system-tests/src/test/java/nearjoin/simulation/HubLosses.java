package nearjoin.simulation;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import nearjoin.faults.Folders;

/**
 * Two or three hubs that own the cells and do not vote, of which one after another is lost. One
 * more, which owns nothing, is the witness, and is spared.
 */
final class HubLosses {
  private static final int LATEST_STRIKE_MS = 150;

  private enum Loss {
    PAUSED,
    CRASHED,
    DESTROYED
  }

  private final SimulatedCluster cluster;
  private final Random random;
  private final Consumer<String> diary;
  private final List<String> owners;
  private Runnable comeBack = () -> {};
  private int struck;

  /** Call it before any node starts. Every fourth seed has sliced cells. */
  HubLosses(SimulatedCluster cluster, long seed, Consumer<String> diary) {
    this.cluster = cluster;
    this.diary = diary;
    random = new Random(new SplittableRandom(~seed).nextLong());
    List<String> hubs =
        IntStream.range(0, random.nextInt(3, 5)).mapToObj(it -> Hubs.PREFIX + it).toList();
    owners = hubs.subList(1, hubs.size());
    cluster.useHubs(hubs, cluster.service().voters(), owners);
    if (seed % 4 == 0) {
      cluster.useSlices();
    }
  }

  /** The last victim returns just before, so the next may have the only whole copy. */
  void strikeNext() {
    bringBack();
    LockSupport.parkNanos(Duration.ofMillis(random.nextInt(LATEST_STRIKE_MS)).toNanos());
    String hub = owners.get(struck++ % owners.size());
    Loss loss = Loss.values()[random.nextInt(Loss.values().length)];
    diary.accept(hub + " is " + loss);
    if (loss == Loss.PAUSED) {
      cluster.pause(hub);
      comeBack = () -> cluster.resume(hub);
      return;
    }
    cluster.crash(hub);
    cluster.awaitExit(hub);
    if (loss == Loss.DESTROYED) {
      Folders.wipe(cluster.dataFolder(hub));
      Folders.wipe(cluster.mirrorFolder(hub));
    }
    comeBack = () -> cluster.start(hub);
  }

  void bringBack() {
    comeBack.run();
    comeBack = () -> {};
  }
}
