package nearjoin.suggest;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import nearjoin.audit.Scope;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;
import nearjoin.suggest.pairs.Sketch;

/**
 * Asks an office for the sketches of some records. The answer lists each one's id and sketch.
 *
 * @param scope its settings count the roles to sketch
 * @param places ascending, among the office's live records in the order of their writes
 */
@SuppressWarnings("ArrayRecordComponent")
record SketchRequest(Scope scope, long[] places, List<String> ids) {
  static final Route ROUTE = new Route(151, Suggestions.PHASE);

  byte[] encode() {
    ByteWriter out = scope.write(new ByteWriter()).ascending(places);
    return out.list(ids, out::text).toBytes();
  }

  static SketchRequest decode(byte[] message) {
    var in = new ByteReader(message);
    return new SketchRequest(Scope.read(in), in.ascending(), in.list(in::text));
  }

  static byte[] encodeAnswer(Map<String, Sketch> byId) {
    var out = new ByteWriter();
    return out.list(byId.entrySet(), it -> it.getValue().write(out.text(it.getKey()))).toBytes();
  }

  static Map<String, Sketch> decodeAnswer(byte[] message) {
    var in = new ByteReader(message);
    Map<String, Sketch> byId = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      byId.put(in.text(), Sketch.read(in));
    }
    return byId;
  }
}
