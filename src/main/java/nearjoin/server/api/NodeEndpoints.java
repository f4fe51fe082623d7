package nearjoin.server.api;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import nearjoin.server.node.Node;

/** What a node says about itself. */
final class NodeEndpoints {
  private final Node node;

  NodeEndpoints(Node node) {
    this.node = node;
  }

  void addTo(Router router) {
    router.get("/ready", Access.PUBLIC, _ -> readiness());
    router.get("/openapi.yaml", Access.PUBLIC, _ -> document());
    router.get("/v1/node", Access.ANY_ROLE, _ -> Response.json(Map.of("office", node.office())));
  }

  private Response readiness() {
    return node.obstacle()
        .map(why -> Response.error(why.code(), String.valueOf(why.getMessage())).withStatus(503))
        .orElseGet(() -> Response.json(Map.of("ready", true)));
  }

  private static Response document() throws IOException {
    try (InputStream in = NodeEndpoints.class.getResourceAsStream("openapi.yaml")) {
      return Response.bytes("application/yaml", Objects.requireNonNull(in).readAllBytes());
    }
  }
}
