package nearjoin.join.signatures.messages;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import nearjoin.common.codec.Fuzz;
import org.junit.jupiter.api.Test;

class ConfirmationsTest {
  private static final int TAG_BITS = 6;

  private final long[] expected = new Random(1).longs(300).toArray();

  @Test
  void equalDigestsAreConfirmedForABitOrSoEach() {
    assertThat(read(answer(_ -> 0)).stream().mapToLong(CheckAnswer::digest).toArray())
        .isEqualTo(expected);
    assertThat(answer(_ -> 0).length).isLessThan(expected.length / 4);
  }

  @Test
  void aDigestWithAnotherTagIsDeniedAlone() {
    List<CheckAnswer> answers = read(answer(at -> at == 200 ? 1 : 0));
    assertThat(IntStream.range(0, 300).filter(at -> answers.get(at).digest() != expected[at]))
        .containsExactly(200);
    assertThat(answers).doesNotContain(CheckAnswer.UNSETTLED);
  }

  @Test
  void aTagThatMatchesByChanceConfirmsNothingInItsBatch() {
    List<CheckAnswer> answers = read(answer(at -> at == 200 ? 1 << TAG_BITS : 0));
    assertThat(answers.subList(128, 256)).containsOnly(CheckAnswer.UNSETTLED);
    assertThat(answers.stream().filter(CheckAnswer.UNSETTLED::equals)).hasSize(128);
  }

  @Test
  void damagedQuestionsAndAnswersAreRefusedOrRead() {
    Fuzz.DEFAULT.withTrials(500).check(questions().encode(), Questions::decode);
    Fuzz.DEFAULT.withTrials(500).check(answer(_ -> 0), this::read);
  }

  private Questions questions() {
    List<Check> checks =
        IntStream.range(0, expected.length)
            .mapToObj(
                at ->
                    new Check(
                        at / 2,
                        3,
                        new int[] {at % 3, 5},
                        new Check.Confirm(new char[0], expected[at], TAG_BITS),
                        false))
            .toList();
    return new Questions(0, 0, List.of(), new long[0], checks, new long[0]);
  }

  /** The office's digests are the expected ones with some bits flipped. */
  private byte[] answer(LongUnaryOperator flipped) {
    List<CheckAnswer> answers =
        IntStream.range(0, expected.length)
            .mapToObj(at -> new CheckAnswer(new char[0], 0, expected[at] ^ flipped.applyAsLong(at)))
            .toList();
    return new Answers(List.of(), new long[0], answers, List.of())
        .encode(Questions.decode(questions().encode()));
  }

  private List<CheckAnswer> read(byte[] answer) {
    return Answers.decode(answer, questions()).checks();
  }
}
