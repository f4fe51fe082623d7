package nearjoin.audit;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;

/**
 * Asks an office for the partners of the probes. The answer is a {@link ScanAnswer}.
 *
 * @param ownProbes ascending: the probes that came from this office, and so have no partner in it
 */
public record ScanRequest(Scope scope, long[] ownProbes, Probes probes) {
  static final Route ROUTE = new Route(121, Audits.PHASE);

  public byte[] encode() {
    return probes.write(scope.write(new ByteWriter()).ascending(ownProbes)).toBytes();
  }

  public static ScanRequest decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new ScanRequest(Scope.read(in), in.ascending(), Probes.read(in));
  }
}
