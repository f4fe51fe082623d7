package nearjoin.join.signatures.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.results.ResultHeap;
import org.junit.jupiter.api.Test;

class PeerCallsTest {
  private static final Timing TIMING = Timing.of(Duration.ofMillis(100), Duration.ofMinutes(1));

  /** An interim result takes the peers that an owner names for all that it lacks. */
  @Test
  void namesEverySilentPeerOnceItNamesOneThatIsAway() throws InterruptedException {
    Mailbox mailbox = new Mailbox();
    CountDownLatch never = new CountDownLatch(1);
    try (PeerCalls calls =
        new PeerCalls(
            new SignatureContext(
                null,
                null,
                null,
                null,
                Path.of(""),
                TIMING,
                0,
                1,
                new LiveRules(),
                ResultHeap.OF_THIS_NODE),
            mailbox)) {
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
}
