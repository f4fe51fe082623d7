package nearjoin.join.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.postings.order.Layout;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** A join on a few offices in memory, and the brute force that it must equal. */
abstract class OneJoin {
  static final List<String> OFFICES = List.of("a", "b", "c", "d", "e");

  @TempDir Path folder;
  JoinRig rig;
  Sets sets;
  MatchSettings settings = MatchSettings.DEFAULT;

  @AfterEach
  void stop() {
    rig.close();
  }

  void start(List<String> offices, int seed, int hashBits) {
    rig = new JoinRig(folder, new Tuning(Duration.ofMillis(200), 25, hashBits), offices);
    sets = new Sets(rig, seed);
  }

  void firstRun() throws InterruptedException {
    start(OFFICES, 3, Layout.FULL_HASH_BITS);
    sets.randomDay(600, 600);
    runExactly();
  }

  void night() throws InterruptedException {
    sets.randomDay(40, 600);
    runExactly();
  }

  List<String> runExactly() throws InterruptedException {
    sets.flush();
    List<String> pairs = Sets.pairsOf(rig.run(settings));
    assertThat(pairs).isEqualTo(sets.bruteForce(settings));
    return pairs;
  }

  void copies(String name, int count, int firstWord) {
    for (int i = 0; i < count; i++) {
      sets.put(OFFICES.get(i % 5), name + i, words("deed", firstWord, firstWord + 60));
    }
  }

  static List<String> words(String stem, int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> stem + i).toList();
  }
}
