package nearjoin.server.node.voter;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.time.Instant;
import java.util.List;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.WebhookOutbox;
import nearjoin.cluster.log.WebhookReceiver;
import nearjoin.cluster.log.WebhookSecret;
import nearjoin.server.node.context.NodeCalls;
import org.jspecify.annotations.Nullable;

/** An admin's calls about the webhook, on any voter. */
public final class Webhook {
  private final VoterContext voter;

  /** All that is ever shown of it, which excludes the secret. */
  public record Status(@Nullable String url, List<Waiting> waiting, @Nullable String problem) {}

  public record Waiting(String id, String type, long run, Instant timestamp) {}

  Webhook(VoterContext voter) {
    this.voter = voter;
  }

  public void set(WebhookReceiver receiver, WebhookSecret secret) throws InterruptedException {
    voter.log().submit(new Entry.SetWebhook(receiver, secret, voter.clock().millis()));
  }

  public void remove() throws InterruptedException {
    voter.log().submit(new Entry.RemoveWebhook());
  }

  public Status status() throws InterruptedException {
    String problem = Retry.untilLed(voter.timing(), this::askLeader).webhookProblem();
    return voter.log().readConfirmed(state -> statusIn(state, problem));
  }

  private NodeCalls.Overview askLeader() throws InterruptedException {
    // An idle voter notices only with a request that its leader has gone.
    voter.log().submit(new Entry.Barrier());
    return NodeCalls.OVERVIEW.ask(
        voter.transport(), voter.log().requireLeader(), NOTHING, voter.timing().briefPatience());
  }

  private static Status statusIn(LogState state, @Nullable String problem) {
    WebhookOutbox outbox = state.requireRestored().webhook().orElse(null);
    if (outbox == null) {
      return new Status(null, List.of(), null);
    }
    List<Waiting> waiting =
        outbox.waiting().stream()
            .map(
                it ->
                    new Waiting(it.id(), it.type(), it.run(), Instant.ofEpochMilli(it.atMillis())))
            .toList();
    return new Status(outbox.receiver().url(), waiting, problem);
  }
}
