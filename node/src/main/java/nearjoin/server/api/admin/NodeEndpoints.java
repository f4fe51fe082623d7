package nearjoin.server.api.admin;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Node;

/** What a node says about itself. */
public final class NodeEndpoints {
  private final Node node;

  public NodeEndpoints(Node node) {
    this.node = node;
  }

  public void addTo(Router router) {
    router.get("/ready", Access.PUBLIC, _ -> readiness());
    router.get("/openapi.yaml", Access.PUBLIC, _ -> document());
    router.get(
        "/v1/node",
        Access.ANY_ROLE,
        _ -> Response.json(Map.of("office", node.office(), "erasure_mark", node.erasureMark())));
  }

  private Response readiness() {
    return obstacleOf(node)
        .map(why -> Response.error(why.code(), String.valueOf(why.getMessage())).withStatus(503))
        .orElseGet(() -> Response.json(Map.of("ready", true)));
  }

  /** For load balancers and alerts, to which a voter without a quorum is not ready either. */
  static Optional<NearjoinException> obstacleOf(Node node) {
    return node.obstacle().or(() -> lackOfQuorum(node)).or(node::lackOfWitnesses);
  }

  private static Optional<NearjoinException> lackOfQuorum(Node node) {
    return node.runLog()
        .filter(log -> !log.knowsALeader())
        .map(_ -> new NearjoinException(ErrorCode.NOT_READY, node.office() + " has no quorum."));
  }

  private static Response document() throws IOException {
    try (InputStream in =
        NodeEndpoints.class.getResourceAsStream("/nearjoin/server/api/openapi.yaml")) {
      return Response.bytes("application/yaml", Objects.requireNonNull(in).readAllBytes());
    }
  }
}
