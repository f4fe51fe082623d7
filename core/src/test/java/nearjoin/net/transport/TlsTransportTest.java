package nearjoin.net.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.pki.Certificates;
import nearjoin.net.transport.TlsNodes.Node;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TlsTransportTest {
  private static final Route ECHO = Route.toAnyProcess(1, "echo");
  private static final Route WORK = new Route(2, "work");
  private static final Duration PATIENT = Duration.ofSeconds(60);
  private static final Duration HASTY = Duration.ofSeconds(1);
  private static final byte[] NOTHING = {};

  @TempDir Path folder;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private TlsNodes nodes;
  private Node north;
  private Node south;

  @BeforeEach
  void start() {
    nodes = new TlsNodes(folder);
    north = echoing(nodes.start("north"));
    south = echoing(nodes.start("süd"));
  }

  @AfterEach
  void stop() {
    nodes.close();
    threads.shutdownNow();
  }

  @Test
  void messagesOfEverySizeCrossInBothDirectionsAtOnceOnOneConnection() throws Exception {
    echo(north, south, NOTHING);
    long handshakeBytes = north.traffic().byPhase().get(Traffic.HANDSHAKE).sent();
    Random random = new Random(1);
    int chunk = Frame.CHUNK_BYTES;
    List<Callable<byte[]>> calls = new ArrayList<>();
    for (int size : new int[] {0, 1, chunk - 1, chunk, chunk + 1, 2 * chunk, 5_000_001}) {
      byte[] message = new byte[size];
      random.nextBytes(message);
      calls.add(() -> echo(north, south, message));
      calls.add(() -> echo(south, north, message));
    }
    for (int i = 0; i < 600; i++) {
      byte[] message = ("call " + i).getBytes(UTF_8);
      calls.add(() -> echo(north, south, message));
    }
    runAll(calls);
    assertThat(north.traffic().byPhase().get(Traffic.HANDSHAKE).sent()).isEqualTo(handshakeBytes);
  }

  @Test
  void handlersThatCallBackAreAnsweredWhileBothEndsAreFullOfCalls() throws Exception {
    CountDownLatch full = new CountDownLatch(2 * Connection.MAX_CALLS);
    List<Callable<byte[]>> calls = new ArrayList<>();
    for (Node node : List.of(north, south)) {
      Node other = node.equals(north) ? south : north;
      node.transport()
          .serve(
              WORK,
              (_, _) -> {
                full.countDown();
                full.await();
                return echo(node, other, NOTHING);
              });
      for (int i = 0; i < 600; i++) {
        calls.add(() -> call(node, other, WORK, PATIENT));
      }
    }
    runAll(calls);
    assertThat(full.getCount()).isZero();
  }

  @Test
  void aSuspendedNodeLooksAbsentAlsoToCallsUnderWayUntilItResumes() throws Exception {
    CountDownLatch suspended = new CountDownLatch(1);
    CountDownLatch stuck = new CountDownLatch(1);
    south
        .transport()
        .serve(
            WORK,
            (_, _) -> {
              south.transport().suspend("its disk hangs");
              suspended.countDown();
              stuck.await();
              return NOTHING;
            });
    assertFails(() -> call(north, south, WORK, PATIENT), ErrorCode.UNREACHABLE, "süd");
    suspended.await();
    assertFails(() -> call(north, south, ECHO, PATIENT), ErrorCode.UNREACHABLE, "its disk hangs");
    assertFails(() -> call(south, north, ECHO, PATIENT), ErrorCode.UNREACHABLE, "its disk hangs");
    stuck.countDown();
    south.transport().resume();
    echo(north, south, NOTHING);
  }

  @Test
  void theCountIsWhatCrossedTheSocketAndFramingIsLean() throws Exception {
    try (Relay relay = relayTo(south)) {
      echo(north, south, new byte[100]);
      assertThat(north.traffic().byPhase().get("echo")).isEqualTo(new Traffic.Bytes(144, 143));
      echo(north, south, new byte[1_000_000]);

      assertThat(north.traffic().total().sent() + south.traffic().total().sent())
          .isEqualTo(relay.bytes.get());
      assertThat(north.traffic().total().received()).isEqualTo(south.traffic().total().sent());
      assertThat(south.traffic().byPhase().get("echo").received()).isLessThan(1_003_000);
      Traffic.Bytes handshake = north.traffic().byPhase().get(Traffic.HANDSHAKE);
      assertThat(handshake.sent() + handshake.received()).isLessThan(1700);
    }
  }

  @Test
  void aHandlerLearnsItsCallerAndItsErrorsKeepTheirCode() throws Exception {
    south
        .transport()
        .serve(
            WORK,
            (caller, _) -> {
              throw new NearjoinException(ErrorCode.SUPERSEDED, "No, " + caller + ".");
            });
    assertFails(() -> call(north, south, WORK, PATIENT), ErrorCode.SUPERSEDED, "No, north.");
    assertFails(() -> call(south, south, WORK, PATIENT), ErrorCode.SUPERSEDED, "No, süd.");
    assertFails(() -> call(south, north, WORK, PATIENT), ErrorCode.NOT_READY, "route 2");
  }

  @Test
  void aMessageOverTheLimitIsRefusedAndTheConnectionLives() throws Exception {
    byte[] tooLarge = new byte[Transport.MAX_MESSAGE_BYTES + 1];
    south.transport().serve(WORK, (_, _) -> tooLarge);
    assertFails(() -> echo(north, south, tooLarge), ErrorCode.OVER_LIMIT, "at most");
    assertFails(() -> call(north, south, WORK, PATIENT), ErrorCode.OVER_LIMIT, "at most");
    echo(north, south, NOTHING);
  }

  @Test
  void aSlowHandlerIsNotSilence() throws Exception {
    echo(north, south, NOTHING);
    south
        .transport()
        .serve(
            WORK,
            (_, _) -> {
              Thread.sleep(HASTY.multipliedBy(2));
              return new byte[] {7};
            });
    assertThat(call(north, south, WORK, HASTY)).containsExactly(7);
    assertThat(north.traffic().byPhase()).containsKey(Traffic.UPKEEP);
  }

  @Test
  void aConnectionThatWentDeadFailsOneCallAndIsReplaced() throws Exception {
    try (Relay relay = relayTo(south)) {
      echo(north, south, NOTHING);
      relay.forgetConnections();
      assertFails(
          () -> call(north, south, ECHO, HASTY), ErrorCode.UNREACHABLE, "stopped answering");
      echo(north, south, NOTHING);
    }
  }

  @Test
  void aStoppedPeerFailsCallsUnderWayAndItsSuccessorIsReached() throws Exception {
    south
        .transport()
        .serve(
            WORK,
            (_, _) -> {
              south.transport().close();
              return NOTHING;
            });
    assertFails(() -> call(north, south, WORK, Duration.ofHours(1)), ErrorCode.UNREACHABLE, "süd");
    echo(north, echoing(nodes.start("süd")), NOTHING);
  }

  @Test
  void anInterruptedCallLeavesTheConnectionAndTheMemoryFree() throws Exception {
    Node small = nodes.start(nodes.identity("small", PATIENT), Link.parse("8mbit"), 100_000);
    echo(north, echoing(small), NOTHING);
    long handshakeBytes = north.traffic().byPhase().get(Traffic.HANDSHAKE).sent();
    for (int i = 0; i < 3; i++) {
      long before = small.traffic().total().received();
      Future<byte[]> call = threads.submit(() -> echo(north, small, new byte[30_000_000]));
      while (small.traffic().total().received() < before + 100_000) {
        Thread.sleep(5);
      }
      call.cancel(true);
    }
    echo(north, small, new byte[50_000]);
    assertThat(north.traffic().byPhase().get(Traffic.HANDSHAKE).sent()).isEqualTo(handshakeBytes);
  }

  @Test
  void largeRequestsWaitForMemoryWhileSmallOnesPass() throws Exception {
    Node small = echoing(nodes.start(nodes.identity("small", PATIENT), null, 2_000_000));
    CountDownLatch twoInside = new CountDownLatch(2);
    CountDownLatch release = new CountDownLatch(1);
    AtomicInteger entered = new AtomicInteger();
    small
        .transport()
        .serve(
            WORK,
            (_, _) -> {
              entered.incrementAndGet();
              twoInside.countDown();
              release.await();
              return NOTHING;
            });
    Callable<byte[]> large =
        () -> north.transport().call("small", WORK, new byte[1_000_000], PATIENT);
    Future<?> all = threads.submit(() -> runAll(Collections.nCopies(20, large)));
    twoInside.await();
    for (int i = 0; i < 50; i++) {
      echo(north, small, NOTHING);
    }
    assertThat(entered).hasValue(2);
    assertThat(small.traffic().total().received()).isLessThan(2_400_000);
    release.countDown();
    all.get();
    assertThat(entered).hasValue(20);
  }

  @Test
  void aSaturatedLinkKeepsItsRateAndExpiresNobodysPatience() throws Exception {
    Node hub = echoing(nodes.start("hub", Link.parse("8mbit/5ms/2ms")));
    List<Callable<byte[]>> calls = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      Node office = echoing(nodes.start("office-" + i));
      echo(hub, office, NOTHING);
      calls.add(() -> office.transport().call("hub", ECHO, new byte[75_000], HASTY));
      calls.add(
          () -> hub.transport().call(office.transport().self(), ECHO, new byte[75_000], HASTY));
    }
    echo(north, hub, NOTHING);
    long startNanos = System.nanoTime();
    Future<?> all = threads.submit(() -> runAll(calls));
    int smallCalls = 0;
    for (; !all.isDone(); smallCalls++) {
      call(north, hub, ECHO, HASTY);
    }
    all.get();
    // 1.5 MB each way cannot cross sooner, and the small calls did not queue behind them.
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(1500));
    assertThat(smallCalls).isGreaterThan(4);
  }

  @Test
  void aNodeCannotAnswerForAnotherOffice() {
    nodes.peers.put("west", nodes.peers.address("süd").orElseThrow());
    assertFails(
        () -> north.transport().call("west", ECHO, NOTHING, PATIENT),
        ErrorCode.UNREACHABLE,
        "certificate of süd");
  }

  @Test
  void certificatesOfAnotherAuthorityOrPastTheirDateAreRefusedInBothDirections() {
    try (TlsNodes others = new TlsNodes(folder.resolve("others"))) {
      Node foreign = echoing(nodes.start(others.identity("foreign", PATIENT), null, 1 << 20));
      Node expired =
          echoing(nodes.start(nodes.identity("expired", Duration.ofHours(-1)), null, 1 << 20));
      for (Node refused : List.of(foreign, expired)) {
        assertFails(() -> echo(refused, north, NOTHING), ErrorCode.UNREACHABLE, "north");
        assertFails(() -> echo(north, refused, NOTHING), ErrorCode.UNREACHABLE, "PKIX");
      }
    }
  }

  @Test
  void aRevokedCertificateLosesItsOpenConnectionAndGetsNoOther() throws Exception {
    echo(south, north, NOTHING);
    nodes.peers.revoke(List.of(Certificates.serial(south.identity().certificate())));
    assertFails(() -> echo(south, north, NOTHING), ErrorCode.UNREACHABLE, "north");
    assertFails(() -> echo(south, north, NOTHING), ErrorCode.UNREACHABLE, "north");
    assertFails(() -> echo(north, south, NOTHING), ErrorCode.UNREACHABLE, "revoked");
    echo(nodes.start("süd"), north, NOTHING);
  }

  private Relay relayTo(Node node) throws Exception {
    Relay relay = new Relay(node.transport().port());
    nodes.peers.put(node.transport().self(), relay.address());
    return relay;
  }

  private int runAll(List<Callable<byte[]>> calls) throws Exception {
    for (Future<byte[]> call : threads.invokeAll(calls)) {
      call.get();
    }
    return calls.size();
  }

  private static Node echoing(Node node) {
    node.transport().serve(ECHO, (_, request) -> request);
    return node;
  }

  private static byte[] echo(Node from, Node to, byte[] message) throws InterruptedException {
    byte[] answer = from.transport().call(to.transport().self(), ECHO, message, PATIENT);
    assertThat(answer).isEqualTo(message);
    return answer;
  }

  private static byte[] call(Node from, Node to, Route route, Duration patience)
      throws InterruptedException {
    return from.transport().call(to.transport().self(), route, NOTHING, patience);
  }

  private static void assertFails(ThrowingCallable call, ErrorCode code, String words) {
    assertThatThrownBy(call)
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(NearjoinException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
