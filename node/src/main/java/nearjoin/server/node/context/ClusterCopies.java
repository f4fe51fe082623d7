package nearjoin.server.node.context;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.log.ratis.LastCommit;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;

/** The files in which a node keeps what its cluster has said. */
public final class ClusterCopies {
  public static final String CREDENTIALS = "credentials";
  public static final String CREDENTIAL_LEASE = "credential-lease";
  public static final String ADDRESSES = "founding-addresses";
  public static final String ROSTER = "roster";
  public static final String FORMER_ROSTERS = "former-rosters";
  public static final String ANNOUNCED_RUNS = "announced-runs";
  public static final String LOG_MARKS = "run-log-marks";

  private ClusterCopies() {}

  /** For a stopped node that moves to another cluster, where they are worse than none. */
  public static void delete(Path data, Path mirror) {
    delete(
        mirror, List.of(ROSTER, FORMER_ROSTERS, ANNOUNCED_RUNS, LOG_MARKS, LastCommit.FILE_NAME));
    delete(
        data,
        List.of(
            CREDENTIALS,
            CREDENTIAL_LEASE,
            ADDRESSES,
            ROSTER,
            FORMER_ROSTERS,
            ANNOUNCED_RUNS,
            LOG_MARKS));
  }

  private static void delete(Path folder, List<String> names) {
    try {
      for (String name : names) {
        Disk.REAL.delete(folder.resolve(name));
      }
      Disk.REAL.syncFolder(folder);
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }
}
