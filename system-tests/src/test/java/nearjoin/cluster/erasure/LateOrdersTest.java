package nearjoin.cluster.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import nearjoin.config.Timing;
import nearjoin.join.signatures.messages.CopyOrders;
import nearjoin.join.signatures.messages.CopyReport;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Orders from before and after a cell changed hands reach its hubs during an erasure. */
class LateOrdersTest {
  private static final Timing TIMING = Timing.of(Duration.ofMillis(500), Duration.ofSeconds(3));
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final List<String> HUBS = List.of("hub-0", "hub-1");
  private static final int TOKENS = 7;

  /** By head, what the leader last told it. */
  private final Map<String, byte[]> assignments = new ConcurrentHashMap<>();

  private final Map<String, CopyOrders> orders = new ConcurrentHashMap<>();
  private final Map<String, Semaphore> mayForget =
      Map.of("hub-0", new Semaphore(0), "hub-1", new Semaphore(0));
  private final Semaphore forgot = new Semaphore(0);
  private TestCluster cluster;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void signaturesThatPassThereAndBackAreErased(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, 2, 1).withHubs(2, 0).withOneCellOn(1).withTiming(TIMING);
    cluster.tamper(Watched::new);
    cluster.up();
    byte[] json = "{\"id\":\"x\",\"text\":\"one two three four five six seven\"}".getBytes(UTF_8);
    cluster.node("b").store().write(List.of(Change.put(ValidRecord.parse(json))));
    await(
        "both hubs have it",
        () -> {
          cluster.completeRun("a");
          return holds("hub-0") && holds("hub-1");
        });
    String former = HUBS.stream().filter(assignments::containsKey).findFirst().orElseThrow();
    String present = HUBS.get(1 - HUBS.indexOf(former));
    cluster.stop(former);
    cluster.completeRun("a");
    // A hub that has restarted knows nothing of its promotion.
    cluster.stop(present);
    cluster.up();

    FutureTask<ErasureReceipt> erasure =
        new FutureTask<>(
            () -> persistently(() -> cluster.control("a").eraser().erase("b", "x", "ada")));
    Thread.startVirtualThread(erasure);
    try {
      letForget(present);
      copy(former, present);
      letForget(former);
      letForget(former);
      copy(present, former);
    } finally {
      mayForget.values().forEach(it -> it.release(1000));
    }

    assertThat(erasure.get().notReached()).isEmpty();
    assertThat(DiskScan.of(folder).withSignatureOf(TOKENS)).isEmpty();
  }

  private void letForget(String hub) throws Exception {
    mayForget.get(hub).release();
    await(hub + " has answered", forgot::tryAcquire);
  }

  private void copy(String head, String standby) throws Exception {
    persistently(() -> tell(head, SignatureRoutes.ASSIGN, assignments.get(head)));
    await(
        standby + " has the signature again",
        () -> {
          CopyReport.Cell copy = order(standby, head, Map.of(standby, 0L));
          CopyReport.Cell original = order(head, head, Map.of(standby, copy.ticket()));
          return holds(standby)
              && copy.commit().isPresent()
              && copy.commit()
                  .map(CopyReport.Commit::manifestHash)
                  .equals(original.commit().map(CopyReport.Commit::manifestHash));
        });
  }

  private CopyReport.Cell order(String hub, String head, Map<String, Long> tickets)
      throws Exception {
    CopyOrders old = orders.get(head);
    CopyOrders.Cell was = old.cells().getFirst();
    var cell =
        new CopyOrders.Cell(
            was.epoch(), head, false, new TreeMap<>(tickets), was.remote(), was.limit());
    byte[] again =
        new CopyOrders(old.newestRun(), old.baseRun(), old.planDigest(), List.of(cell)).encode();
    return CopyReport.decode(persistently(() -> tell(hub, SignatureRoutes.COPY_ORDERS, again)))
        .cells()
        .getFirst();
  }

  private byte[] tell(String hub, Route route, byte[] request) throws InterruptedException {
    return cluster.parts("a").transport().call(hub, route, request, PATIENCE);
  }

  private boolean holds(String hub) throws IOException {
    return !DiskScan.of(cluster.folder(hub)).withSignatureOf(TOKENS).isEmpty();
  }

  private final class Watched implements ForwardingTransport {
    private final Transport wire;

    Watched(Transport wire) {
      this.wire = wire;
    }

    @Override
    public Transport inner() {
      return wire;
    }

    @Override
    public byte[] call(String peer, Route route, byte[] request, Duration patience)
        throws InterruptedException {
      if (route.equals(SignatureRoutes.ASSIGN)) {
        assignments.put(peer, request);
      } else if (route.equals(SignatureRoutes.COPY_ORDERS)) {
        CopyOrders given = CopyOrders.decode(request);
        orders.put(given.cells().getFirst().head(), given);
      } else if (route.equals(ErasureCalls.FORGET.route()) && HUBS.contains(peer)) {
        mayForget.get(peer).acquire();
        byte[] answer = wire.call(peer, route, request, PATIENCE);
        forgot.release();
        return answer;
      }
      return wire.call(peer, route, request, patience);
    }
  }
}
