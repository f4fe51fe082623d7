package nearjoin.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import nearjoin.client.Target;

/** One try of an HTTP call, at the named node and no other. */
public interface Api {
  JsonNode send(String node, String method, Target target, Object body) throws InterruptedException;

  /** A whole answer in JSON Lines. */
  List<JsonNode> lines(String node, Target target) throws InterruptedException;

  List<Pair> pairs(String voter, long run) throws InterruptedException;

  /** The same nodes, under another credential. */
  Api signedInWith(String secret);

  default long sequence(String office) throws InterruptedException {
    return get(office, Target.of("offices", office)).required("sequence").asLong();
  }

  default JsonNode get(String node, Target target) throws InterruptedException {
    return send(node, "GET", target, new byte[0]);
  }
}
