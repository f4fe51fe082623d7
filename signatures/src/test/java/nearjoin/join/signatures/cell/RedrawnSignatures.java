package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.CharArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import nearjoin.common.codec.Hashes;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Any number of signatures like some real ones. Each keeps a real one's size, local ranks and last
 * rank, and draws the others from all real ranks. So ranks that go together in real ones do not.
 */
final class RedrawnSignatures {
  private final SignatureList real;
  private final int localRanks;
  private final Map<Integer, List<Integer>> byOffice = new HashMap<>();
  private final CharArrayList pool = new CharArrayList();

  RedrawnSignatures(SignatureTable table, long[] ids, int localRanks) {
    this.localRanks = localRanks;
    real = table.get(ids);
    for (int i = 0; i < ids.length; i++) {
      int office = SignatureId.office(ids[i]);
      byOffice.computeIfAbsent(office, _ -> new ArrayList<>()).add(i);
      for (int position = 0; i % 64 == 0 && position < real.length(i) - 1; position++) {
        if (real.rank(i, position) >= localRanks) {
          pool.add((char) real.rank(i, position));
        }
      }
    }
  }

  long shareOf(int office, long records) {
    return records * byOffice.get(office).size() / real.count();
  }

  /** The ids are of one office. */
  SignatureList of(long[] ids) {
    SplittableRandom random = new SplittableRandom(Hashes.mix(ids[0]));
    List<Integer> models = byOffice.get(SignatureId.office(ids[0]));
    SignatureList made = new SignatureList();
    for (int i = 0; i < ids.length; i++) {
      int model = models.get(random.nextInt(models.size()));
      char[] ranks = Arrays.copyOfRange(real.ranks(), real.start(model), real.start(model + 1));
      for (int position = 0; position < ranks.length - 1; position++) {
        if (ranks[position] >= localRanks) {
          do {
            ranks[position] = pool.get(random.nextInt(pool.size()));
          } while (ranks[position] > ranks[ranks.length - 1]);
        }
      }
      Arrays.sort(ranks);
      made.add(real.size(model), ranks, 0, ranks.length);
    }
    return made;
  }
}
