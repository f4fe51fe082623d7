package nearjoin.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultFile;
import nearjoin.results.update.ResultUpdate;
import org.junit.jupiter.api.Test;

/** Damaged bytes give an error or the right result: never a crash, a hang or another result. */
class DecoderFuzzTest {
  private static final int ROUNDS = 3000;

  private final Random random = new Random(11);
  private final Deltas deltas = new Deltas(11);
  private final Result base = Deltas.resultOf(deltas.lonePairs(6), List.of(deltas.copies(8, 3)));

  @Test
  void aDamagedUpdateNeverYieldsAnotherResult() {
    ResultDelta delta =
        Deltas.adding(deltas.lonePairs(4), List.of(deltas.copies(4, 3, 0), deltas.copies(3, 2)));
    ResultUpdate update = ResultUpdate.prepare(base, delta, Threshold.DEFAULT);
    fuzz(
        update.bytes(),
        bytes ->
            assertThat(ResultUpdate.apply(base, bytes).digest())
                .isEqualTo(update.result().digest()));
  }

  @Test
  void whatDecodesFromDamagedBytesCanBeExpanded() {
    fuzz(
        ResultFile.encode(base),
        bytes -> ResultFile.decode(bytes).forEachPair((a, b, _, _) -> assertThat(a).isLessThan(b)));
  }

  private void fuzz(byte[] intact, Consumer<byte[]> decode) {
    Fuzz.DEFAULT.check(intact, decode::accept);
    int refused = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] damaged =
          Arrays.copyOf(
              intact, round % 10 == 0 ? 1 + random.nextInt(intact.length) : intact.length);
      for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
        damaged[random.nextInt(damaged.length)] =
            (byte) random.nextInt(random.nextBoolean() ? 256 : 8);
      }
      try {
        decode.accept(damaged);
      } catch (NearjoinException _) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(ROUNDS / 3);
  }
}
