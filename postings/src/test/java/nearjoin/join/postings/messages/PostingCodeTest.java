package nearjoin.join.postings.messages;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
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
  private static final int LIST_SIZE = 200;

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
  void clustersAmongStrangersComeBackRoundByRoundInFewerBytesByLists() {
    List<Posting> postings = new ArrayList<>();
    for (int list = 0; list < 20; list++) {
      List<Posting> originals = List.of(posting(70), posting(60 + list));
      for (int at = 0; at < LIST_SIZE; at++) {
        postings.add(at % 10 == 9 ? posting(70) : edited(originals.get(random.nextInt(2))));
      }
    }

    assertThat(bytesInRounds(postings, true)).isLessThan(bytesInRounds(postings, false) / 2);
  }

  @Test
  void namesComeBackWhateverTheirGaps() {
    for (int width : new int[] {1, 2, 17, 42, 64}) {
      long[] names = new long[500];
      for (int at = 1; at < names.length; at++) {
        long step = random.nextLong(1L << random.nextInt(62)) * (at % 7 == 0 ? -1 : 1);
        names[at] = (names[at - 1] + step) & (-1L >>> (Long.SIZE - width));
      }
      var out = new RangeEncoder();
      var writer = new GapCode(width, true);
      Arrays.stream(names).forEach(name -> writer.write(out, name));

      var in = new RangeDecoder(out.finish());
      var reader = new GapCode(width, true);
      assertThat(Arrays.stream(names).map(_ -> reader.read(in)).toArray()).isEqualTo(names);
    }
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

  private int bytesInRounds(List<Posting> postings, boolean byLists) {
    List<Posting> known = new ArrayList<>(Collections.nCopies(postings.size(), Posting.UNKNOWN));
    var step = new RefinementStep(1, RefinementStep.NO_GUESS, true);
    int bytes = 0;
    for (int level = RefinementLevels.COUNTED; level < RefinementLevels.TOP; level++) {
      var out = new RangeEncoder();
      var writer = new PostingCode(bounds, step, byLists);
      for (int at = 0; at < postings.size(); at++) {
        writer.enter(at / LIST_SIZE);
        var _ = writer.write(out, 0, level, postings.get(at));
      }
      byte[] message = out.finish();
      var in = new RangeDecoder(message);
      var reader = new PostingCode(bounds, step, byLists);
      for (int at = 0; at < postings.size(); at++) {
        reader.enter(at / LIST_SIZE);
        known.set(at, reader.read(in, 0, level, known.get(at)));
      }
      bytes += message.length;
    }
    assertThat(known).isEqualTo(postings);
    return bytes;
  }

  /** With one token in place of another. */
  private Posting edited(Posting original) {
    Sketch change =
        Sketch.ofToken(random.nextInt(Sketch.BUCKETS))
            .xor(Sketch.ofToken(random.nextInt(Sketch.BUCKETS)));
    return new Posting(original.lead(), original.size(), original.sketch().xor(change));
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
