package nearjoin.join.signatures.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.results.ResultHeap;
import org.junit.jupiter.api.Test;

class SlotMultiplexerTest {
  /** A bundle that is not full would wait for minutes. */
  private static final Timing TIMING = Timing.of(Duration.ofHours(10), Duration.ofHours(10));

  private final MemoryNetwork network = new MemoryNetwork(1);
  private final AtomicInteger messages = new AtomicInteger();
  private final SlotMultiplexer asking = join("a");
  private final SlotMultiplexer answering = join("b");

  @Test
  void theRulesCallsToOnePeerShareAMessage() throws Exception {
    assertThat(callAll(slot -> new byte[slot])).containsExactly("0 bytes", "1 bytes", "2 bytes");
    assertThat(messages).hasValue(1);
  }

  @Test
  void oneRulesRefusalIsNotAnothers() throws Exception {
    IntFunction<byte[]> answer =
        slot -> {
          if (slot == 1) {
            throw new NearjoinException(ErrorCode.STATE_LOST, "Lost.");
          }
          return new byte[slot];
        };
    assertThat(callAll(answer)).containsExactly("0 bytes", "STATE_LOST", "2 bytes");
  }

  @Test
  void largeAnswersTravelAlone() throws Exception {
    assertThat(callAll(_ -> new byte[2_000_000])).containsOnly("2000000 bytes");
    assertThat(messages).hasValue(3);
  }

  @Test
  void closingWaitsForTheRequestsUnderWayAndRefusesOthers() throws Exception {
    Semaphore begun = new Semaphore(0);
    Semaphore mayEnd = new Semaphore(0);
    answering
        .slot(0, () -> {})
        .serve(
            SignatureRoutes.SAMPLE,
            (_, request) -> {
              begun.release();
              mayEnd.acquire();
              return request;
            });
    Callable<byte[]> call =
        () ->
            asking
                .slot(0, () -> {})
                .call("b", SignatureRoutes.SAMPLE, new byte[1], TIMING.patience());
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<byte[]> underWay = threads.submit(call);
      begun.acquire();
      Thread closing = Thread.startVirtualThread(answering::close);
      boolean closedEarly = closing.join(Duration.ofMillis(100));
      mayEnd.release(2);
      closing.join();
      assertThat(closedEarly).isFalse();
      assertThat(underWay.get()).hasSize(1);
      assertThatThrownBy(call::call).hasMessageContaining("stopping");
    }
  }

  private List<String> callAll(IntFunction<byte[]> answer) throws Exception {
    network.intercept(
        (_, _, _) -> {
          messages.incrementAndGet();
          return MemoryNetwork.Verdict.DELIVER;
        });
    List<Callable<String>> calls = new ArrayList<>();
    for (int slot : List.of(0, 1, 2)) {
      answering.slot(slot, () -> {}).serve(SignatureRoutes.BATCHES, (_, _) -> answer.apply(slot));
      calls.add(() -> call(slot));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAll(calls).stream().map(Future::resultNow).toList();
    }
  }

  private String call(int slot) throws InterruptedException {
    try {
      return asking
              .slot(slot, () -> {})
              .call("b", SignatureRoutes.BATCHES, new byte[1], Duration.ofMinutes(1))
              .length
          + " bytes";
    } catch (NearjoinException e) {
      return e.code().name();
    }
  }

  private SlotMultiplexer join(String office) {
    LiveRules three = new LiveRules();
    three.set(0b111);
    return new SlotMultiplexer(
        new SignatureContext(
            network.join(office),
            null,
            null,
            null,
            Path.of(""),
            TIMING,
            0,
            1,
            three,
            ResultHeap.OF_THIS_NODE));
  }
}
