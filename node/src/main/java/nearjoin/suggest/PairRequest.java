package nearjoin.suggest;

import java.util.List;
import nearjoin.audit.Scope;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;
import nearjoin.suggest.pairs.Sketch;

/** Asks an office for a {@link PairScan} of its records. The answer lists {@link SampledPair}s. */
@SuppressWarnings("ArrayRecordComponent")
record PairRequest(
    Scope scope, List<Sketch> probes, long[] ownProbes, List<Integer> keys, int room) {
  static final Route ROUTE = new Route(152, Suggestions.PHASE);

  byte[] encode() {
    ByteWriter out = scope.write(new ByteWriter());
    out.list(probes, it -> it.write(out)).ascending(ownProbes);
    return out.list(keys, it -> out.number(it)).number(room).toBytes();
  }

  static PairRequest decode(byte[] message) {
    var in = new ByteReader(message);
    return new PairRequest(
        Scope.read(in),
        in.list(() -> Sketch.read(in)),
        in.ascending(),
        in.list(in::smallNumber),
        in.smallNumber());
  }
}
