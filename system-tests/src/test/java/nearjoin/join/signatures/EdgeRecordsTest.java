package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.simulation.InMemoryIfRoomy;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Pairs that just reach the threshold, and pairs that miss it by one token, through the whole
 * protocol. Takes {@code -Dedges} and {@code -Dfirst.seed}.
 */
class EdgeRecordsTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d", "e", "f");
  private static final List<String> THRESHOLDS =
      List.of("0.8", "0.5", "0.99", "0.6667", "0.9", "0.75", "1", "0.5001");
  private static final int FAMILIES_A_DAY = 60;

  /** Where a word lies in the token order. */
  private enum Rarity {
    /** After the first day the plan has seen none of these, so they tie in their ranks. */
    NEW,
    /** Used by many records of one office, which a cut may be made on. */
    LOCAL,
    SKEWED,
    /** One of a few hundred that are equally common. */
    TIED
  }

  private Random random;
  private int serial;

  static LongStream seeds() {
    long first = Long.getLong("first.seed", 0);
    return LongStream.range(first, first + Integer.getInteger("edges", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noPairOnTheEdgeIsLostOrAdded(
      long seed, @TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    random = new Random(new SplittableRandom(seed).nextLong());
    Threshold threshold = Threshold.parse(THRESHOLDS.get((int) (seed % THRESHOLDS.size())));
    try (SignatureRig rig = new SignatureRig(folder, OFFICES, random.nextInt(1, 7), seed)) {
      rig.settings = new MatchSettings(threshold, "words", List.of());
      for (int day = 0; day < 3; day++) {
        for (int family = 0; family < FAMILIES_A_DAY; family++) {
          addFamily(rig.registry, threshold);
        }
        assertThat(Registry.pairsOf(rig.runExactly().result())).isNotEmpty();
      }
    }
  }

  /** Any two members share just the core. Some families are large enough to be crowds. */
  private void addFamily(Registry registry, Threshold threshold) {
    int size = (int) Math.pow(random.nextInt(15) == 0 ? 5000 : 100, random.nextDouble());
    String home = pick(OFFICES);
    List<String> core = words(size, home, List.of());
    int slack = (int) ((long) size * threshold.q() / threshold.p()) - size;
    int members = size < 200 && random.nextInt(15) == 0 ? 30 : 3;
    int first = pick(List.of(0, slack, slack / 2, random.nextInt(slack + 1)));
    for (int member = 0; member < members; member++) {
      String office = member == 0 ? home : pick(OFFICES);
      int extra = member == 0 ? first : slack - first + (member + 1) % 2;
      List<String> words =
          Stream.concat(core.stream(), words(extra, office, core).stream()).toList();
      registry.put(office, String.valueOf(random.nextInt(200)), words);
    }
  }

  /** Mostly of one rarity, so that the differences gather at one end of the order. */
  private List<String> words(int count, String office, List<String> others) {
    Rarity usual = pick(List.of(Rarity.values()));
    List<String> words = new ArrayList<>();
    while (words.size() < count) {
      String word = word(random.nextInt(8) == 0 ? pick(List.of(Rarity.values())) : usual, office);
      words.add(words.contains(word) || others.contains(word) ? word(Rarity.NEW, office) : word);
    }
    return words;
  }

  private String word(Rarity rarity, String office) {
    return switch (rarity) {
      case NEW -> random.nextBoolean() ? Registry.word("new", serial++) : "77-" + serial++;
      case LOCAL -> Registry.word("town" + office, random.nextInt(30));
      case SKEWED -> Registry.word("w", (int) Math.pow(5000, random.nextDouble()));
      case TIED -> Registry.word("tied", random.nextInt(300));
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
