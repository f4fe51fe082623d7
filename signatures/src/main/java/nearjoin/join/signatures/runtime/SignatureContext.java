package nearjoin.join.signatures.runtime;

import java.nio.file.Path;
import java.time.Duration;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamp;
import nearjoin.config.Timing;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Snapshots;
import nearjoin.results.ResultHeap;

/**
 * What the signature protocol takes from its node.
 *
 * @param folder for working files, all of which can be recomputed
 * @param linkBitsPerSecond the most that this node's link carries
 * @param leastCells above 1 only in tests, which need several owners on few records
 */
public record SignatureContext(
    Transport transport,
    Snapshots snapshots,
    Disk disk,
    Stamp stamp,
    Path folder,
    Timing timing,
    long linkBitsPerSecond,
    int leastCells,
    LiveRules rules,
    ResultHeap heap) {

  /** The same node, for the work under one rule. */
  public SignatureContext with(Transport ofSlot, Path slotFolder) {
    return new SignatureContext(
        ofSlot,
        snapshots,
        disk,
        stamp,
        slotFolder,
        timing,
        linkBitsPerSecond,
        leastCells,
        rules,
        heap);
  }

  /** The unit of the protocol's waits: a second by default. No answer rests on a wait. */
  public Duration ticks(int count) {
    return timing.election().dividedBy(10).multipliedBy(count);
  }

  public byte[] call(String peer, Route route, byte[] request) throws InterruptedException {
    return transport.call(peer, route, request, timing.patience());
  }
}
