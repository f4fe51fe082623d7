package nearjoin.audit;

import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * What an office found for a {@link ScanRequest}.
 *
 * @param partnersByProbe only of the probes that have any
 */
public record ScanAnswer(long recordsScanned, Map<Integer, Partners> partnersByProbe) {
  public byte[] encode() {
    ByteWriter out = new ByteWriter().number(recordsScanned).number(partnersByProbe.size());
    partnersByProbe.forEach((probe, partners) -> partners.write(out.number(probe)));
    return out.toBytes();
  }

  public static ScanAnswer decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    var answer = new ScanAnswer(in.number(), new TreeMap<>());
    for (int left = in.count(); left > 0; left--) {
      answer.partnersByProbe.put(in.smallNumber(), Partners.read(in));
    }
    return answer;
  }
}
