package nearjoin.join.signatures.coding;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.signatures.plan.Families;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignatureCodesTest {
  private static final String PASSAGE = words("passage", 40);

  @ParameterizedTest
  @CsvSource({
    "0.05, words, 6000",
    "0.8, words, 6000",
    "0.8, qgram:3, 600",
    "1, words, 600",
    "0.8, words, 10"
  })
  void everyStepDecodesToWhatWasSigned(String threshold, String tokeniser, int learntFrom)
      throws InterruptedException {
    Plan plan =
        plan(new MatchSettings(Threshold.parse(threshold), tokeniser, List.of()), learntFrom);
    Random random = new Random(learntFrom);
    for (int count : new int[] {0, 1, 2, 47, 48, 300, 3000}) {
      List<String> texts = new ArrayList<>(Families.texts(count, 2, random));
      for (int i = 0; i < count; i += 1 + random.nextInt(4)) {
        texts.set(i, odd(texts, i, random));
      }
      roundTrip(plan, texts);
    }
    roundTrip(plan, List.of("a", words("long", 120_000), "a", words("long", 119_000)));
  }

  @Test
  void theOrderOfABatchCarriesBytes() throws InterruptedException {
    Plan plan = plan(MatchSettings.DEFAULT, 6000);
    SignatureList list = sign(plan, tokens(plan, Families.texts(8000, 1, new Random(3))), 0);
    Runs runs = new Runs(list);
    int inOneLayer = Layer.encode(plan, list, runs, runs.heads()).length;
    double saved = inOneLayer - BatchCode.encode(plan, list).bytes().length;
    assertThat(saved * Byte.SIZE).isGreaterThan(0.85 * PermutationCode.capacityInBits(8000));
  }

  @Test
  void membersOfClustersCostAFewBytesInEveryStep() throws InterruptedException {
    Random random = new Random(4);
    List<String> originals = Families.texts(20, 6, random);
    List<String> members =
        IntStream.range(0, 2000)
            .mapToObj(i -> originals.get(random.nextInt(20)) + " slip" + i + "x")
            .toList();
    for (int bytes : roundTrip(plan(MatchSettings.DEFAULT, 6000), members)) {
      assertThat(bytes).isLessThan(6 * members.size());
    }
  }

  @Test
  void aBatchTellsTheHeapThatItTakesAndWillTake() throws InterruptedException {
    Plan plan = plan(MatchSettings.DEFAULT, 600);
    List<TokenSet> records = tokens(plan, Families.texts(60, 2, new Random(5)));
    byte[] batch = BatchCode.encode(plan, sign(plan, records, 0)).bytes();
    List<long[]> told = new ArrayList<>();

    SignatureList list =
        BatchCode.decode(plan, batch, (now, all) -> told.add(new long[] {now, all}));

    long taken = told.getLast()[0];
    assertThat(taken).isGreaterThan(2L * list.start(list.count()));
    assertThat(told.get(told.size() / 2)[1]).isBetween(taken * 3 / 4, taken * 2);
  }

  @Test
  void decodersRefuseDamage() throws InterruptedException {
    Plan plan = plan(MatchSettings.DEFAULT, 600);
    List<String> texts = new ArrayList<>(Families.texts(60, 2, new Random(5)));
    texts.addAll(texts.subList(0, 10));
    List<TokenSet> records = tokens(plan, texts);
    Fuzz fuzz = Fuzz.DEFAULT.withTrials(600);
    byte[] batch = BatchCode.encode(plan, sign(plan, records, 0)).bytes();
    fuzz.check(batch, bytes -> BatchCode.decode(plan, bytes));
    for (int step : new int[] {1, plan.steps() - 1}) {
      SignatureList known = sign(plan, records, step - 1);
      fuzz.check(
          RefinementCode.encode(plan, step, known, sign(plan, records, step)),
          bytes -> RefinementCode.decode(plan, step, known, bytes));
    }
  }

  @Test
  void aBatchOfCopiesIsPaddedToBoundTheOwnersMemory() throws InterruptedException {
    Plan plan = plan(MatchSettings.DEFAULT, 10);
    assertThat(roundTrip(plan, Collections.nCopies(20_000, "one deed"))[0]).isBetween(1000, 2000);
  }

  /** Returns the bytes of each step. */
  private static int[] roundTrip(Plan plan, List<String> texts) {
    List<TokenSet> input = tokens(plan, texts);
    BatchCode.Encoded batch = BatchCode.encode(plan, sign(plan, input, 0));
    assertThat(Arrays.stream(batch.order()).sorted().toArray())
        .isEqualTo(IntStream.range(0, input.size()).toArray());
    List<TokenSet> records = Arrays.stream(batch.order()).mapToObj(input::get).toList();
    SignatureList known = BatchCode.decode(plan, batch.bytes());
    assertSame(known, sign(plan, records, 0));
    int[] sizes = new int[plan.steps()];
    sizes[0] = batch.bytes().length;
    for (int step = 1; step < plan.steps(); step++) {
      SignatureList finer = sign(plan, records, step);
      byte[] bytes = RefinementCode.encode(plan, step, known, finer);
      known = RefinementCode.decode(plan, step, known, bytes);
      assertSame(known, finer);
      sizes[step] = bytes.length;
    }
    return sizes;
  }

  private static void assertSame(SignatureList found, SignatureList expected) {
    assertThat(flatten(found)).isEqualTo(flatten(expected));
  }

  private static int[] flatten(SignatureList list) {
    IntArrayList numbers = new IntArrayList();
    for (int i = 0; i < list.count(); i++) {
      numbers.add(list.size(i), list.length(i));
      for (int at = 0; at < list.length(i); at++) {
        numbers.add(list.rank(i, at));
      }
    }
    return numbers.toArray();
  }

  private static String odd(List<String> texts, int index, Random random) {
    String other = texts.get(random.nextInt(index + 1));
    return switch (random.nextInt(6)) {
      case 0 -> other;
      case 1 -> other + " slip" + index;
      case 2 -> texts.get(index) + " " + PASSAGE;
      case 3 -> "single" + random.nextInt(3);
      case 4 -> "2001-%03d-00001 2002-001-%05d 2003-001-00007".formatted(index % 1000, index);
      default -> other.substring(0, 1 + random.nextInt(other.length()));
    };
  }

  private static String words(String start, int count) {
    return IntStream.range(0, count).mapToObj(i -> start + i).collect(Collectors.joining(" "));
  }

  private static Plan plan(MatchSettings settings, int records) throws InterruptedException {
    Registry registry = Registry.deal(settings, 6, Families.texts(records, 6, new Random(1)));
    return registry.learn(registry.candidates(10_000_000));
  }

  private static List<TokenSet> tokens(Plan plan, List<String> texts) {
    Tokeniser tokeniser = new Tokeniser(plan.settings());
    return texts.stream().map(Registry::fields).map(tokeniser::tokenise).toList();
  }

  private static SignatureList sign(Plan plan, List<TokenSet> records, int step) {
    SignatureList list = new SignatureList();
    Signer signer = plan.signer();
    records.forEach(tokens -> signer.sign(tokens, step, list));
    return list;
  }
}
