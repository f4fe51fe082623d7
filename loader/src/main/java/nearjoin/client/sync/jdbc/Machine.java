package nearjoin.client.sync.jdbc;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The machine that runs the pass. */
public final class Machine {
  private static final Path ID = Path.of("/etc/machine-id");
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

  private Machine() {}

  static boolean isCalled(String host) {
    try {
      InetAddress address = InetAddress.getByName(host);
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (IOException unknownToTheDriverToo) {
      return false;
    }
  }

  /** Machines from one image may share their id, and those of two sites their name. */
  public static List<String> identity() {
    try {
      return List.of(
          Files.exists(ID) ? Files.readString(ID).strip() : "",
          // Java gives the name only if it resolves, which a container's need not.
          Files.exists(HOST_NAME)
              ? Files.readString(HOST_NAME).strip()
              : InetAddress.getLocalHost().getHostName());
    } catch (IOException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Nothing tells this machine from another, so name the database with --origin. " + e,
          e);
    }
  }
}
