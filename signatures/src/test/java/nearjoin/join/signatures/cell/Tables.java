package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.join.signatures.cell.BruteForceTable.Pair;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.IndexCache;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;

/** Tables whose indexes all stay in memory, and joins whose output comes at once. */
public final class Tables {
  static final long AMPLE = Long.MAX_VALUE;

  private Tables() {}

  public static SignatureTable open(
      Path folder, Threshold threshold, byte[] checkpoint, Tuning tuning) {
    return new SignatureTable(segments(folder, checkpoint), threshold, tuning);
  }

  static SignatureTable open(Path folder, byte[] checkpoint) {
    return open(folder, Threshold.DEFAULT, checkpoint, Tuning.usual(0));
  }

  static Segments segments(Path folder, byte[] checkpoint) {
    return new Segments(folder, checkpoint, Segments.USUAL_ROWS, new IndexCache(AMPLE));
  }

  /** Each depends on its place alone. */
  static SignatureList signaturesByPlace(long[] ids) {
    SignatureList signatures = new SignatureList();
    for (long id : ids) {
      int[] ranks =
          new SplittableRandom(SignatureId.place(id)).ints(8, 0, 1 << 16).sorted().toArray();
      char[] chars = new char[ranks.length];
      IntStream.range(0, ranks.length).forEach(i -> chars[i] = (char) ranks[i]);
      signatures.add(10, chars, 0, chars.length);
    }
    return signatures;
  }

  public static JoinOutput joinNew(SignatureTable table, int crowdLimit)
      throws InterruptedException {
    return joinNew(table, crowdLimit, _ -> true, _ -> {});
  }

  /** The pairs and the crowded ids both ascend. */
  static JoinOutput joinNew(
      SignatureTable table, int crowdLimit, LongPredicate isOpen, DoubleConsumer progress)
      throws InterruptedException {
    LongArrayList pairs = new LongArrayList();
    LongArrayList crowded = new LongArrayList();
    table.joinNew(
        crowdLimit,
        isOpen,
        AMPLE,
        some -> {
          pairs.add(some.pairs());
          crowded.add(some.newlyCrowded());
        },
        progress);
    return new JoinOutput(
        Pair.of(pairs.toArray()).stream()
            .sorted(Comparator.comparingLong(Pair::low).thenComparingLong(Pair::high))
            .flatMapToLong(pair -> LongStream.of(pair.low(), pair.high()))
            .toArray(),
        Arrays.stream(crowded.toArray()).sorted().toArray());
  }
}
