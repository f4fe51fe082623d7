package nearjoin.join.signatures.coding;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * One office's signatures for one cell. A batch is a few {@link Layer layers}, each about a seventh
 * of the one before. A layer's bytes travel free in the order of the runs of the one before it (see
 * {@link PermutationCode}), and only what does not fit there is sent.
 *
 * <pre>
 * layers     a count
 * for each   a length, and the bytes of the layer that the one before does not carry
 * padding    see {@link Limits#RANKS_PER_BYTE}
 * </pre>
 */
public final class BatchCode {
  private static final int MOST_LAYERS = 8;

  /** Fewer carry less than another layer costs to start. */
  private static final int LEAST_RUNS_TO_CARRY = 48;

  private static final int TRIAL_RUNS = 2048;

  /** Too many runs in a layer cost little, as their own order carries bits. Too few waste bits. */
  private static final double SURPLUS = 1.1;

  /**
   * A coded batch.
   *
   * @param order for each signature that {@link #decode} returns, its index in the encoded list
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Encoded(byte[] bytes, int[] order) {}

  /** Hears of the heap that the signatures take as they are decoded, and may throw to end that. */
  public interface Room {
    /** {@code expectedBytes} is about what the whole batch will take. */
    void require(long bytes, long expectedBytes);
  }

  private final Plan plan;
  private final SignatureList list;
  private final Runs runs;
  private final Deque<byte[]> sent = new ArrayDeque<>();
  private final Deque<int[]> members = new ArrayDeque<>();

  private BatchCode(Plan plan, SignatureList list) {
    this.plan = plan;
    this.list = list;
    runs = new Runs(list);
  }

  /** The signatures are those of step 0, as the plan's signer made them. */
  public static Encoded encode(Plan plan, SignatureList list) {
    if (list.count() == 0) {
      return new Encoded(new byte[1], new int[0]);
    }
    BatchCode batch = new BatchCode(plan, list);
    batch.sent.addFirst(batch.layers(batch.runs.heads(), 1));
    ByteWriter out = new ByteWriter();
    out.list(batch.sent, out::bytes);
    long leastBytes = Limits.ranksToDecode(list) / Limits.RANKS_PER_BYTE + 1;
    out.raw(new byte[(int) Math.max(0, leastBytes - out.size())]);
    int[] order = batch.members.stream().flatMapToInt(Arrays::stream).toArray();
    return new Encoded(out.toBytes(), order);
  }

  public static SignatureList decode(Plan plan, byte[] bytes) {
    return decode(plan, bytes, (_, _) -> {});
  }

  public static SignatureList decode(Plan plan, byte[] bytes, Room room) {
    ByteReader in = new ByteReader(bytes);
    SignatureList list = new SignatureList();
    long mostRanks = Math.min(1 << 29, (long) bytes.length * Limits.RANKS_PER_BYTE);
    byte[] carried = {};
    for (int left = in.below(MOST_LAYERS + 1); left > 0; left--) {
      byte[] layer = new ByteWriter().raw(carried).raw(in.bytes()).toBytes();
      int[] heads = Layer.decode(plan, layer, list, mostRanks, room);
      if (left > 1) {
        carried = PermutationCode.bytesOf(RunOrder.of(list, heads).placesOfDistinct());
      }
    }
    return list;
  }

  /** Codes these runs, and returns the first layer's bytes. The later layers are then in place. */
  private byte[] layers(int[] heads, int depth) {
    int[] own = heads;
    if (heads.length >= LEAST_RUNS_TO_CARRY && depth < MOST_LAYERS) {
      int kept = heads.length - runsThatFit(heads);
      byte[] next = layers(Arrays.copyOfRange(heads, kept, heads.length), depth + 1);
      RunOrder sorted = RunOrder.of(list, Arrays.copyOf(heads, kept));
      PermutationCode.Shuffle shuffle = PermutationCode.shuffle(sorted.distinct(), next);
      own = sorted.arrange(shuffle.order());
      sent.addFirst(
          Arrays.copyOfRange(next, Math.min(next.length, shuffle.carried()), next.length));
    }
    members.addFirst(runs.members(own));
    return Layer.encode(plan, list, runs, own);
  }

  /** How many of the last runs fill the order of the others, judging by a trial on a few. */
  private int runsThatFit(int[] heads) {
    int tried = Math.min(TRIAL_RUNS, heads.length / 8);
    int[] trial = Arrays.copyOfRange(heads, heads.length - tried, heads.length);
    double bitsPerRun = (double) Byte.SIZE * Layer.encode(plan, list, runs, trial).length / tried;
    double freeBitsPerRun = PermutationCode.capacityInBits(heads.length) / heads.length;
    double share = SURPLUS * freeBitsPerRun / bitsPerRun;
    return Math.clamp((long) (share * heads.length), 1, heads.length / 2);
  }
}
