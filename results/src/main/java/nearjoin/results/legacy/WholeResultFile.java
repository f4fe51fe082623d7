package nearjoin.results.legacy;

import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import nearjoin.common.codec.ByteReader;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.BlockCounts;
import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.update.ResultUpdate;
import nearjoin.results.update.UpdateOptions;

/**
 * Version 1 of a result, which releases up to 0.3.0 stored: all of it in one set of {@link
 * Columns}. The run log knows it by the digest of those, so the file stays as it is, and every
 * voter derives the same segments from it.
 */
public final class WholeResultFile {
  private WholeResultFile() {}

  public static boolean isOne(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == 1;
  }

  public static String digest(byte[] bytes) {
    return Columns.digest(bytes);
  }

  public static Result convert(byte[] bytes, Function<byte[], PagedFile> files) {
    Columns.Reader in = new Columns.Reader(bytes);
    ByteReader structure = in.column(Name.STRUCTURE);
    Threshold threshold = Threshold.parse(structure.text());
    RecordTable records = RecordColumns.read(in);
    BitSet fresh = BitSet.valueOf(in.column(Name.RECORD_SETS).bytes());
    PairTable pairs = PairColumns.read(in, records, threshold);
    List<Block> blocks =
        structure.list(
            () -> {
              Block block = Block.read(in, records.size());
              var _ = BlockCounts.read(in);
              return block;
            });

    UpdateOptions options =
        new UpdateOptions(
            threshold,
            true,
            0,
            UpdateOptions.SEGMENT_RECORDS,
            false,
            false,
            UpdateOptions.Version.COUNTED);
    return ResultUpdate.ofTables(records, pairs, blocks, fresh, options, files);
  }
}
