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
  private final @Nullable ListModel lists;
  private final UsualNumber usualLead = new UsualNumber(1.5);
  private final UsualNumber usualSize = new UsualNumber(3);
  private final Bounds bounds;
  private final RefinementStep step;
  private int list = -1;

  public PostingCode(Bounds bounds, RefinementStep step) {
    this(bounds, step, false);
  }

  /** For {@code byLists}, see {@link Envelope.SessionInit}. It needs {@link #enter}. */
  public PostingCode(Bounds bounds, RefinementStep step, boolean byLists) {
    this.bounds = bounds;
    this.step = step;
    sketches = step.modelled() && !byLists ? new SketchModel() : null;
    lists = step.modelled() && byLists ? new ListModel() : null;
  }

  /** Names the list of the postings that follow. */
  public void enter(int key) {
    if (lists != null && key != list) {
      list = key;
      lists.reset();
      usualLead.reset();
      usualSize.reset();
    }
  }

  /** Returns the level reached. */
  public int write(RangeEncoder out, int tier, int from, Posting posting) {
    int to = target(from, posting);
    if (from < RefinementLevels.LEAD) {
      if (usualLead.isSteady()) {
        usualLead.write(out, posting.lead());
      } else {
        leads.write(out, tier, zigzag(posting.lead()));
      }
      learn(usualLead, posting.lead());
    }
    if (from < RefinementLevels.SIZE && to >= RefinementLevels.SIZE) {
      if (usualSize.isSteady()) {
        usualSize.write(out, posting.size());
      } else {
        sizes.write(out, sizeContext(posting.lead()), posting.size());
      }
      learn(usualSize, posting.size());
    }
    int end = RefinementLevels.buckets(to);
    if (lists != null && firstBit(from) < end) {
      lists.write(out, posting.sketch(), firstBit(from), end);
      return to;
    }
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
      int code = usualLead.isSteady() ? zigzag(usualLead.read(in)) : leads.read(in, tier);
      posting = new Posting(unzigzag(checked(code)), 0, Sketch.EMPTY);
      learn(usualLead, posting.lead());
    }
    if (from < RefinementLevels.SIZE && target(from, posting) >= RefinementLevels.SIZE) {
      int size =
          usualSize.isSteady() ? usualSize.read(in) : sizes.read(in, sizeContext(posting.lead()));
      posting = posting.withSize(checked(size), bounds);
      learn(usualSize, size);
    }
    Sketch sketch = posting.sketch();
    int end = RefinementLevels.buckets(target(from, posting));
    if (lists != null && firstBit(from) < end) {
      return new Posting(
          posting.lead(), posting.size(), lists.read(in, sketch, firstBit(from), end));
    }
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

  private void learn(UsualNumber usual, int number) {
    if (lists != null) {
      usual.learn(number);
    }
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
    if (value < 0 || value > MAX_SIZE) {
      throw ByteReader.malformed("a posting of a record with " + value + " tokens");
    }
    return value;
  }
}
