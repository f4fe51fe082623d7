package nearjoin.join.signatures.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import org.junit.jupiter.api.Test;

class PlanLearnerTest {
  private static final MatchSettings SETTINGS = MatchSettings.DEFAULT;
  private static final Registry REGISTRY =
      Registry.deal(SETTINGS, 6, Families.texts(6000, 6, new Random(1)));

  @Test
  void aTinyClusterIsAskedNothingAndGetsATinyPlan() throws InterruptedException {
    Registry tiny = Registry.deal(SETTINGS, 3, Families.texts(100, 3, new Random(2)));
    assertThat(tiny.learn(tiny.candidates(10_000_000)).encode()).hasSizeLessThan(50);
    assertThat(tiny.sampleBytes()).isZero();
  }

  @Test
  void learnsWithNoRecordsOrNoAnswers() throws InterruptedException {
    List<OwnerCapacity> slow = REGISTRY.candidates(4);
    for (var offices : List.of(new TreeMap<String, Position>(), REGISTRY.positions())) {
      Plan plan = PlanLearner.learn(SETTINGS, offices, slow, Duration.ZERO, _ -> Map.of());
      assertThat(Plan.decode(plan.encode()).cells()).isOne();
      assertThat(Estimate.of(plan, plan.records(), slow).firstRun()).isPositive();
    }
  }

  @Test
  void cutsOnlyWhereTheOwnersCallForIt() throws InterruptedException {
    assertThat(REGISTRY.learn(REGISTRY.candidates(10_000_000)).cells()).isOne();
    Plan plan = REGISTRY.learn(REGISTRY.candidates(4));
    assertThat(plan.cells()).isGreaterThan(1);
    assertThat(IntStream.range(0, plan.cells()).mapToObj(plan::owner)).doesNotHaveDuplicates();
    Signer signer = plan.signer();
    assertThat(
            REGISTRY.tokens("office-0").stream()
                .mapToInt(it -> Long.bitCount(signer.cellsOf(it)))
                .average()
                .orElseThrow())
        .isBetween(1.0, 1.1);
  }

  @Test
  void aStemThatMillionsOfRecordsAbroadShareIsNotLocal() throws InterruptedException {
    Random random = new Random(3);
    int offices = 200;
    List<String> texts =
        IntStream.range(0, 100 * offices)
            .mapToObj(at -> "%d.%07d".formatted(100 + at % offices / 2, random.nextInt(10_000_000)))
            .toList();
    Registry regions = Registry.deal(SETTINGS, offices, texts);
    assertThat(localShare(regions, 0)).isGreaterThan(0.8);
    assertThat(localShare(regions, 10_000_000_000L)).isLessThan(0.2);
  }

  private static double localShare(Registry registry, long planFor) throws InterruptedException {
    Plan plan =
        PlanLearner.learn(
            SETTINGS,
            registry.positions(),
            registry.candidates(10_000_000).subList(0, 1),
            Duration.ofHours(6),
            registry,
            Sites.NONE,
            1,
            planFor);
    SignatureList signatures = new SignatureList();
    registry.tokens("office-0").forEach(it -> plan.signer().sign(it, 0, signatures));
    return IntStream.range(0, signatures.count())
        .map(at -> signatures.rank(at, 0) < plan.order().localRanks() ? 1 : 0)
        .average()
        .orElseThrow();
  }

  @Test
  void theFasterLinkGetsMore() throws InterruptedException {
    Plan plan =
        REGISTRY.learn(List.of(REGISTRY.candidates(30).get(0), REGISTRY.candidates(10).get(1)));
    assertThat(plan.share(0)).isBetween(0.65, 0.85);
    assertThat(plan.share(1)).isBetween(0.15, 0.35);
  }

  @Test
  void aMuchLargerOfficeOwnsTheCellUnlessItIsSlowerOrLacksRoom() throws InterruptedException {
    OwnerCapacity equal = new OwnerCapacity("south", 10_000_000, 8, 1L << 35, 1L << 40);
    assertThat(ownerBesideNorth(equal, 1500)).isEqualTo("south");
    assertThat(ownerBesideNorth(equal, 1050)).isEqualTo("north");
    assertThat(ownerBesideNorth(new OwnerCapacity("south", 5_000_000, 8, 1L << 35, 1L << 40), 1500))
        .isEqualTo("north");
    assertThat(ownerBesideNorth(new OwnerCapacity("south", 10_000_000, 8, 1L << 35, 1000), 1500))
        .isEqualTo("north");
  }

