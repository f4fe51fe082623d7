package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.OptionalLong;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.history.SearchService;
import nearjoin.server.review.Review;
import nearjoin.server.review.Window;
import nearjoin.server.review.WordSearch;

/** Searches the latest result as the HTTP API does. */
record DirectSearch(SimulatedCluster cluster) implements SearchService {
  private static final Credential AUDITOR = new Credential("ada", Role.AUDITOR, null);

  @Override
  public JsonNode search(String voter, String words, int limit) throws InterruptedException {
    WordSearch found =
        cluster.ask(
            voter,
            node ->
                WordSearch.of(
                    Review.of(node.openResult(OptionalLong.empty()), node.control(), AUDITOR),
                    words,
                    Optional.empty(),
                    new Window(0, limit),
                    _ -> {}));
    assertThat(found.absent().values())
        .as("failures that are bugs")
        .noneMatch(it -> it.contains("java.lang."));
    return Json.MAPPER.valueToTree(found);
  }
}
