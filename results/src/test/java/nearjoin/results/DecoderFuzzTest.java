package nearjoin.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.format.PagedFile;
import nearjoin.results.legacy.WholeResultFile;
import nearjoin.results.legacy.WholeResultFileTest;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Manifest;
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
        update.parts().getFirst(),
        bytes ->
            assertThat(Deltas.received(base, List.of(bytes), update.result().digest()).digest())
                .isEqualTo(update.result().digest()));
  }

  @Test
  void whatConvertsFromDamagedBytesCanBeExpanded() {
    fuzz(
        HexFormat.of().parseHex(WholeResultFileTest.VERSION_1),
        bytes ->
            WholeResultFile.convert(bytes, PagedFile::inMemory)
                .forEachPair((a, b, _, _) -> assertThat(a).isLessThan(b)));
  }

  @Test
  void aDamagedManifestIsRefusedOrRead() {
    Fuzz.DEFAULT.check(base.segments().manifest().encode(), Manifest::decode);
  }

  /** As when the system reads a page again, and the disk has changed it since it was opened. */
  @Test
  void aFlippedBitIsNoticedWhenItsPageIsUsed() {
    Result large = Deltas.resultOf(deltas.lonePairs(3000), List.of(deltas.copies(60, 3)));
    String intact = everything(large);
    List<PagedFile> files = List.copyOf(large.segments().files().values());
    int noticed = 0;
    for (int round = 0; round < 100; round++) {
      PagedFile victim = files.get(random.nextInt(files.size()));
      byte[] bytes = new byte[victim.content().limit()];
      victim.content().get(bytes);
      PagedFile copy = new PagedFile(victim.digest(), ByteBuffer.wrap(bytes));
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
      try {
        Function<String, PagedFile> opener =
            it -> it.equals(copy.digest()) ? copy : large.segments().file(it);
        assertThat(everything(new Result(large.segments().manifest(), opener))).isEqualTo(intact);
      } catch (NearjoinException _) {
        assertThat(copy.isDamaged()).isTrue();
        noticed++;
      }
    }
    assertThat(noticed).isGreaterThan(50);
  }

  private static String everything(Result result) {
    StringBuilder text = new StringBuilder();
    result.forEachPair(
        (a, b, overlap, union) ->
            text.append(List.of(result.records().ref(a), result.records().ref(b), overlap, union)));
    return text.toString();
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
