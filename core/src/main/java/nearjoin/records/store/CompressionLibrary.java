package nearjoin.records.store;

import com.github.luben.zstd.util.Native;
import java.nio.file.Path;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Loads zstd's machine code, which must first be unpacked into a folder that allows programs to
 * run. Hardened systems mount the temporary folder {@code noexec}.
 */
final class CompressionLibrary {
  private CompressionLibrary() {}

  /** Left to the first write, a failure would fail every write of a node that says it is ready. */
  static void load(Path storeFolder) {
    try {
      Native.load();
    } catch (UnsatisfiedLinkError | ExceptionInInitializerError _) {
      try {
        Native.load(storeFolder.toFile());
      } catch (UnsatisfiedLinkError | ExceptionInInitializerError e) {
        throw new NearjoinException(
            ErrorCode.DISK_FAILED,
            ("Cannot load the compression library from %s or %s. They may be full or mounted noexec."
                    + " Name another folder: NEARJOIN_JAVA_OPTS=-Djava.io.tmpdir=FOLDER")
                .formatted(System.getProperty("java.io.tmpdir"), storeFolder),
            e);
      }
    }
  }
}
