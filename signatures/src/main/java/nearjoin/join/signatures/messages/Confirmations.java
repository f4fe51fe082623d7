package nearjoin.join.signatures.messages;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import nearjoin.common.codec.BitModel;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;

/**
 * The answers to all {@link Check.Confirm}s of one message, in about a bit each.
 *
 * <p>For each, the office says whether its digest has the tag that came with the question. If not,
 * the digests surely differ. For each 128 that have it, it sends 128 bits of SHA-256 over their
 * whole digests, which the owner can work out too. If the two agree, so does every digest. If not,
 * a tag has matched by chance, and all 128 are left {@link CheckAnswer#UNSETTLED}.
 */
final class Confirmations {
  private static final int PER_HASH = 128;

  private Confirmations() {}

  static void write(List<CheckAnswer> answers, List<Check> asked, RangeEncoder out) {
    BitModel model = new BitModel(Long.SIZE);
    List<Integer> tagged = new ArrayList<>();
    for (int i = 0; i < asked.size(); i++) {
      if (asked.get(i).wanted() instanceof Check.Confirm confirm) {
        boolean hasTag = confirm.hasTagOf(answers.get(i).digest());
        out.bit(model, confirm.tagBits(), hasTag);
        if (hasTag) {
          tagged.add(i);
        }
      }
    }
    for (List<Integer> batch : batches(tagged)) {
      for (byte part : hash(batch, answers)) {
        out.raw(part, Byte.SIZE);
      }
    }
  }

  /** The answers come with the digests that were asked about. Those not confirmed are replaced. */
  static void read(List<CheckAnswer> answers, List<Check> asked, RangeDecoder in) {
    BitModel model = new BitModel(Long.SIZE);
    List<Integer> tagged = new ArrayList<>();
    for (int i = 0; i < asked.size(); i++) {
      if (asked.get(i).wanted() instanceof Check.Confirm confirm) {
        if (in.bit(model, confirm.tagBits())) {
          tagged.add(i);
        } else {
          answers.set(i, new CheckAnswer(new char[0], answers.get(i).removed(), ~confirm.digest()));
        }
      }
    }
    for (List<Integer> batch : batches(tagged)) {
      boolean agrees = true;
      for (byte part : hash(batch, answers)) {
        agrees &= part == (byte) in.raw(Byte.SIZE);
      }
      if (!agrees) {
        batch.forEach(i -> answers.set(i, CheckAnswer.UNSETTLED));
      }
    }
  }

  private static List<List<Integer>> batches(List<Integer> all) {
    return all.stream().gather(Gatherers.windowFixed(PER_HASH)).toList();
  }

  private static byte[] hash(List<Integer> batch, List<CheckAnswer> answers) {
    ByteWriter digests = new ByteWriter();
    batch.forEach(i -> digests.fixed(answers.get(i).digest(), Long.BYTES));
    return Hashes.strong(digests.toBytes());
  }
}
