package nearjoin.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.CredentialNotice;
import nearjoin.config.access.HashedCredential;
import org.jspecify.annotations.Nullable;

/** Renews the writer's credential in a file before it expires, and has a client go on with it. */
public final class CredentialRenewer {
  private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(1);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(10);
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  /** Stops the renewals. */
  public interface Running extends AutoCloseable {
    @Override
    void close();
  }

  private final ClusterClient client;
  private final Path path;
  private volatile @Nullable Standing last;

  public CredentialRenewer(ClusterClient client, Path secretFile) {
    this.client = client;
    this.path = secretFile;
  }

  /**
   * Looks now, and goes on looking in the background. A failure is only told, since the present
   * secret may work for weeks yet, and the work that it is for comes first.
   */
  public Running keepRenewing(Consumer<String> notices) throws InterruptedException {
    Duration first = look(notices);
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              try {
                for (Duration pause = first; ; pause = look(notices)) {
                  Thread.sleep(pause);
                }
              } catch (InterruptedException _) {
                // The client's work has ended.
              }
            });
    return thread::interrupt;
  }

  /** Returns the credential's expiry afterwards. Throws if it should be renewed and cannot be. */
  public Optional<Instant> renew(boolean evenIfNotDue) throws IOException, InterruptedException {
    Connection nodes = client.voters();
    Standing standing = catchUp(nodes);
    if (evenIfNotDue || standing.isDue()) {
      standing = replace(standing, nodes);
    }
    return standing.expiry();
  }

  /** What a node says of one secret. */
  private record Standing(String secret, JsonNode credential) {
    Optional<Instant> expiry() {
      return Optional.ofNullable(credential.path("expires_at").textValue()).map(Instant::parse);
    }

    Optional<Duration> untilDue() {
      return Optional.of(credential.path("renew_in_seconds"))
          .filter(JsonNode::isNumber)
          .map(seconds -> Duration.ofSeconds(seconds.asLong()));
    }

    /** One that cannot renew itself is due once it is worth a warning. */
    boolean isDue() {
      return untilDue()
          .map(Duration::isZero)
          .orElseGet(() -> left().compareTo(CredentialNotice.WARNING) < 0);
    }

    /** There is time for several tries before the expiry. */
    Duration pause() {
      Duration pause = untilDue().filter(Duration::isPositive).orElse(left().dividedBy(8));
      return Duration.ofSeconds(
          Math.clamp(pause.toSeconds(), SHORTEST_PAUSE.toSeconds(), LONGEST_PAUSE.toSeconds()));
    }

    private Duration left() {
      return Instant.now().until(expiry().orElse(Instant.MAX));
    }
  }

  /** Returns how long to wait for the next look. */
  private Duration look(Consumer<String> notices) throws InterruptedException {
    Connection nodes = client.voters().once();
    try {
      last = catchUp(nodes);
    } catch (IOException | NearjoinException _) {
      // The client's own calls report a node that is down, or a secret that is refused.
      return last == null ? RETRY_PAUSE : Collections.min(List.of(RETRY_PAUSE, last.pause()));
    }
    Standing before = last;
    if (before.isDue()) {
      try {
        last = replace(before, nodes);
        notices.accept(
            "Renewed the credential in %s, until %s."
                .formatted(path, last.expiry().map(Instant::toString).orElse("it is revoked")));
      } catch (IOException | NearjoinException e) {
        notices.accept(
            "The credential in %s expires at %s, and was not renewed. %s"
                .formatted(
                    path,
                    before.expiry().orElseThrow(),
                    e instanceof IOException
                        ? "The file cannot be replaced: " + e
                        : e.getMessage()));
      }
    }
    return last.pause();
  }

  /** Takes up a secret that another process has saved, or whose renewal broke off at its end. */
  private Standing catchUp(Connection nodes) throws IOException, InterruptedException {
    SecretFile file = new SecretFile(path);
    String found = file.read();
    try {
      for (String successor : file.successorsOf(found)) {
        if (isKnown(successor, nodes)) {
          file.replace(found, successor);
          break;
        }
      }
      Standing standing = ask(file.read(), nodes);
      client.switchTo(standing.secret);
      return standing;
    } catch (IOException | NearjoinException e) {
      if (file.read().equals(found)) {
        throw e;
      }
      return catchUp(nodes);
    }
  }

  /** If another process has renewed the secret meanwhile, that renewal serves for both. */
  private Standing replace(Standing present, Connection nodes)
      throws IOException, InterruptedException {
    try {
      return submitSuccessor(present, nodes);
    } catch (IOException | NearjoinException failure) {
      try {
        Standing now = catchUp(nodes.once());
        if (!now.secret.equals(present.secret)) {
          return now;
        }
      } catch (IOException | NearjoinException e) {
        failure.addSuppressed(e);
      }
      throw failure;
    }
  }

  private Standing submitSuccessor(Standing present, Connection nodes)
      throws IOException, InterruptedException {
    if (present.untilDue().isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "This secret cannot renew itself. Ask an admin for `nearjoin credential renew %s`."
              .formatted(present.credential.path("name").asText()));
    }
    SecretFile file = new SecretFile(path);
    List<String> waiting = file.successorsOf(present.secret);
    String next = waiting.isEmpty() ? file.newSuccessorOf(present.secret) : waiting.getFirst();
    nodes
        .showing(present.secret)
        .send("POST", Target.of("me", "renewal"), Map.of("sha256", HashedCredential.hash(next)));
    file.replace(present.secret, next);
    client.switchTo(next);
    return ask(next, nodes);
  }

  private static boolean isKnown(String secret, Connection nodes) throws InterruptedException {
    try {
      var _ = ask(secret, nodes);
      return true;
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_ALLOWED) {
        return false;
      }
      throw e;
    }
  }

  private static Standing ask(String secret, Connection nodes) throws InterruptedException {
    return new Standing(secret, nodes.showing(secret).get(Target.of("me")));
  }
}
