package nearjoin.join.signatures.lookup;

import java.util.Map;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.JoinedRun;
import nearjoin.join.RecordChecks;
import nearjoin.join.shared.Packing;
import nearjoin.join.signatures.leader.LoggedRule;
import org.jspecify.annotations.Nullable;

/**
 * A voter's answers about the newest joined run.
 *
 * <p>A request has the digest of the basis that the office knows and, if another voter passes it
 * on, that office's name. The answer has {@link JoinedRun#endedUpTo}, and then the digest and the
 * {@link Basis} only if they differ.
 */
final class BasisService {
  private record Decoded(JoinedRun run, Map<String, LoggedRule> rules) {}

  private final RecordChecks.Context cluster;
  private final BriefCalls calls;
  private volatile @Nullable Decoded last;

  BasisService(RecordChecks.Context cluster, BriefCalls calls) {
    this.cluster = cluster;
    this.calls = calls;
  }

  static byte[] request(long knownDigest, String onBehalfOf) {
    return LookupRoutes.writer().fixed(knownDigest, Long.BYTES).text(onBehalfOf).toBytes();
  }

  byte[] answer(String caller, ByteReader request) throws InterruptedException {
    long known = request.fixed(Long.BYTES);
    String office = request.text();
    if (!office.isEmpty()) {
      return byOwnLog(office, known);
    }
    // This voter may not have heard yet of a run that the client has just seen complete.
    for (String leader : calls.present(cluster.leader().stream().toList())) {
      try {
        return calls.call(leader, LookupRoutes.BASIS, request(known, caller));
      } catch (NearjoinException e) {
        if (e.code() == ErrorCode.NOT_FOUND) {
          throw e;
        }
      }
    }
    return byOwnLog(caller, known);
  }

  private byte[] byOwnLog(String office, long knownDigest) {
    JoinedRun run = cluster.joinedRun();
    Decoded decoded = last;
    if (decoded == null || !decoded.run().equals(run)) {
      decoded = new Decoded(run, LoggedRule.allOf(run));
      last = decoded;
    }
    ByteWriter basis = Basis.write(run, decoded.rules(), office);
    long digest = Hashes.digest(basis.toBytes());
    ByteWriter out = new ByteWriter().number(run.endedUpTo()).flag(digest != knownDigest);
    return (digest == knownDigest
            ? out
            : out.fixed(digest, Long.BYTES).bytes(Packing.pack(true, basis)))
        .toBytes();
  }
}
