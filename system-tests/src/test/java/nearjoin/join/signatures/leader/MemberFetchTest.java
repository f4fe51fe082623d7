package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.signatures.messages.IdRequest;
import nearjoin.join.signatures.messages.MemberAnswers;
import nearjoin.join.signatures.messages.MemberRequest;
import nearjoin.join.signatures.messages.PivotSketch;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.RecordRef;
import org.junit.jupiter.api.Test;

class MemberFetchTest {
  private final Random random = new Random(3);
  private final Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);
  private final List<TokenSet> records = new ArrayList<>();
  private final List<MissingRecords.Member> members = new ArrayList<>();
  private int mostAnswered = Integer.MAX_VALUE;
  private int requests;
  private int bytes;

  /** Some members are too far from their pivots for the sums, and the office stops early. */
  @Test
  void everyMemberComesBackWithExactlyItsTokens() throws InterruptedException {
    List<List<String>> pivots = new ArrayList<>(List.of(List.of()));
    Stream.generate(() -> words(1 + random.nextInt(80))).limit(40).forEach(pivots::add);
    for (int member = 0; member < 600; member++) {
      List<String> pivot = pivots.get(random.nextInt(pivots.size()));
      add(pivot, edited(pivot, random.nextInt(1 + pivots.indexOf(pivot))));
    }
    mostAnswered = 250;
    assertAllComeBack();
  }

  @Test
  void aPivotTravelsInNeitherDirection() throws InterruptedException {
    for (int block = 0; block < 200; block++) {
      List<String> pivot = words(90);
      add(pivot, edited(pivot, 2));
    }
    assertAllComeBack();
    assertThat(bytes).isLessThan(200 * 80);
  }

  @Test
  void aTokenThatCollidesWithTheOneItReplacesCostsOnlyARequest() throws InterruptedException {
    Map<Character, String> bySum = new HashMap<>();
    String word;
    String twin;
    do {
      word = words(1).getFirst();
      twin = bySum.put(PivotSketch.of(List.of(word)).sums()[0], word);
    } while (twin == null);
    List<String> common = words(30);
    add(words(20), words(20));
    add(with(common, word), with(common, twin));
    add(common, edited(common, 1));

    assertAllComeBack();
    assertThat(requests).isEqualTo(2);
  }

  @Test
  void aLongRecordSharesItsBlocksPivotOrIsCountedWithAllItsWords() throws InterruptedException {
    List<String> pivot = words(2000);
    add(pivot, edited(pivot, 2));
    add(List.of(), pivot);
    LongAdder counted = new LongAdder();

    List<NamedVersions.Tokens> fetched =
        new MemberFetch("a", 0, members).all(this::answer, counted::add);

    assertThat(fetched).hasSize(2).allMatch(it -> it.pivot().isEmpty() || it.pivot().equals(pivot));
    assertThat(counted.sum()).isBetween(2000L * 100, 2000L * 150);
  }

  @Test
  void damagedAnswersAreRefusedOrRead() {
    List<String> pivot = words(30);
    IntStream.range(0, 3).forEach(_ -> add(pivot, edited(pivot, 2)));
    MemberRequest request =
        new MemberRequest(
            new IdRequest(0, new long[] {0, 1, 2}),
            List.of(new int[] {0, 1, 2}),
            List.of(PivotSketch.of(pivot)));
    Fuzz.DEFAULT
        .withTrials(1000)
        .check(
            answer(request.encode()),
            answer -> MemberAnswers.decode(answer).read(request, List.of(pivot), "a"));
  }

  private void assertAllComeBack() throws InterruptedException {
    List<NamedVersions.Tokens> fetched =
        new MemberFetch("a", 0, members).all(this::answer, _ -> {});
    assertThat(fetched.stream().map(it -> it.member().record()))
        .containsExactlyInAnyOrderElementsOf(members.stream().map(it -> ref(it.name())).toList());
    for (NamedVersions.Tokens tokens : fetched) {
      assertThat(tokens.all())
          .containsExactlyInAnyOrderElementsOf(
              records.get((int) tokens.member().record().sequence()).tokens());
    }
  }

  private byte[] answer(byte[] message) {
    MemberRequest request = MemberRequest.decode(message);
    long[] names = Arrays.stream(request.versions().names()).limit(mostAnswered).toArray();
    byte[] answer =
        MemberAnswers.of(
                request,
                Arrays.stream(names).mapToObj(MemberFetchTest::ref).toList(),
                Arrays.stream(names).mapToObj(name -> records.get((int) name)).toList())
            .encode();
    requests++;
    bytes += message.length + answer.length;
    return answer;
  }

  private static RecordRef ref(long name) {
    return new RecordRef("a", name, "D-" + name, name % 3 == 0 ? "deed" : "");
  }

  private void add(List<String> pivot, List<String> words) {
    members.add(new MissingRecords.Member(records.size(), pivot, false));
    records.add(tokeniser.tokenise(Registry.fields(String.join(" ", words))));
  }

  private List<String> edited(List<String> pivot, int edits) {
    return Stream.concat(pivot.stream().skip(edits), words(Math.max(1, edits)).stream()).toList();
  }

  private static List<String> with(List<String> words, String one) {
    return Stream.concat(words.stream(), Stream.of(one)).toList();
  }

  private List<String> words(int count) {
    return Stream.generate(
            () ->
                random
                    .ints(7, 'a', 'z' + 1)
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining()))
        .map(word -> tokeniser.tokenise(Registry.fields(word)).token(0))
        .limit(count)
        .toList();
  }
}
