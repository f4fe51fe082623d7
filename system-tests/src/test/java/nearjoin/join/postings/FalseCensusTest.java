package nearjoin.join.postings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.order.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An office's census claims postings that it does not have. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FalseCensusTest extends OneJoin {
  private static final int NEARLY_THE_LIMIT = Integer.MAX_VALUE - 1_000_000;

  @Test
  void oneHugeCountCostsOnlyAnotherAttempt() throws InterruptedException {
    start(List.of("a", "b"), 3, Layout.FULL_HASH_BITS);
    AtomicBoolean told = new AtomicBoolean();
    rig.tamper(
        "b",
        JoinRoutes.CENSUS,
        answer -> told.getAndSet(true) ? answer : claiming(answer, NEARLY_THE_LIMIT));
    sets.randomDay(100, 100);
    runExactly();
    assertThat(told).isTrue();
  }

  @Test
  void aHugeCountInEveryAnswerEndsTheRun() {
    start(List.of("a", "b"), 3, Layout.FULL_HASH_BITS);
    rig.tamper("b", JoinRoutes.CENSUS, answer -> claiming(answer, NEARLY_THE_LIMIT));
    sets.randomDay(100, 100);
    assertThatThrownBy(this::runExactly)
        .isInstanceOf(NearjoinException.class)
        .hasMessageContaining("Malformed");
  }

  /** The owner believes this one, and then asks about postings that do not exist. */
  @Test
  void anOwnerThatIsMisledEndsTheRun() {
    start(List.of("a", "b"), 3, Layout.FULL_HASH_BITS);
    List.of("a", "b").forEach(it -> rig.tamper(it, JoinRoutes.CENSUS, all -> claiming(all, 5_000)));
    sets.randomDay(100, 100);
    assertThatThrownBy(this::runExactly)
        .isInstanceOf(NearjoinException.class)
        .hasMessageMatching("(?s).*(was asked about|Malformed).*");
  }

  /** The same answer, with so many postings under the first key and none under the others. */
  private static byte[] claiming(byte[] answer, int postings) {
    ByteReader in = new ByteReader(answer);
    ByteWriter out = new ByteWriter().raw(in.raw(Long.BYTES + Integer.BYTES));
    CountAndChecksum.read(in).write(out);
    out.flag(in.flag());
    var _ = in.bytes();
    CountedKeys.Writer keys = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    keys.add(0, postings);
    return out.bytes(keys.finish()).raw(in.raw(in.remaining())).toBytes();
  }
}
