package nearjoin.join.signatures.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.results.ResultHeap;
import org.junit.jupiter.api.Test;

class PeerCallsTest {
  private static final Timing TIMING = Timing.of(Duration.ofMillis(100), Duration.ofMinutes(1));

  /** An interim result takes the peers that an owner names for all that it lacks. */
  @Test
  void namesEverySilentPeerOnceItNamesOneThatIsAway() throws InterruptedException {
    Mailbox mailbox = new Mailbox();
    CountDownLatch never = new CountDownLatch(1);
    try (PeerCalls calls = callsOver(null, mailbox)) {
      for (int peer = 0; peer < 20; peer++) {
        calls.start(
            "silent " + peer,
            () -> {
              never.await();
              return 0;
            },
            _ -> {});
      }
      calls.start(
          "away",
          () -> {
            throw new NearjoinException(ErrorCode.UNREACHABLE, "It is down.");
          },
          _ -> {});
      while (!calls.isAway("away") || !calls.isQuiet()) {
        mailbox.drain(Duration.ofMillis(10));
      }

      assertThat(calls.awaited(_ -> true)).hasSize(21);
    }
  }

  @Test
  void aPeerIsNotSilentWhileItAnswersTheMessagesOfALongCall() throws InterruptedException {
    MemoryNetwork network = new MemoryNetwork(1);
    Route route = new Route(105, "ids");
    network.join("peer").serve(route, (_, request) -> request);
    Mailbox mailbox = new Mailbox();
    CountDownLatch mayAsk = new CountDownLatch(1);
    CountDownLatch answered = new CountDownLatch(1);
    try (PeerCalls calls = callsOver(network.join("self"), mailbox)) {
      calls.start(
          "peer",
          () -> {
            mayAsk.await();
            calls.exchange("peer", route, new byte[1]);
            answered.countDown();
            new CountDownLatch(1).await();
            return 0;
          },
          _ -> {});
      while (!calls.isQuiet()) {
        mailbox.drain(Duration.ofMillis(10));
      }
      assertThat(calls.awaited(_ -> true)).containsOnlyKeys("peer");

      mayAsk.countDown();
      answered.await();
      mailbox.drain(Duration.ZERO);

      assertThat(calls.awaited(_ -> true)).isEmpty();
    }
  }

  @Test
  void aSlowPeerIsWaitedForWhileItAnswersProbesButNotForEver() throws InterruptedException {
    MemoryNetwork network = new MemoryNetwork(1);
    CountDownLatch never = new CountDownLatch(1);
    network.join("signing").serve(SignatureRoutes.CAPACITY, (_, request) -> request);
    network
        .join("paused")
        .serve(
            SignatureRoutes.CAPACITY,
            (_, request) -> {
              never.await();
              return request;
            });
    Mailbox mailbox = new Mailbox();
    try (PeerCalls calls = callsOver(network.join("self"), mailbox)) {
      for (String peer : List.of("signing", "paused")) {
        calls.start(
            peer,
            () -> {
              never.await();
              return 0;
            },
            _ -> {});
      }
      while (!calls.isQuiet()) {
        mailbox.drain(Duration.ofMillis(10));
      }

      while (calls.isLate("signing")) {
        calls.noteNews("another");
        Thread.sleep(30);
        calls.probeSlowPeers();
        mailbox.drain(Duration.ofMillis(10));
      }
      assertThat(calls.awaited(_ -> true)).containsOnlyKeys("paused");

      while (!calls.isQuiet()) {
        calls.probeSlowPeers();
        mailbox.drain(Duration.ofMillis(5));
      }
      assertThat(calls.awaited(_ -> true)).containsOnlyKeys("paused", "signing");
    }
  }

  @Test
  void newsThatWaitsInTheMailboxIsNoSilence() throws InterruptedException {
    Mailbox mailbox = new Mailbox();
    try (PeerCalls calls = callsOver(null, mailbox)) {
      calls.start(
          "peer",
          () -> {
            new CountDownLatch(1).await();
            return 0;
          },
          _ -> {});
      mailbox.post(() -> calls.noteNews("peer"));
      Thread.sleep(TIMING.election());

      assertThat(calls.isQuiet()).isFalse();
    }
  }

  private static PeerCalls callsOver(Transport transport, Mailbox mailbox) {
    return new PeerCalls(
        new SignatureContext(
            transport,
            null,
            null,
            null,
            Path.of(""),
            TIMING,
            0,
            1,
            new LiveRules(),
            ResultHeap.OF_THIS_NODE),
        mailbox);
  }
}
