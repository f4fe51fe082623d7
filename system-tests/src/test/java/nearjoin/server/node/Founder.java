package nearjoin.server.node;

import java.util.Optional;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.RunLog;

/** The operator of a test's new cluster, who repeats {@code voter found} until it has worked. */
public final class Founder implements AutoCloseable {
  private final BackgroundTask task;

  /** One try. */
  public interface Attempt {
    void make() throws InterruptedException;
  }

  /** Works in the background, so that faults may strike before the founding and during it. */
  public Founder(Attempt attempt) {
    task =
        new BackgroundTask(
            "the operator founds the cluster",
            TestCluster.TIMING,
            () -> {
              attempt.make();

              return true;
            });
    task.start();
  }

  /** Returns once the cluster of this voter is founded. */
  public static void found(Node voter) throws Exception {
    TestCluster.persistently(() -> voter.control().found(FoundingKind.FIRST));
  }

  public static boolean isAwaitedBy(Node node) {
    return node.problem().equals(Optional.of(RunLog.UNFOUNDED));
  }

  @Override
  public void close() {
    task.close();
  }
}
