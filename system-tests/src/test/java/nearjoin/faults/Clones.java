package nearjoin.faults;

import java.nio.file.Path;
import nearjoin.config.NodeConfig;
import nearjoin.net.transport.Address;

/** A node as a copy of its machine would run it. */
public final class Clones {
  private Clones() {}

  /** The same office and keys, on free ports, and on the folders data and mirror given here. */
  public static NodeConfig configure(NodeConfig real, Path folder) {
    return new NodeConfig(
        real.office(),
        folder.resolve("data"),
        folder.resolve("mirror"),
        real.founding(),
        new Address(real.listen().host(), 0),
        real.authority(),
        real.authorityFolder(),
        real.identity(),
        new Address(real.http().host(), 0),
        real.https(),
        real.credentials(),
        real.rateCap(),
        real.link(),
        real.timeouts(),
        false);
  }
}
