package nearjoin.audit;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;

/**
 * Asks an office for the hashed tokens of some records. The answer is a {@link DrawAnswer}.
 *
 * @param places ascending, among the office's live records in the order of their writes
 */
public record DrawRequest(Scope scope, long[] places, List<String> ids, long mostTokens) {
  static final Route ROUTE = new Route(120, Audits.PHASE);

  public byte[] encode() {
    ByteWriter out = scope.write(new ByteWriter()).ascending(places);
    return out.list(ids, out::text).number(mostTokens).toBytes();
  }

  public static DrawRequest decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new DrawRequest(Scope.read(in), in.ascending(), in.list(in::text), in.number());
  }
}
