package nearjoin.records.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SequenceSetTest {
  private static final long[] WRITES = {1, 65_535, 65_536, 1L << 31, (1L << 32) + 1, 1L << 36};

  @Test
  void itHoldsTheWritesOfAWholeLifeInFewBytes() {
    SequenceSet written = new SequenceSet();
    LongStream.of(WRITES).forEach(written::add);
    assertThat(written.toPages().values().stream().mapToInt(page -> page.length).sum())
        .isLessThan(10_000);

    SequenceSet read = new SequenceSet();
    written.toPages().forEach(read::addAll);
    for (int left = WRITES.length; left > 0; left--) {
      assertThat(read.size()).isEqualTo(left);
      read.remove(WRITES[left - 1]);
    }
    assertThat(read.isEmpty()).isTrue();
  }

  @Test
  void itReadsOneLongPage() {
    BitSet stored = new BitSet();
    stored.set(3);
    stored.set(200_000);
    SequenceSet read = new SequenceSet();

    read.addAll(0, stored.toByteArray());
    read.remove(200_000);

    assertThat(read.size()).isOne();
  }
}
