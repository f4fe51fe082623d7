package nearjoin.cluster.log.ratis;

import java.nio.file.Path;

/** A log that is known to be another cluster's before it is opened. */
public final class ForeignLog {
  private ForeignLog() {}

  /** Moves it away like any other that the cluster has not gone on from. */
  public static void setAside(Path folder, String why) {
    new LogFolder(folder).setAsideAsDiverged(why);
  }
}
