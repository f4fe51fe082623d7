package nearjoin.join.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Many nights against brute force, each after a mishap drawn at random. */
class JoinHistoryTest {
  private static final int NIGHTS = 12;

  @TempDir Path folder;
  private Random random;
  private JoinRig rig;
  private Sets sets;
  private MatchSettings settings;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("histories", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Timeout(120)
  void everyNightEqualsBruteForce(int seed) throws InterruptedException {
    random = new Random(seed * 7919L);
    Tuning tuning = new Tuning(Duration.ofMillis(100), 25, pick(List.of(58, 58, 9)));
    settings = new MatchSettings(Threshold.parse(pick(List.of("0.8", "0.6"))), "words", List.of());
    try (JoinRig started = new JoinRig(folder, tuning, List.of("a", "b", "c", "d", "z"))) {
      rig = started;
      sets = new Sets(rig, seed);
      Random losses = new Random(seed);
      rig.network.intercept(
          (_, _, _) -> losses.nextInt(100) == 0 ? Verdict.LOSE_ANSWER : Verdict.DELIVER);
      sets.randomDay(600, 600);
      for (int night = 0; night < NIGHTS; night++) {
        sets.flush();
        assertThat(Sets.pairsOf(rig.run(settings)))
            .as("night %d", night)
            .isEqualTo(sets.bruteForce(settings));
        mishap(night);
        sets.randomDay(pick(List.of(0, 3, 20, 50)), 600);
        if (night % 3 == 0) {
          // Corrections of the same few ids, so that offices shed dead postings.
          sets.randomDay(80, 40);
        }
      }
    }
  }

  private void mishap(int night) throws InterruptedException {
    String office = pick(List.copyOf(rig.stores.keySet()));
    switch (random.nextInt(6)) {
      case 0 -> rig.add("b" + night);
      case 1 -> retire(office);
      case 2 -> failARun();
      default -> rig.loseFiles(office, pick(List.of("guests-", "guests-", "shard-", "manifest")));
    }
  }

  private void retire(String office) {
    if (rig.stores.size() > 3) {
      rig.retire(office);
      sets.forget(office);
    }
  }

  /** All its work is done, and none is published. */
  private void failARun() throws InterruptedException {
    sets.randomDay(20, 600);
    sets.flush();
    try {
      rig.run(
          settings,
          (join, input, control) -> {
            join.run(input, control);
            throw new CancellationException();
          });
    } catch (CancellationException _) {
      // As planned.
    }
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
