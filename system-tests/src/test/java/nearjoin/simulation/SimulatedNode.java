package nearjoin.simulation;

import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import nearjoin.cluster.log.LogSizes;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.ClusterId;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.Timing;
import nearjoin.faults.Folders;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Peers;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.Node;
import nearjoin.server.node.context.JoinFactory;
import nearjoin.server.node.context.NodeContext;

/** One life of a node, from its start to a power cut. */
final class SimulatedNode {
  private static final Timing TIMING = Timing.of(Duration.ofMillis(150), Duration.ofMillis(200));

  interface Request<T> {
    T to(Node node) throws InterruptedException;
  }

  private final MemoryNetwork network;
  private final FaultyDisk disk;
  private final NodeContext parts;
  private final CompletableFuture<Node> node = new CompletableFuture<>();
  private volatile CompletableFuture<Void> exited = new CompletableFuture<>();

  private volatile Duration clockError = Duration.ZERO;
  private volatile boolean diskFull;

  SimulatedNode(
      BootstrapConfig founding,
      Path data,
      Path mirror,
      MemoryNetwork network,
      Transport transport,
      FaultyDisk disk,
      JoinFactory joins,
      LogSizes logSizes,
      InstantSource clock) {
    this.network = network;
    this.disk = disk;
    parts =
        new NodeContext(
            new ClusterId(1),
            founding,
            data,
            mirror,
            data.resolveSibling("keys"),
            transport,
            network.traffic(transport.self()),
            new Peers(),
            disk,
            TIMING,
            logSizes,
            () -> clock.instant().plus(clockError),
            joins,
            transport.self().startsWith(Hubs.PREFIX));
  }

  void boot() {
    try {
      node.complete(new Node(parts));
    } catch (RuntimeException e) {
      node.completeExceptionally(e);
      throw e;
    }
  }

  /**
   * Its threads live a little longer, but reach neither the network nor the disk. The run log has
   * no such disk beneath it, so it is put back as it was at this moment.
   */
  synchronized void cutPower() {
    if (!disk.hasCrashed()) {
      network.down(parts.transport().self());
      Path runLogAsItWas = parts.data().resolveSibling("run-log-at-power-cut");
      Folders.replace(runLogAsItWas, parts.runLogFolder());
      if (diskFull) {
        Folders.emptyTermFile(runLogAsItWas);
      }
      try {
        disk.crash();
      } catch (RuntimeException e) {
        // This may be a node's thread, which would swallow it and leave the seed hanging.
        exited.completeExceptionally(e);
        return;
      }
      exited =
          node.thenAcceptAsync(Node::close, Thread::startVirtualThread)
              .exceptionally(_ -> null)
              .thenRun(() -> Folders.replace(parts.runLogFolder(), runLogAsItWas));
    }
  }

  void setClockError(Duration error) {
    clockError = error;
  }

  /**
   * Ratis writes past this disk, so a power cut then empties its term file as a full disk would.
   */
  void setDiskFull(boolean full) {
    diskFull = full;
    if (full) {
      disk.limitRoom(parts.data(), 0);
      disk.limitRoom(parts.mirror(), 0);
    } else {
      disk.heal();
    }
  }

  /** Another node with this one's configuration, on the folders data and mirror given here. */
  Node bootClone(Transport transport, Path folder) {
    return new Node(
        new NodeContext(
            parts.cluster(),
            parts.founding(),
            folder.resolve("data"),
            folder.resolve("mirror"),
            folder.resolve("keys"),
            transport,
            new Traffic(),
            new Peers(),
            new FaultyDisk(0),
            parts.timing(),
            parts.logSizes(),
            parts.clock(),
            parts.joinFactory(),
            parts.hub()));
  }

  FaultyDisk disk() {
    return disk;
  }

  void awaitExit() {
    try {
      exited.join();
    } catch (CompletionException e) {
      // A new one each time: try-with-resources cannot add a failure to itself.
      throw new AssertionError(parts.transport().self() + " did not exit cleanly.", e);
    }
  }

  /** Whatever the node says after the power cut never reaches the client. */
  <T> T ask(Request<T> request) throws InterruptedException {
    requirePower();
    try {
      return request.to(node.join());
    } finally {
      requirePower();
    }
  }

  private void requirePower() {
    if (disk.hasCrashed() || !node.isDone()) {
      throw new NearjoinException(ErrorCode.UNREACHABLE, parts.transport().self() + " is down.");
    }
  }
}
