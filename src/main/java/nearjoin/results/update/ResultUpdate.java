package nearjoin.results.update;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.ResultDelta;
import nearjoin.results.blocks.BlockCounts;
import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;
import nearjoin.results.query.Result;

/**
 * A new result, and the few bytes from which any holder of its base can rebuild it.
 *
 * <p>The bytes are {@link Columns} that hold the digests of the base and of the outcome, the {@link
 * Changes}, and the counts of the blocks that are costly to count.
 */
public record ResultUpdate(Result result, byte[] bytes) {
  private static final int DIGEST_BYTES = 32;

  /** The leader's side. Refuses a delta that breaks a result's invariants. */
  public static ResultUpdate prepare(Result base, ResultDelta delta, Threshold threshold) {
    Changes changes = DeltaCompiler.compile(base, delta, threshold);
    ResultMerge merge = new ResultMerge(base, changes);
    Result result = merge.finish(Map.of());
    Columns.Writer columns = new Columns.Writer();
    ByteWriter structure = columns.column(Name.STRUCTURE);
    structure.raw(HexFormat.of().parseHex(base.digest() + result.digest()));
    changes.write(columns, base);
    structure.list(
        merge.costlyBlocks(),
        block -> {
          structure.number(block);
          result.countedBlocks().get(block).counts().write(columns);
        });
    return new ResultUpdate(result, columns.pack());
  }

  /** A voter's side. Returns exactly the leader's result, or throws {@code DAMAGED}. */
  public static Result apply(Result base, byte[] bytes) {
    Received update = Received.read(base, bytes);
    Result result = new ResultMerge(base, update.changes()).finish(update.counts());
    requireDigest(result, update.digest(), "new result");
    return result;
  }

  /** Read apart, so that the unpacked columns are garbage before the result is built. */
  private record Received(byte[] digest, Changes changes, Map<Integer, BlockCounts> counts) {
    static Received read(Result base, byte[] bytes) {
      Columns.Reader columns = new Columns.Reader(bytes);
      ByteReader structure = columns.column(Name.STRUCTURE);
      requireDigest(base, structure.raw(DIGEST_BYTES), "base result");
      byte[] digest = structure.raw(DIGEST_BYTES);
      Changes changes = Changes.read(columns, base);
      Map<Integer, BlockCounts> counts = new HashMap<>();
      for (int left = structure.count(); left > 0; left--) {
        counts.put(structure.smallNumber(), BlockCounts.read(columns));
      }
      return new Received(digest, changes, counts);
    }
  }

  private static void requireDigest(Result result, byte[] expected, String what) {
    String digest = HexFormat.of().formatHex(expected);
    if (!result.digest().equals(digest)) {
      throw new NearjoinException(
          ErrorCode.DAMAGED,
          "The " + what + " should have the digest " + digest + "; found " + result.digest() + ".");
    }
  }
}