  /** North comes first, and has 1,000 records. */
  private static String ownerBesideNorth(OwnerCapacity south, long records)
      throws InterruptedException {
    TreeMap<String, Position> offices = new TreeMap<>();
    offices.put("north", new Position(0, 1000, 0, 1000, 0));
    offices.put("south", new Position(0, records, 0, records, 0));
    OwnerCapacity north = new OwnerCapacity("north", 10_000_000, 8, 1L << 35, 1L << 40);
    return PlanLearner.learn(
            SETTINGS, offices, List.of(north, south), Duration.ofHours(6), _ -> Map.of())
        .owner(0);
  }

  @Test
  void theEstimateNamesTheLimit() throws InterruptedException {
    Plan plan = REGISTRY.learn(REGISTRY.candidates(10_000_000));
    assertThat(limit(plan, new OwnerCapacity("north", 1_000_000, 64, 1L << 35, 1L << 40)))
        .contains("north", "faster link");
    assertThat(limit(plan, new OwnerCapacity("north", 1L << 33, 1, 1L << 35, 1L << 40)))
        .contains("more cores");
    assertThat(limit(plan, new OwnerCapacity("north", 1_000_000, 64, 1L << 35, 1L << 20)))
        .contains("more disk");
  }

  @Test
  void anOfficeThatJoinsLaterHasLocalRanksToo() throws InterruptedException {
    Plan plan = REGISTRY.learn(REGISTRY.candidates(10_000_000));
    SignatureList list = new SignatureList();
    Tokeniser tokeniser = new Tokeniser(SETTINGS);
    for (String parcel : List.of("2001-077-12345", "1999-077-00001", "2001-078-12345")) {
      plan.signer().sign(tokeniser.tokenise(Registry.fields(parcel)), 0, list);
    }
    assertThat(list.rank(0, 0))
        .isLessThan(plan.order().localRanks())
        .isEqualTo(list.rank(1, 0))
        .isNotEqualTo(list.rank(2, 0));
  }

  @Test
  void theNextStepPartsRecordsThatShareAnUnseenNotice() throws InterruptedException {
    Plan plan = REGISTRY.learn(REGISTRY.candidates(10_000_000));
    String notice =
        IntStream.range(0, 50).mapToObj(i -> " notice" + i).collect(Collectors.joining());
    Tokeniser tokeniser = new Tokeniser(SETTINGS);
    PairFilter filter = new PairFilter(SETTINGS.threshold());
    long[] inDoubt = new long[2];
    for (int step = 0; step < inDoubt.length; step++) {
      SignatureList list = new SignatureList();
      for (String text : Families.texts(200, 6, new Random(7))) {
        plan.signer().sign(tokeniser.tokenise(Registry.fields(text + notice)), step, list);
      }
      inDoubt[step] =
          IntStream.range(1, 200).filter(i -> filter.inDoubt(list, i - 1, list, i)).count();
    }
    assertThat(inDoubt[0]).isGreaterThan(100);
    assertThat(inDoubt[1]).isZero();
  }

  @Test
  void rareWordsDoNotChangeWhatAnOfficeAnswers() {
    byte[] question = new Question.Counts(100, 20, true).encode();
    List<byte[]> answers = new ArrayList<>();
    for (String rare : List.of("x", "y")) {
      List<String> texts =
          IntStream.range(0, 100).mapToObj(i -> "deed of sale " + rare.repeat(1 + i / 2)).toList();
      answers.add(
          Registry.deal(SETTINGS, 1, texts).ask(Map.of("office-0", question)).get("office-0"));
    }
    assertThat(answers.get(0)).isEqualTo(answers.get(1));
    assertThat(TokenCounts.decode(answers.get(0), 20).countByKey()).hasSize(3);
  }

  @Test
  void decodersRefuseDamage() throws InterruptedException {
    Fuzz fuzz = Fuzz.DEFAULT.withTrials(600);
    Plan plan = REGISTRY.learn(REGISTRY.candidates(4));
    TokenSet record = REGISTRY.tokens("office-0").getFirst();
    fuzz.check(
        plan.encode(),
        bytes -> {
          Plan damaged = Plan.decode(bytes);
          Signer signer = damaged.signer();
          assertThat(signer.cellsOf(record)).isNotZero();
          signer.sign(record, damaged.steps() - 1, new SignatureList());
        });
    ListedTokens listed = plan.order().listed();
    Question records = new Question.Records(20, listed);
    fuzz.check(records.encode(), Question::decode);
    fuzz.check(answer(records), bytes -> SampledRecord.decode(bytes, listed));
    fuzz.check(answer(new Question.Counts(100, 20, true)), bytes -> TokenCounts.decode(bytes, 20));
  }

  private static byte[] answer(Question question) {
    return REGISTRY.ask(Map.of("office-0", question.encode())).get("office-0");
  }

  private static String limit(Plan plan, OwnerCapacity owner) {
    return Estimate.of(plan, 50_000_000, List.of(owner)).bottleneck();
  }
}
