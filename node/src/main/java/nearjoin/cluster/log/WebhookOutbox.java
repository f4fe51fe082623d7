package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The webhook, and the messages that its receiver has not yet accepted. The entry that ends a run
 * also adds its message, so no crash can come between the two.
 *
 * <pre>
 * ACTIVE    --the receiver answers 410--> GONE
 * any state --copied into a backup------> NO_SECRET
 * any state --an admin sets it----------> ACTIVE
 * </pre>
 *
 * Messages are added in every state, and sent only while it is active.
 */
public final class WebhookOutbox {
  /** As many as the run log remembers runs. */
  static final int MOST_WAITING = 1000;

  /** A receiver has this long to take up a new secret. */
  private static final Duration OVERLAP = Duration.ofDays(1);

  public enum State {
    ACTIVE,
    GONE,
    NO_SECRET
  }

  @JsonProperty("receiver")
  private WebhookReceiver receiver = new WebhookReceiver("", null);

  @JsonProperty("state")
  private State state = State.NO_SECRET;

  @JsonProperty("setAtMillis")
  private long setAtMillis;

  @JsonProperty("secret")
  private @Nullable WebhookSecret secret;

  @JsonProperty("formerSecret")
  private @Nullable WebhookSecret formerSecret;

  @JsonProperty("formerUntilMillis")
  private long formerUntilMillis;

  @JsonProperty("waiting")
  private final List<WebhookMessage> waiting = new ArrayList<>();

  /** The runs whose end is still to be told. */
  @JsonProperty("unfinished")
  private List<Long> unfinished = List.of();

  @JsonProperty("lastInterim")
  private @Nullable String lastInterim;

  public WebhookReceiver receiver() {
    return receiver;
  }

  public State state() {
    return state;
  }

  public long setAtMillis() {
    return setAtMillis;
  }

  /** Those that sign an attempt at this time. */
  public List<WebhookSecret> secretsAt(long millis) {
    return Stream.of(secret, millis < formerUntilMillis ? formerSecret : null)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Oldest first. */
  public List<WebhookMessage> waiting() {
    return List.copyOf(waiting);
  }

  /** For a backup's copy of the state. Neither its reader nor a rehearsed restore can then sign. */
  public void forgetSecrets() {
    secret = null;
    formerSecret = null;
    state = State.NO_SECRET;
  }

  void set(Entry.SetWebhook entry) {
    if (!entry.receiver().url().equals(receiver.url())) {
      // The new receiver could otherwise pass messages on that the old one accepts.
      formerSecret = null;
    } else if (!entry.secret().equals(secret)) {
      formerSecret = secret;
      formerUntilMillis = entry.atMillis() + OVERLAP.toMillis();
    }
    receiver = entry.receiver();
    secret = entry.secret();
    setAtMillis = entry.atMillis();
    state = State.ACTIVE;
  }

  void delivered(Entry.WebhookDelivered entry) {
    waiting.removeIf(message -> message.id().equals(entry.id()));
  }

  void gone(Entry.WebhookGone entry) {
    if (state == State.ACTIVE && entry.setAtMillis() == setAtMillis) {
      state = State.GONE;
    }
  }

  /** Follows every entry, since many kinds of entry can end a run. */
  void noteRuns(RunStateMachine runs, long founding) {
    InterimReport interim = runs.interim().orElse(null);
    if (interim != null
        && runs.find(interim.facts().run()).filter(run -> !run.finished()).isPresent()) {
      WebhookMessage message = WebhookMessage.of(founding, interim.facts());
      if (!message.id().equals(lastInterim)) {
        lastInterim = message.id();
        add(message);
      }
    }
    unfinished.stream()
        .flatMap(run -> runs.find(run).stream())
        .filter(RunReport::finished)
        .forEach(run -> add(WebhookMessage.of(founding, run)));
    unfinished = runs.unfinished().stream().map(RunReport::run).toList();
  }

  /** Only a run's newest interim result can be read, so its message replaces an earlier one's. */
  private void add(WebhookMessage message) {
    waiting.removeIf(old -> old.run() == message.run() && old.type().equals(message.type()));
    waiting.add(message);
    if (waiting.size() > MOST_WAITING) {
      waiting.removeFirst();
    }
  }
}
