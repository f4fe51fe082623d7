package nearjoin.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import nearjoin.net.transport.TlsNodes.Node;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a node sends when it has heard from nobody for a while. */
@Timeout(120)
class IsolationTest {
  private static final Route WORK = new Route(1, "work");
  private static final Duration PATIENT = Duration.ofSeconds(60);
  private static final List<String> OFFICES =
      IntStream.range(0, 3 * IsolationGuard.FEW_PEERS).mapToObj(i -> "office-" + i).toList();

  private final List<Relay> relays = new ArrayList<>();
  private final CountDownLatch allAsked = new CountDownLatch(OFFICES.size());
  private TlsNodes nodes;
  private Node owner;

  @BeforeEach
  void connectAndFallSilent(@TempDir Path folder) throws IOException, InterruptedException {
    nodes = new TlsNodes(folder);
    owner = nodes.start("owner");
    for (String office : OFFICES) {
      TlsTransport transport = nodes.start(office).transport();
      transport.serve(WORK, (_, request) -> request.length == 0 ? request : onceAllAreAsked());
      relays.add(new Relay(transport.port()));
      nodes.peers.put(office, relays.getLast().address());
      owner.transport().call(office, WORK, new byte[0], PATIENT);
    }
    Thread.sleep(Duration.ofMillis(1100));
  }

  @AfterEach
  void stop() throws IOException {
    nodes.close();
    for (Relay relay : relays) {
      relay.close();
    }
  }

  @Test
  void aNodeThatIsCutOffSendsToOnlyAFewPeers() throws InterruptedException {
    relays.forEach(Relay::forgetConnections);
    relays.forEach(relay -> relay.bytes.set(0));
    var threads = Executors.newVirtualThreadPerTaskExecutor();
    OFFICES.forEach(office -> threads.execute(() -> askUntilInterrupted(office)));
    while (called() < IsolationGuard.FEW_PEERS) {
      Thread.sleep(10);
    }
    Thread.sleep(300);
    assertThat(called()).isLessThan(2 * IsolationGuard.FEW_PEERS);
    threads.shutdownNow();
    threads.close();
  }

  @Test
  void slowHandlersHoldUpNoOtherCall() throws InterruptedException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<byte[]>> answers =
          OFFICES.stream().map(office -> threads.submit(() -> ask(office))).toList();
      allAsked.await();
      assertThat(answers).allSatisfy(answer -> assertThat(answer.get()).hasSize(2));
    }
    assertThat(owner.traffic().byPhase()).containsKey(Traffic.UPKEEP);
  }

  @Test
  void aPeerGetsItsTurnAlthoughTheFirstFewAreDown() throws InterruptedException {
    IsolationGuard guard = new IsolationGuard(() -> {}, () -> {});
    for (String office : OFFICES.subList(0, IsolationGuard.FEW_PEERS)) {
      guard.await(office, Duration.ZERO);
    }
    long start = System.nanoTime();
    guard.await(OFFICES.getLast(), PATIENT);
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(900));
  }

  private long called() {
    return relays.stream().filter(relay -> relay.bytes.get() > 500).count();
  }

  private byte[] onceAllAreAsked() throws InterruptedException {
    allAsked.countDown();
    allAsked.await();
    return new byte[2];
  }

  private byte[] ask(String office) throws InterruptedException {
    return owner.transport().call(office, WORK, new byte[500], PATIENT);
  }

  private void askUntilInterrupted(String office) {
    try {
      ask(office);
    } catch (InterruptedException expected) {
      // No answer can come.
    }
  }
}
