package nearjoin.trial;

import nearjoin.audit.ScanRequest;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.net.transport.Route;

/**
 * Asks an office to compare its records with all probes. The answer is a {@link MeasureAnswer}.
 *
 * @param signatures of some of the probes
 */
record MeasureRequest(ScanRequest scan, Plan plan, StepSignatures signatures) {
  static final Route ROUTE = new Route(125, Trials.PHASE);

  byte[] encode() {
    return signatures.write(new ByteWriter().bytes(scan.encode()).bytes(plan.encode())).toBytes();
  }

  static MeasureRequest decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new MeasureRequest(
        ScanRequest.decode(in.bytes()), Plan.decode(in.bytes()), StepSignatures.read(in));
  }
}
