package nearjoin.join.signatures.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.join.signatures.messages.Questions;
import nearjoin.join.signatures.plan.Families;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairVerifierTest {
  /** So that the questions and answers pass 2^31. */
  private static final long FIRST_PLACE = (1L << 31) - 3;

  private static final int OFFICES = 3;

  private final Map<Long, TokenSet> records = new HashMap<>();
  private final List<Match> expected = new ArrayList<>();
  private final List<Match> found = new ArrayList<>();
  private long roomBytes = Long.MAX_VALUE;

  /** Offices come and go, answers arrive late, and the owner restarts from what it saved. */
  @ParameterizedTest
  @CsvSource({"0.3, 1", "0.6, 2", "0.8, 3", "0.8, 4", "0.95, 5", "1, 6"})
  void findsEachMatchOnceWithItsExactOverlap(String threshold, int seed)
      throws InterruptedException {
    verifyAmidFaults(plan(threshold), new Random(seed), 0);
  }

  /** With so many pairs at once, records confirm each other's digests. */
  @ParameterizedTest
  @CsvSource({"0.6, 7", "0.8, 8", "0.95, 9"})
  void soDoesItWithManyAtOnce(String threshold, int seed) throws InterruptedException {
    verifyAmidFaults(plan(threshold), new Random(seed), 2000);
  }

  /** Pairs are set aside while answers about them are on their way, and come back among others. */
  @ParameterizedTest
  @CsvSource({"0.6, 10, 0", "0.8, 11, 0", "0.8, 12, 2000", "0.3, 13, 500"})
  void soDoesItInLittleRoom(String threshold, int seed, int atOnce) throws InterruptedException {
    roomBytes = 20_000;
    verifyAmidFaults(plan(threshold), new Random(seed), atOnce);
  }

  @Test
  void wholeTokenSetsAreFetchedOnlyWhileThereIsRoom() throws InterruptedException {
    Plan plan = plan("0.8");
    PairVerifier verifier = new PairVerifier(plan.settings().threshold(), found::add);
    verifier.setRoom(1, OFFICES);
    Homes homes = new Homes(plan, records::get);
    Random random = new Random(1);
    addCopies(plan, verifier, random, 1, 0);
    homes.ask(verifier, 0, office -> office > 0);

    addCopies(plan, verifier, random, 1, 0);
    homes.ask(verifier, 0, office -> office > 0);
    assertThat(homes.tokenSets()).isOne();

    assertThat(verifier.setAside(office -> office > 0, _ -> {})).isTrue();
    homes.ask(verifier, 0, office -> office > 0);
    assertThat(homes.tokenSets()).isEqualTo(2);
  }

  @Test
  void theSetsThatAllOfficesAreAskedForAtOnceFitTheRoom() throws InterruptedException {
    Plan plan = plan("0.8");
    PairVerifier verifier = new PairVerifier(plan.settings().threshold(), found::add);
    verifier.setRoom(300_000, OFFICES);
    Random random = new Random(1);
    IntStream.range(0, 300).forEach(_ -> addCopies(plan, verifier, random, 1, 0));

    long tokens = 0;
    for (int office = 1; office < OFFICES; office++) {
      PairQuestions round = verifier.questions(office, it -> it == 0, it -> it == 0, 400_000);
      assertThat(round.leftSome()).isTrue();
      for (long place : round.tokens()) {
        tokens += records.get(SignatureId.of(office, place)).size();
      }
    }

    assertThat(tokens).isBetween(1L, 3000L);
  }

  private void verifyAmidFaults(Plan plan, Random random, int atOnce) {
    Deque<PairVerifier.Part> aside = new ArrayDeque<>();
    PairVerifier verifier = new PairVerifier(plan.settings().threshold(), found::add);
    for (int i = 0; i < atOnce; i++) {
      addCopies(plan, verifier, random, 1 + random.nextInt(4), random.nextInt(plan.steps()));
    }
    Homes homes = new Homes(plan, records::get);
    Runnable[] inFlight = new Runnable[OFFICES];
    for (int turn = 0; turn < 400 || verifier.undecided() > 0 || !aside.isEmpty(); turn++) {
      verifier.setRoom(roomBytes, OFFICES);
      if (turn < 400) {
        addCopies(plan, verifier, random, 1 + random.nextInt(12), random.nextInt(plan.steps()));
      }
      int office = random.nextInt(OFFICES);
      int away = random.nextInt(8 * OFFICES);
      if (roomBytes < Long.MAX_VALUE && turn < 400 && random.nextInt(5) == 0) {
        verifier.setAside(other -> other == away % OFFICES, aside::add);
      } else if (!aside.isEmpty()) {
        verifier.read(new ByteReader(aside.remove().encoded()));
      }
      if (inFlight[office] == null) {
        inFlight[office] = homes.send(verifier, office, other -> other == away);
      } else {
        inFlight[office].run();
        inFlight[office] = null;
      }
      if (random.nextInt(20) == 0) {
        ByteWriter saved = new ByteWriter();
        verifier.write(saved);
        verifier = new PairVerifier(plan.settings().threshold(), found::add);
        verifier.read(new ByteReader(saved.toBytes()));
        Arrays.fill(inFlight, null);
      }
    }
    assertThat(expected).hasSizeGreaterThan(20);
    assertThat(found).hasSameSizeAs(expected);
    assertThat(new HashSet<>(found).equals(new HashSet<>(expected))).isTrue();
    assertThat(homes.tokenSets()).isPositive();
  }

  @Test
  void aSlipThatTheSignaturesShowCostsLessThanThreeDigests() throws InterruptedException {
    Plan plan = plan("0.8");
    PairVerifier verifier = new PairVerifier(plan.settings().threshold(), found::add);
    Random random = new Random(1);
    for (int pair = 0; pair < 500; pair++) {
      String text = Families.texts(1, 1, random).getFirst();
      addPair(
          plan,
          verifier,
          add(plan, 0, text + " slip" + pair),
          add(plan, 1, text + " slop" + pair),
          1);
    }
    Homes homes = new Homes(plan, records::get);
    while (verifier.undecided() > 0) {
      IntStream.range(0, 2).forEach(office -> homes.ask(verifier, office, _ -> false));
    }
    assertThat(found).containsExactlyInAnyOrderElementsOf(expected).hasSize(500);
    assertThat(homes.bytes()).isLessThan(24 * 500);
    assertThat(homes.tokenSets()).isZero();
  }

  @Test
  void messagesRefuseDamage() throws InterruptedException {
    Plan plan = plan("0.8");
    PairVerifier verifier = new PairVerifier(plan.settings().threshold(), found::add);
    Random random = new Random(1);
    IntStream.range(0, 20).forEach(i -> addCopies(plan, verifier, random, 5, i % plan.steps()));
    Questions asked = Homes.questions(verifier.questions(0, _ -> false, _ -> false, 10_000));
    Homes anyPlace = new Homes(plan, id -> records.getOrDefault(id, records.get(FIRST_PLACE)));
    Fuzz fuzz = Fuzz.DEFAULT.withTrials(500);
    fuzz.check(asked.encode(), bytes -> anyPlace.answer(0, bytes));
    fuzz.check(anyPlace.answer(0, asked.encode()), bytes -> Answers.decode(bytes, asked));
  }

  /** One record in each office, each with fewer than {@code edits} words of an original changed. */
  private void addCopies(Plan plan, PairVerifier verifier, Random random, int edits, int step) {
    List<String> original = List.of(Families.texts(1, 1, random).getFirst().split(" "));
    int size = random.nextInt(4) == 0 ? 1 + random.nextInt(original.size()) : original.size();
    long[] ids = new long[OFFICES];
    for (int office = 0; office < OFFICES; office++) {
      List<String> words = new ArrayList<>(original.subList(0, size));
      for (int left = random.nextInt(edits); left > 0; left--) {
        if (random.nextBoolean() && words.size() > 1) {
          words.remove(random.nextInt(words.size()));
        } else {
          words.add(
              random.nextBoolean()
                  ? "slip" + random.nextInt(1000)
                  : "bformb" + (char) ('a' + random.nextInt(9)));
        }
      }
      ids[office] = add(plan, office, String.join(" ", words));
      for (int other = 0; other < office; other++) {
        addPair(plan, verifier, ids[other], ids[office], step);
      }
    }
  }

  private long add(Plan plan, int office, String text) {
    long id = SignatureId.of(office, FIRST_PLACE + records.size());
    records.put(id, new Tokeniser(plan.settings()).tokenise(Registry.fields(text)));
    return id;
  }

  private void addPair(Plan plan, PairVerifier verifier, long a, long b, int step) {
    SignatureList two = new SignatureList();
    plan.signer().sign(records.get(a), step, two);
    plan.signer().sign(records.get(b), step, two);
    Set<String> union = new HashSet<>(records.get(a).tokens());
    union.addAll(records.get(b).tokens());
    int overlap = two.size(0) + two.size(1) - union.size();
    if (plan.settings().threshold().isMetBy(overlap, union.size())) {
      expected.add(
          new Match(
              a, SignatureId.place(a) + 1, b, SignatureId.place(b) + 1, overlap, union.size(), 1));
    }
    verifier.add(a, b, two, step, 1);
  }

  private static Plan plan(String threshold) throws InterruptedException {
    MatchSettings settings = new MatchSettings(Threshold.parse(threshold), "words", List.of());
    Registry registry =
        Registry.deal(settings, OFFICES, Families.texts(1500, OFFICES, new Random(1)));
    return registry.learn(registry.candidates(10_000_000));
  }
}
