package nearjoin.join.postings.messages;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.filters.Sketch;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;

class PostingCodeTest {
  private final Bounds bounds = new Bounds(Threshold.DEFAULT);
  private final Random random = new Random(1);

  @Test
  void bothEndsAgreeOnEveryLevelAndAnyStridesAddUpToTheWholePosting() {
    for (int trial = 0; trial < 3000; trial++) {
      Posting whole = posting(1 + random.nextInt(200));
      Posting known = Posting.UNKNOWN;
      for (int level = RefinementLevels.COUNTED; level < RefinementLevels.TOP; ) {
        int levels = 1 + random.nextInt(trial % 2 == 0 ? 2 : RefinementLevels.TOP);
        RefinementStep step =
            new RefinementStep(levels, random.nextInt(RefinementStep.MAX_BIAS + 1));
        RangeEncoder out = new RangeEncoder();
        int reached = new PostingCode(bounds, step).write(out, 0, level, whole);
        PostingCode reader = new PostingCode(bounds, step);
        known = reader.read(new RangeDecoder(out.finish()), 0, level, known);
        assertThat(reader.target(level, known)).isEqualTo(reached).isGreaterThan(level);
        level = reached;
      }
      assertThat(known).isEqualTo(whole);
    }
  }

  @Test
  void aModelledMessageGivesBackCopiesAndStrangersInFewerBytes() {
    List<Posting> postings =
        IntStream.range(0, 200)
            .boxed()
            .flatMap(it -> Collections.nCopies(it % 2 == 0 ? 1 : 30, posting(20 + it)).stream())
            .toList();

    assertThat(bytesOf(postings, true)).isLessThan(bytesOf(postings, false) / 2);
  }

  @Test
  void aLongRecordIsGuessedNoFurtherThanItsSize() {
    RefinementStep bold = new RefinementStep(1, 8);
    assertThat(bold.target(RefinementLevels.COUNTED, new Posting(4, 70, Sketch.EMPTY), bounds))
        .isEqualTo(6);
    assertThat(bold.target(RefinementLevels.COUNTED, new Posting(4, 700, Sketch.EMPTY), bounds))
        .isEqualTo(RefinementLevels.SIZE);
  }

  private int bytesOf(List<Posting> postings, boolean modelled) {
    var step = new RefinementStep(RefinementLevels.TOP, RefinementStep.NO_GUESS, modelled);
    var out = new RangeEncoder();
    var writer = new PostingCode(bounds, step);
    postings.forEach(it -> writer.write(out, 0, RefinementLevels.COUNTED, it));
    byte[] message = out.finish();
    var in = new RangeDecoder(message);
    var reader = new PostingCode(bounds, step);
    for (Posting posting : postings) {
      assertThat(reader.read(in, 0, RefinementLevels.COUNTED, Posting.UNKNOWN)).isEqualTo(posting);
    }
    return message.length;
  }

  private Posting posting(int size) {
    int position = random.nextInt(bounds.prefixLength(size));
    byte[] tail = new byte[size - position - 1];
    for (int i = 0; i < tail.length; i++) {
      tail[i] = (byte) random.nextInt(Sketch.BUCKETS);
    }
    return new Posting(bounds.lead(size, position), size, Sketch.of(tail));
  }
}
