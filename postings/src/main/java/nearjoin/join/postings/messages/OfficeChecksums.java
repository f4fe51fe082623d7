package nearjoin.join.postings.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * An office's own account of a run, for the leader's completeness check.
 *
 * @param postings the keys of all its postings, shard by shard
 * @param died the versions that were live in the base run and are not now
 */
public record OfficeChecksums(List<CountAndChecksum> postings, long[] died) {
  public void write(ByteWriter out) {
    out.list(postings, tally -> tally.write(out)).ascending(died);
  }

  public static OfficeChecksums read(ByteReader in) {
    return new OfficeChecksums(in.list(() -> CountAndChecksum.read(in)), in.ascending());
  }
}
