package nearjoin.server.node.membership;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.cluster.resultstore.MemoryLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AnnouncerTest {
  private final MemoryLog log = LoneVoter.founded(List.of("b", "c"));
  private final Map<String, Long> listed = new ConcurrentHashMap<>();
  private final Set<String> answersRetries = ConcurrentHashMap.newKeySet();
  private final Announcer announcer =
      new Announcer(
          "delivers",
          new Calls(),
          Timing.of(Duration.ofMillis(20), Duration.ofSeconds(1)),
          () -> Optional.of(log));

  /** A round that the test begins reaches everybody. */
  private final class Calls implements Announcer.Topic {
    @Override
    public Map<String, Long> debts(RunLog unused) {
      return Map.copyOf(listed);
    }

    @Override
    public Parallel.Asker<Call.Nothing> beginRound() {
      boolean isRetry = Thread.currentThread().getName().equals("delivers");
      return member -> {
        if (isRetry && !answersRetries.contains(member)) {
          throw new NearjoinException(ErrorCode.UNREACHABLE, member + " is away.");
        }
        return Call.Nothing.NOTHING;
      };
    }

    @Override
    public List<Entry> receipts(Map<String, Long> paid) {
      // As in the run log, a receipt clears only the debt with its number.
      paid.forEach(listed::remove);
      return List.of();
    }
  }

  @AfterEach
  void close() {
    announcer.close();
  }

  @Test
  void aCallThatBeganBeforeAChangeDoesNotSettleIt() throws Exception {
    listed.put("b", 1L);
    announcer.owe(List.of("c"));
    Parallel.Asker<Call.Nothing> early = announcer.beginRound();
    listed.put("b", 2L);
    announcer.owe(List.of("c"));

    assertThat(Parallel.askEach(List.of("b", "c"), early).failures()).isEmpty();
    assertThat(announcer.notTold()).containsExactly("b", "c");
    announcer.logReceipts(log);
    assertThat(announcer.notTold()).containsExactly("b", "c");

    assertThat(Parallel.askEach(List.of("b", "c"), announcer.beginRound()).failures()).isEmpty();
    assertThat(announcer.notTold()).isEmpty();
    announcer.logReceipts(log);
    assertThat(announcer.notTold()).isEmpty();
  }

  @Test
  void aMemberIsTriedUntilItAnswersOrRetires() throws Exception {
    announcer.owe(List.of("b", "c"));
    log.append(new Entry.Retire("c", 1));
    await("only b is owed", () -> announcer.notTold().equals(Set.of("b")));

    answersRetries.add("b");
    await("b is told", () -> announcer.notTold().isEmpty());
  }
}
