package nearjoin.join.postings.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.filters.Sketch;
import org.jspecify.annotations.Nullable;

/**
 * The bits that take postings from their own levels to higher ones. It learns, so each message has
 * one.
 */
public final class PostingCode {
  private static final int SIZE_CONTEXTS = 8;
  private static final int MAX_SIZE = 1 << 24;

  private final NumberModel leads = new NumberModel(CountedKeys.CONTEXTS, 3);
  private final NumberModel sizes = new NumberModel(SIZE_CONTEXTS, 4);
  private final @Nullable SketchModel sketches;
  private final Bounds bounds;
  private final RefinementStep step;

  public PostingCode(Bounds bounds, RefinementStep step) {
    this.bounds = bounds;
    this.step = step;
    sketches = step.modelled() ? new SketchModel() : null;
  }

  /** Returns the level reached. */
  public int write(RangeEncoder out, int tier, int from, Posting posting) {
    int to = target(from, posting);
    if (from < RefinementLevels.LEAD) {
      leads.write(out, tier, zigzag(posting.lead()));
    }
    if (from < RefinementLevels.SIZE && to >= RefinementLevels.SIZE) {
      sizes.write(out, sizeContext(posting.lead()), posting.size());
    }
    int end = RefinementLevels.buckets(to);
    for (int bit = firstBit(from); bit < end; bit = wordEnd(bit, end)) {
      long values = posting.sketch().bits(bit, wordEnd(bit, end));
      if (sketches == null) {
        out.raw(values, wordEnd(bit, end) - bit);
      } else {
        sketches.write(out, bit, wordEnd(bit, end), values);
      }
    }
    return to;
  }

  public Posting read(RangeDecoder in, int tier, int from, Posting known) {
    Posting posting = known;
    if (from < RefinementLevels.LEAD) {
      posting = new Posting(unzigzag(checked(leads.read(in, tier))), 0, Sketch.EMPTY);
    }
    if (from < RefinementLevels.SIZE && target(from, posting) >= RefinementLevels.SIZE) {
      posting = posting.withSize(checked(sizes.read(in, sizeContext(posting.lead()))), bounds);
    }
    Sketch sketch = posting.sketch();
    int end = RefinementLevels.buckets(target(from, posting));
    for (int bit = firstBit(from); bit < end; bit = wordEnd(bit, end)) {
      int to = wordEnd(bit, end);
      sketch = sketch.with(bit, sketches == null ? in.raw(to - bit) : sketches.read(in, bit, to));
    }
    return new Posting(posting.lead(), posting.size(), sketch);
  }

  /** The level to which this code takes a posting. */
  public int target(int from, Posting posting) {
    return step.target(from, posting, bounds);
  }

  public static int zigzag(int lead) {
    return (lead << 1) ^ (lead >> 31);
  }

  public static int unzigzag(int code) {
    return (code >>> 1) ^ -(code & 1);
  }

  /** Bit 0 is the parity of the whole tail, which the size gives away. */
  private static int firstBit(int from) {
    return Math.max(1, RefinementLevels.buckets(from));
  }

  private static int wordEnd(int bit, int end) {
    return bit < Long.SIZE ? Math.min(end, Long.SIZE) : end;
  }

  private static int sizeContext(int lead) {
    return Math.clamp((lead >> 1) + SIZE_CONTEXTS / 2, 0, SIZE_CONTEXTS - 1);
  }

  private static int checked(int value) {
    if (value > MAX_SIZE) {
      throw ByteReader.malformed("a posting of a record with " + value + " tokens");
    }
    return value;
  }
}
