package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import nearjoin.cli.text.Terminal;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;

/** A command has the only copy of a secret that it makes. */
final class NewSecret {
  private NewSecret() {}

  /** Prints the secret once the cluster has taken it, and also if that stays unknown. */
  static JsonNode send(Terminal terminal, Runnable print, RetryPolicy.Request<JsonNode> change)
      throws InterruptedException {
    JsonNode answer;
    try {
      answer = change.make();
    } catch (NearjoinException e) {
      if (e.code().mayPass()) {
        print.run();
        terminal.flush();
        terminal.progress("Keep this secret and any old one: the change may have taken effect.");
      }
      throw e;
    }
    print.run();
    return answer;
  }
}
