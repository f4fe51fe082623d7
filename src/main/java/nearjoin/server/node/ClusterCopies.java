package nearjoin.server.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.disk.Disk;

/** The files in which a node keeps what its cluster has said. */
public final class ClusterCopies {
  static final String CREDENTIALS = "credentials";
  static final String ADDRESSES = "founding-addresses";
  static final String ROSTER = "roster";

  private ClusterCopies() {}

  /** For a stopped node that moves to another cluster, where they are worse than none. */
  public static void delete(Path data, Path mirror) throws IOException {
    Disk.REAL.delete(mirror.resolve(ROSTER));
    Disk.REAL.syncFolder(mirror);
    for (String name : List.of(CREDENTIALS, ADDRESSES, ROSTER)) {
      Disk.REAL.delete(data.resolve(name));
    }
    Disk.REAL.syncFolder(data);
  }
}
