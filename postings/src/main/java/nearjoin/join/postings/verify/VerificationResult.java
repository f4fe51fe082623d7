package nearjoin.join.postings.verify;

import java.util.List;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.messages.CountAndChecksum;

/**
 * A judge's declaration that its part is decided.
 *
 * @param received its own tally of what it fetched, shard by shard
 * @param verified how many distinct pairs needed a verdict
 */
public record VerificationResult(List<CountAndChecksum> received, int verified, Matches matches) {
  public static byte[] encode(Optional<VerificationResult> result) {
    ByteWriter out = new ByteWriter().flag(result.isPresent());
    result.ifPresent(
        given -> {
          out.list(given.received, tally -> tally.write(out)).number(given.verified);
          given.matches.write(out);
        });
    return out.toBytes();
  }

  public static Optional<VerificationResult> read(ByteReader in) {
    return in.flag()
        ? Optional.of(
            new VerificationResult(
                in.list(() -> CountAndChecksum.read(in)), in.smallNumber(), Matches.read(in)))
        : Optional.empty();
  }
}
