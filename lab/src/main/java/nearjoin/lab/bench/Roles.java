package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Predicate;

/** Who does what in a cluster, as its status says. */
record Roles(JsonNode status) {
  String leader() {
    return status.path("leader").asText();
  }

  List<String> with(String role) {
    return select(roles -> roles.valueStream().anyMatch(held -> held.asText().equals(role)));
  }

  /** The last come first, since a large local cluster's owners-to-be are among the first. */
  List<String> withNone() {
    return select(JsonNode::isEmpty).reversed();
  }

  private List<String> select(Predicate<JsonNode> byRoles) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> byRoles.test(node.path("roles")))
        .map(node -> node.path("office").asText())
        .toList();
  }
}
