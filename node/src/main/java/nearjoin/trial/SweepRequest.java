package nearjoin.trial;

import java.util.List;
import nearjoin.audit.ScanRequest;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;
import nearjoin.records.tokens.Threshold;

/**
 * Asks an office to count the probes' partners at several thresholds. A <b>band</b> is the scores
 * from one of those up to the next. The answer is a {@link SweepAnswer}.
 *
 * @param thresholds ascending
 */
record SweepRequest(ScanRequest scan, List<Threshold> thresholds) {
  static final Route ROUTE = new Route(153, Trials.PHASE);

  /** Of a score under all thresholds. */
  static final int NO_BAND = -1;

  static int bandOf(List<Threshold> thresholds, int overlap, int union) {
    int met = 0;
    while (met < thresholds.size() && thresholds.get(met).isMetBy(overlap, union)) {
      met++;
    }
    return met - 1;
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().bytes(scan.encode());
    return out.list(thresholds, it -> out.number(it.p()).number(it.q())).toBytes();
  }

  static SweepRequest decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new SweepRequest(
        ScanRequest.decode(in.bytes()),
        in.list(() -> new Threshold(in.smallNumber(), in.smallNumber())));
  }
}
