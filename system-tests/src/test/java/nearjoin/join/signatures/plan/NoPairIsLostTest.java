package nearjoin.join.signatures.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every match meets in a cell, and passes the pair filter at every step. */
class NoPairIsLostTest {
  private static final long SLOW_LINK = 4;

  @ParameterizedTest
  @CsvSource({
    "0.05, words",
    "0.5, words",
    "0.7, qgram:3",
    "0.8, words",
    "0.8, qgram:2",
    "0.9, words",
    "0.9999, words",
    "1, words"
  })
  void underALearntPlan(String threshold, String tokeniser) throws InterruptedException {
    MatchSettings settings = new MatchSettings(Threshold.parse(threshold), tokeniser, List.of());
    Random random = new Random(threshold.hashCode());
    Registry registry = Registry.deal(settings, 6, Families.texts(6000, 6, random));
    Plan plan = Plan.decode(registry.learn(registry.candidates(SLOW_LINK)).encode());
    if (tokeniser.equals("words") && Double.parseDouble(threshold) >= 0.8) {
      assertThat(plan.cells()).isGreaterThan(1);
    }
    assertMatchesMeet(plan, random);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 64})
  void inCellsThatACallerInsistsOn(int cells) throws InterruptedException {
    Random random = new Random(cells);
    Registry registry = Registry.deal(MatchSettings.DEFAULT, 64, Families.texts(100, 64, random));
    Plan plan =
        PlanLearner.learn(
            MatchSettings.DEFAULT,
            registry.positions(),
            registry.candidates(10_000_000),
            Duration.ofHours(1),
            registry,
            Sites.NONE,
            cells,
            0);
    assertThat(plan.cells()).isEqualTo(cells);
    assertMatchesMeet(Plan.decode(plan.encode()), random);
  }

  /** The worst case: every token in which the two differ pulls their scores apart. */
  @ParameterizedTest
  @ValueSource(strings = {"0.05", "0.3", "0.6", "0.75", "0.8", "0.85", "1"})
  void onTheEdgeOfACut(String decimal) {
    Threshold threshold = Threshold.parse(decimal);
    int lost = 0;
    for (int x = 1; x <= 60; x++) {
      for (int y = 1; y <= 60; y++) {
        int overlap = Math.ceilDiv(threshold.p() * (x + y), threshold.p() + threshold.q());
        int distance = x + y - 2 * overlap;
        for (int halves = 0; halves <= 2 * distance && overlap <= Math.min(x, y); halves++) {
          Cut cut = new Cut(new Cut.Size(), halves);
          boolean low = cut.goesLow(0, x, threshold) && cut.goesLow(distance, y, threshold);
          boolean high = cut.goesHigh(0, x, threshold) && cut.goesHigh(distance, y, threshold);
          lost += low || high ? 0 : 1;
        }
      }
    }
    assertThat(lost).isZero();
  }

  /** Blends of two families lie all the way across the cuts between them. */
  private static void assertMatchesMeet(Plan plan, Random random) {
    Threshold threshold = plan.settings().threshold();
    Tokeniser tokeniser = new Tokeniser(plan.settings());
    PairFilter filter = new PairFilter(threshold);
    Signer signer = plan.signer();
    int matches = 0;
    for (int trial = 0; trial < 600; trial++) {
      List<String> words = new ArrayList<>(Families.words(trial % 6, random));
      int size = trial % 10 == 0 ? 1 + random.nextInt(words.size()) : words.size();
      words.addAll(Families.words(random.nextInt(6), random));
      int from = random.nextInt(words.size() - size + 1);
      int slack = size * (threshold.q() - threshold.p()) / (threshold.q() + threshold.p());
      int dropped = Math.min(size - 1, random.nextInt(2 * slack + 1));
      int end = Math.min(words.size(), from + size + Math.max(0, 2 * slack - dropped));
      TokenSet x =
          tokeniser.tokenise(Registry.fields(String.join(" ", words.subList(from, from + size))));
      TokenSet y =
          tokeniser.tokenise(Registry.fields(String.join(" ", words.subList(from + dropped, end))));
      int overlap = (int) x.tokens().stream().filter(new HashSet<>(y.tokens())::contains).count();
      if (threshold.isMetBy(overlap, x.size() + y.size() - overlap)) {
        matches++;
        long shared = signer.cellsOf(x) & signer.cellsOf(y);
        assertThat(shared).isNotZero();
        for (int step = 0; step < plan.steps(); step++) {
          SignatureList pair = new SignatureList();
          signer.sign(x, step, pair);
          signer.sign(y, step, pair);
          assertThat(filter.inDoubt(pair, 0, pair, 1)).isTrue();
        }
      }
    }
    assertThat(matches).isGreaterThan(150);
  }
}
