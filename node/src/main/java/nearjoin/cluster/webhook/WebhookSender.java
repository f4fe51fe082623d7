package nearjoin.cluster.webhook;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.ProtocolException;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.WebhookMessage;
import nearjoin.cluster.log.WebhookOutbox;
import nearjoin.common.retry.RetryAfter;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.config.Timing;

/**
 * Posts the waiting messages while this voter leads. Each has its own pauses, so none blocks
 * another.
 */
public final class WebhookSender implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(WebhookSender.class.getName());

  private final RunLog log;
  private final InstantSource clock;
  private final RetryPolicy pauses;
  private final BackgroundTask task;

  /** By message id. A new leader has none, and so tries all at once. */
  private final Map<String, Failure> failures = new ConcurrentHashMap<>();

  private long setAtMillis;
  private long quietUntilNanos = System.nanoTime();

  private record Failure(int count, long retryAtNanos, String why) {}

  public WebhookSender(String self, RunLog log, Timing timing, InstantSource clock) {
    this.log = log;
    this.clock = clock;
    pauses = timing.webhookRetries();
    task = new BackgroundTask(self + " sends the webhook", timing, this::step);
    task.start();
  }

  /**
   * Why messages are not arriving. Monitors see this, so it lacks the URL, which may hold a token.
   */
  public Optional<String> problem() {
    return log.read(state -> state.webhook().flatMap(this::problemOf));
  }

  @Override
  public void close() {
    task.close();
  }

  private Optional<String> problemOf(WebhookOutbox outbox) {
    String remedy = " Its messages wait until `nearjoin webhook set`.";
    return switch (outbox.state()) {
      case GONE -> Optional.of("The webhook's receiver has answered HTTP 410." + remedy);
      case NO_SECRET ->
          Optional.of("The webhook was restored, and backups lack its secret." + remedy);
      case ACTIVE ->
          outbox.waiting().stream()
              .flatMap(message -> Stream.ofNullable(failures.get(message.id())))
              .findFirst()
              .map(Failure::why);
    };
  }

  private boolean step() throws InterruptedException {
    if (log.obstacle().isPresent() || !log.leads()) {
      failures.clear();
    } else if (log.read(this::nextDue).isPresent()) {
      // A leader that is cut off must not post to an address that an admin has since removed.
      Optional<Post> post = log.readConfirmed(this::nextDue);
      if (post.isPresent()) {
        attempt(post.get());
      }
    }
    return false;
  }

  private Optional<Post> nextDue(LogState state) {
    WebhookOutbox outbox = state.webhook().orElse(null);
    if (outbox == null || outbox.state() != WebhookOutbox.State.ACTIVE) {
      return Optional.empty();
    }
    long now = System.nanoTime();
    if (outbox.setAtMillis() != setAtMillis) {
      setAtMillis = outbox.setAtMillis();
      quietUntilNanos = now;
      failures.clear();
    }
    List<WebhookMessage> waiting = outbox.waiting();
    failures
        .keySet()
        .retainAll(waiting.stream().map(WebhookMessage::id).collect(Collectors.toSet()));
    long millis = clock.millis();
    return waiting.stream()
        .filter(message -> isDue(message, now))
        .min(Comparator.comparingInt(this::failuresOf))
        .map(
            message ->
                new Post(message, outbox.receiver(), outbox.secretsAt(millis), millis / 1000));
  }

  private boolean isDue(WebhookMessage message, long now) {
    Failure last = failures.get(message.id());
    return now - quietUntilNanos >= 0 && (last == null || now - last.retryAtNanos >= 0);
  }

  private int failuresOf(WebhookMessage message) {
    Failure last = failures.get(message.id());
    return last == null ? 0 : last.count;
  }

  private void attempt(Post post) throws InterruptedException {
    Post.Answer answer;
    try {
      answer = post.send();
    } catch (ProtocolException _) {
      noteFailure(post.message(), "a malformed answer");
      return;
    } catch (IOException e) {
      noteFailure(post.message(), e instanceof ConnectException ? "no connection" : e.toString());
      return;
    }
    if (answer.statusCode() / 100 == 2) {
      log.submit(new Entry.WebhookDelivered(post.message().id()));
    } else if (answer.statusCode() == HttpURLConnection.HTTP_GONE) {
      log.submit(new Entry.WebhookGone(setAtMillis));
    } else {
      quietUntilNanos =
          System.nanoTime() + RetryAfter.in(answer.headers(), pauses.longestPause()).toNanos();
      noteFailure(post.message(), "HTTP " + answer.statusCode());
    }
  }

  private void noteFailure(WebhookMessage message, String cause) {
    int earlier = failuresOf(message);
    String why =
        "The webhook's receiver has not accepted the message on run %d (%s). The leader keeps trying."
            .formatted(message.run(), cause);
    long pause = pauses.pause(earlier).toNanos();
    long jittered = ThreadLocalRandom.current().nextLong(pause - pause / 5, pause + 1);
    failures.put(message.id(), new Failure(earlier + 1, System.nanoTime() + jittered, why));
    if (earlier == 0) {
      LOG.log(Level.WARNING, why);
    }
  }
}
