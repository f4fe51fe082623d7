package nearjoin.server.node.status;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import nearjoin.common.disk.DiskWatchdog;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.TlsTransport;
import nearjoin.server.node.context.NodeContext;

/**
 * Takes a node off the network while one of its disks hangs. It would otherwise answer every sign
 * of life and finish no work, whereas the cluster knows how to go on without an absent node.
 */
public final class HungDiskGuard implements AutoCloseable {
  private final DiskWatchdog watchdog;

  public HungDiskGuard(NodeContext context, TlsTransport transport, Duration tick) {
    List<Path> folders =
        List.of(
            context.data(),
            context.mirror(),
            context.storeFolder(),
            context.workFolder(),
            context.runLogFolder(),
            context.resultsFolder(),
            context.verdictsFolder(),
            context.entitiesFolder());
    watchdog = new DiskWatchdog(context.disk(), folders, tick, suspending(transport));
  }

  private static DiskWatchdog.Listener suspending(TlsTransport transport) {
    return new DiskWatchdog.Listener() {
      @Override
      public void onHang(Path folder) {
        transport.suspend("the disk of " + folder + " does not answer");
      }

      @Override
      public void onRecovery() {
        transport.resume();
      }
    };
  }

  public Optional<NearjoinException> obstacle() {
    return watchdog
        .hungFolder()
        .map(
            folder ->
                new NearjoinException(
                    ErrorCode.NOT_READY,
                    "The disk of %s does not answer. The node takes no part until it does."
                        .formatted(folder)));
  }

  @Override
  public void close() {
    watchdog.close();
  }
}
