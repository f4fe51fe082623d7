package nearjoin.join.signatures.coding;

import com.carrotsearch.hppc.IntArrayList;
import nearjoin.common.codec.BitModel;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Some runs of a batch, in one range code: the {@link Alphabet}, the number of signatures, and for
 * each whether it follows the one before, its size and its symbols.
 */
final class Layer {
  private static final int COUNT = 0;
  private static final int SIZE = 1;
  private static final int SIZE_CHANGE = 2;

  private final Coder coder;
  private final Alphabet alphabet;
  private final SignatureModel model;
  private final NumberModel numbers = new NumberModel(3, 4);
  private final BitModel following = new BitModel(4);
  private final Symbols coded = new Symbols();
  private final Symbols truth = new Symbols();

  /** A bit for each of the signatures so far that followed another, the latest lowest. */
  private int followed;

  private Layer(Coder coder, Plan plan, SignatureList list, int[] members) {
    this.coder = coder;
    alphabet = Alphabet.code(coder, plan.order(), list, members);
    model = new SignatureModel(alphabet, plan.lengths());
  }

  static byte[] encode(Plan plan, SignatureList list, Runs runs, int[] heads) {
    RangeEncoder out = new RangeEncoder();
    int[] members = runs.members(heads);
    Layer layer = new Layer(new Coder.Writer(out), plan, list, members);
    layer.coder.number(layer.numbers, COUNT, members.length);
    for (int i = 0; i < members.length; i++) {
      layer.truth.load(list, members[i], layer.alphabet);
      layer.code(i > 0 && runs.next(members[i - 1]) == members[i], Long.MAX_VALUE);
      if (layer.coded.length() != layer.truth.length()) {
        throw new IllegalArgumentException("A signature was not made under this plan.");
      }
    }
    return out.finish();
  }

  /**
   * Adds to {@code list} as long as it weighs no more than {@code mostRanks}, and returns where
   * each run starts there.
   */
  static int[] decode(
      Plan plan, byte[] bytes, SignatureList list, long mostRanks, BatchCode.Room room) {
    Layer layer = new Layer(new Coder.Reader(new RangeDecoder(bytes)), plan, list, new int[0]);
    IntArrayList heads = new IntArrayList();
    for (int left = layer.coder.number(layer.numbers, COUNT, 0); left > 0; left--) {
      if (!layer.code(false, mostRanks - Limits.ranksOf(list))) {
        heads.add(list.count());
      }
      layer.coded.addTo(list, layer.alphabet);
      Limits.requireRoom(list, left - 1, room);
    }
    return heads.toArray();
  }

  private boolean code(boolean truthFollows, long ranksLeft) {
    boolean follows = coded.size() > 0 && coder.bit(following, followed & 3, truthFollows);
    followed = followed << 1 | (follows ? 1 : 0);
    long size;
    if (follows) {
      int change = truth.size() - coded.size();
      int folded = coder.number(numbers, SIZE_CHANGE, change << 1 ^ change >> 31);
      size = (long) coded.size() + (folded >>> 1 ^ -(folded & 1));
    } else {
      size = coder.number(numbers, SIZE, truth.size());
    }
    coded.reset(1 + Limits.below(Math.min(Limits.MOST_TOKENS, ranksLeft), size - 1));
    model.code(coder, coded, truth, 0, follows);
    return follows;
  }
}
