package nearjoin.lab.local;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.ClusterAccess;
import nearjoin.config.OfficeName;

/**
 * Where things are in a local cluster's folder. A node's configuration and keys lie apart from its
 * data, so wiping the data is like replacing a disk. No office's name starts with an underscore.
 */
record FolderLayout(Path root) {
  private static final String MIRROR = "mirror";
  private static final String TOKEN = "admin.token";

  static void checkName(String office) {
    String name = OfficeName.check(office).toLowerCase(Locale.ROOT);
    if (Set.of(MIRROR, TOKEN, ClusterAccess.FILE_NAME).contains(name)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "An office of a local cluster cannot be named '" + office + "': the folder uses that.");
    }
  }

  Path data(String office) {
    return root.resolve(office);
  }

  Path mirror(String office) {
    return root.resolve(MIRROR).resolve(office);
  }

  Path token() {
    return root.resolve(TOKEN);
  }

  Path config() {
    return root.resolve("_config");
  }

  Path manifest() {
    return config().resolve("local.json");
  }

  Path founding() {
    return config().resolve(BootstrapConfig.FILE_NAME);
  }

  /** Exists from the making of the folder until its cluster is known to be founded. */
  Path unfounded() {
    return config().resolve("unfounded");
  }

  Path credentials() {
    return config().resolve("credentials.json");
  }

  Path authority() {
    return config().resolve("authority");
  }

  Path nodeConfig(String office) {
    return config().resolve("nodes").resolve(office);
  }

  Path log(String office) {
    return root.resolve("_logs").resolve(office + ".log");
  }

  /** What belongs to this machine and can be made again: pids, native libraries, the AOT cache. */
  Path run() {
    return root.resolve("_run");
  }
}
