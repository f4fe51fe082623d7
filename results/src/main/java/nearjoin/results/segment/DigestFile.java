package nearjoin.results.segment;

import java.util.function.IntUnaryOperator;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.TokenDigest;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedWriter;

/**
 * The {@link TokenDigest} of each of a segment's records. A digest would confirm a guess at a
 * record's words, so they lie apart from the segment, where an erasure can blank one cheaply.
 */
public final class DigestFile {
  private static final FileFormat FORMAT = new FileFormat("result digests", 1);

  private final PackedNumbers digests;

  DigestFile(PagedFile file) {
    digests = file.open(FORMAT).numbers();
  }

  public static byte[] encode(int records, IntUnaryOperator digestOf) {
    return new PagedWriter(FORMAT).numbers(records, digestOf::applyAsInt).finish();
  }

  int get(int record) {
    return digests.getInt(record);
  }
}
