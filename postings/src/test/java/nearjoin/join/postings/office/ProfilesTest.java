package nearjoin.join.postings.office;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.Sketch;
import nearjoin.join.postings.filters.WideSketch;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProfilesTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.05", "0.8", "1"})
  void everyPostingGivesTheSketchOfItsWholeTail(String threshold) {
    Bounds bounds = new Bounds(Threshold.parse(threshold));
    Random random = new Random(1);
    for (int size = 1; size < 300; size++) {
      long[] precedences = random.longs(size, 0, Long.MAX_VALUE).toArray();
      long sequence = random.nextLong(1L << 42);
      byte[] buckets = new byte[size];
      for (int i = 0; i < size; i++) {
        buckets[i] = TokenOrder.bucket(precedences[i]);
      }
      var profiles =
          new Profiles(ByteBuffer.wrap(Profiles.encode(sequence, precedences, bounds)), bounds);

      for (int position = 0; position < bounds.prefixLength(size); position++) {
        int pointer = Profiles.HEADER_BYTES + position;
        Sketch tail = Sketch.of(Arrays.copyOfRange(buckets, position + 1, size));
        assertThat(profiles.posting(pointer))
            .isEqualTo(new Posting(bounds.lead(size, position), size, tail));
        assertThat(profiles.sequence(pointer)).isEqualTo(sequence);
        assertThat(profiles.wideSketch(pointer).words())
            .isEqualTo(WideSketch.of(bounds, precedences).words());
      }
    }
  }
}
