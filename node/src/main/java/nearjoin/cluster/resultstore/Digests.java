package nearjoin.cluster.resultstore;

import nearjoin.common.codec.Hashes;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.legacy.WholeResultFile;

/** How a file is tied to its name. */
public final class Digests {
  private Digests() {}

  /** That a file has a digest which the log names proves that it is this cluster's. */
  public static boolean matches(String digest, byte[] content) {
    try {
      return Hashes.sha256Hex(content).equals(digest)
          || (WholeResultFile.isOne(content) && WholeResultFile.digest(content).equals(digest));
    } catch (NearjoinException _) {
      return false;
    }
  }
}
