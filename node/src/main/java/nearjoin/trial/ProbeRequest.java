package nearjoin.trial;

import nearjoin.audit.Scope;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.net.transport.Route;

/**
 * Asks an office for its share of the probes. The answer is a {@link ProbeAnswer}.
 *
 * @param places ascending, among the covered records in the order of their writes
 * @param signedPlaces those of them whose signatures are wanted too
 */
@SuppressWarnings("ArrayRecordComponent")
record ProbeRequest(Scope scope, Plan plan, long[] places, long[] signedPlaces, long mostTokens) {
  static final Route ROUTE = new Route(124, Trials.PHASE);

  byte[] encode() {
    ByteWriter out = scope.write(new ByteWriter()).bytes(plan.encode());
    return out.ascending(places).ascending(signedPlaces).number(mostTokens).toBytes();
  }

  static ProbeRequest decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new ProbeRequest(
        Scope.read(in), Plan.decode(in.bytes()), in.ascending(), in.ascending(), in.number());
  }
}
