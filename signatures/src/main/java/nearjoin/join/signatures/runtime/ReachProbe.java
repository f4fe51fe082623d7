package nearjoin.join.signatures.runtime;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.TlsTransport;

/** Asks a node whether it reaches an office. The request is the name, and the answer one flag. */
public final class ReachProbe {
  private static final int PATIENCE_TICKS = 10;

  private ReachProbe() {}

  public static void serve(SignatureContext node) {
    node.transport()
        .serve(
            SignatureRoutes.REACH,
            (_, request) ->
                new ByteWriter().flag(reaches(node, new ByteReader(request).text())).toBytes());
  }

  public static boolean ask(SignatureContext node, String peer, String office)
      throws InterruptedException {
    byte[] request = new ByteWriter().text(office).toBytes();
    return new ByteReader(
            node.transport().call(peer, SignatureRoutes.REACH, request, node.ticks(PATIENCE_TICKS)))
        .flag();
  }

  public static Set<String> reaching(SignatureContext node, List<String> peers, String office)
      throws InterruptedException {
    List<String> others = peers.stream().filter(it -> !it.equals(office)).toList();
    return Parallel.askEach(others, it -> ask(node, it, office)).answers().entrySet().stream()
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** They are asked before and after this node tries, since an office may come or go meanwhile. */
  public static Set<String> reachingMore(
      SignatureContext node, List<String> peers, List<String> offices) throws InterruptedException {
    for (String office : offices) {
      if (!reaching(node, peers, office).isEmpty() && !reaches(node, office)) {
        return reaching(node, peers, office);
      }
    }
    return Set.of();
  }

  /** Whether this node does. A refusal is an answer too, and so is a new connection. */
  public static boolean reaches(SignatureContext node, String office) throws InterruptedException {
    try {
      var _ =
          node.transport()
              .call(office, SignatureRoutes.CAPACITY, new byte[0], node.ticks(PATIENCE_TICKS));
      return true;
    } catch (NearjoinException e) {
      return e.code() != ErrorCode.UNREACHABLE || TlsTransport.wasReplaced(e);
    }
  }
}
