package nearjoin.history;

import static nearjoin.history.Violation.Kind.LOST_MESSAGE;
import static nearjoin.history.Violation.Kind.WRONG_MESSAGE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import nearjoin.client.Target;
import nearjoin.cluster.webhook.Receiver;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;

/** The webhook's receiver. It refuses every other run's first message, so that faults meet it. */
final class WebhookListener implements FeatureUser {
  private static final String SECRET = "whsec_" + "ABCD".repeat(8);

  /** One message, and whether the receiver answered 2xx. */
  record Delivery(String id, JsonNode body, boolean signed, boolean accepted) {
    String event() {
      return body.path("type").asText() + " " + run();
    }

    long run() {
      return body.path("data").path("run").asLong();
    }
  }

  private final Clients clients;
  private final Api api;
  private final Receiver receiver;
  private final List<Delivery> deliveries = new CopyOnWriteArrayList<>();

  WebhookListener(Clients clients, Api api, Receiver receiver) {
    this.clients = clients;
    this.api = api;
    this.receiver = receiver;
  }

  @Override
  public void begin() throws InterruptedException {
    receiver.answer((message, _) -> take(message).accepted() ? 204 : 503);
    Object hook = Map.of("url", receiver.url(), "secret", SECRET);
    clients.insist(
        "set the webhook", () -> api.send(clients.anyVoter(), "PUT", Target.of("webhook"), hook));
  }

  /** No backup holds the secret. */
  @Override
  public void afterVotersAreRestored() throws InterruptedException {
    begin();
  }

  @Override
  public void finish() throws InterruptedException {
    clients.insist(
        "see the webhook's messages delivered",
        () -> {
          JsonNode hook = api.get(clients.anyVoter(), Target.of("webhook"));
          if (!hook.required("waiting").isEmpty()) {
            throw new NearjoinException(ErrorCode.NOT_READY, "Messages wait: " + hook);
          }
          return hook;
        });
  }

  @Override
  public List<Violation> check(RightRuns runs) {
    return check(runs, deliveries);
  }

  static List<Violation> check(RightRuns runs, List<Delivery> deliveries) {
    List<Violation> violations = new ArrayList<>();
    Set<String> owed = new TreeSet<>();
    runs.complete.keySet().forEach(run -> owed.add("run.complete " + run));
    runs.failed.forEach(run -> owed.add("run.failed " + run));
    Map<String, JsonNode> bodies = new HashMap<>();
    Map<String, String> ids = new HashMap<>();
    for (Delivery it : deliveries) {
      boolean ofAnEnd =
          owed.contains(it.event())
              && ids.computeIfAbsent(it.event(), _ -> it.id()).equals(it.id())
              && countsRight(runs, it);
      if (!it.signed()
          || !bodies.computeIfAbsent(it.id(), _ -> it.body()).equals(it.body())
          || !(ofAnEnd || it.event().startsWith("run.interim "))) {
        violations.add(new Violation(WRONG_MESSAGE, it.toString()));
      }
    }
    deliveries.stream().filter(Delivery::accepted).map(Delivery::event).forEach(owed::remove);
    owed.forEach(event -> violations.add(new Violation(LOST_MESSAGE, event)));
    return violations;
  }

  @Override
  public Map<String, Integer> counts() {
    return Map.of("webhook messages", deliveries.size());
  }

  private static boolean countsRight(RightRuns runs, Delivery message) {
    RightRuns.Run run = runs.complete.get(message.run());
    long said = message.body().path("data").path("pairs").asLong();
    return run == null
        || (said <= run.pairs().size()
            && said >= run.pairs().stream().filter(it -> !it.hasAnyOf(runs.everErased)).count());
  }

  private Delivery take(Receiver.Message message) {
    JsonNode body;
    try {
      body = Json.MAPPER.readTree(message.body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    boolean accepted =
        body.path("data").path("run").asLong() % 2 == 0 || receiver.of(message.event()).size() > 1;
    Delivery delivery = new Delivery(message.id(), body, message.isSignedBy(SECRET), accepted);
    deliveries.add(delivery);
    return delivery;
  }
}
