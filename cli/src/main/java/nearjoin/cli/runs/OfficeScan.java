package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.UUID;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;

/** Audits and trials, for which every office reads all its records. */
final class OfficeScan {
  private OfficeScan() {}

  /** Repeats the request until the report is ready. */
  static JsonNode await(String path, ObjectNode request, Terminal terminal, ClusterClient client)
      throws InterruptedException {
    String key = UUID.randomUUID().toString();
    while (true) {
      JsonNode answer = client.voters().send("POST", Target.of(path), request, key);
      if (!answer.path("state").asText().equals("running")) {
        return answer;
      }
      terminal.progress("The offices are scanning their records.");
    }
  }
}
