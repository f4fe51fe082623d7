package nearjoin.server.api.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Credentials;
import nearjoin.config.access.HashedCredential;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.output.ProxyOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A credential's hold on one request. A request may stay open for as long as its client likes, so
 * the credential is checked again as the body arrives and as the answer leaves.
 */
public final class Permit {
  private static final int BYTES_BETWEEN_CHECKS = 32 << 10;

  /** A body that comes with its headers is in well before this. */
  private static final Duration CONFIRMATION_LASTS = Duration.ofSeconds(1);

  private final Credentials credentials;
  private final String secret;
  private final Credential holder;
  private @Nullable Long confirmedNanos;

  Permit(Credentials credentials, String secret, Credential holder) {
    this.credentials = credentials;
    this.secret = secret;
    this.holder = holder;
  }

  Credential holder() {
    return holder;
  }

  /** With the secret that was shown, which may end before a newer one of the same holder. */
  public HashedCredential shown() {
    return new HashedCredential(holder, HashedCredential.hash(secret));
  }

  /** By what is known now, which may be newer than the {@link #holder}. */
  public boolean writesPlainly() {
    return known().filter(it -> it.writesPlainly(credentials.isUpgrading())).isPresent();
  }

  /** Why the credential no longer holds, by what this node knows. It asks nobody. */
  Optional<String> whyEnded() {
    return whyEnded(known());
  }

  private Optional<Credential> known() {
    try {
      return credentials.knownHolderOf(secret);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same by the run log itself, as a change to the cluster needs it. */
  Optional<String> confirm() throws IOException, InterruptedException {
    Optional<String> ended = whyEnded(credentials.confirmedHolderOf(secret));
    confirmedNanos = System.nanoTime();
    return ended;
  }

  /** By which the run log knows the credential, unless it is from this node's own file. */
  public Optional<String> loggedHash() {
    return Optional.of(secret).filter(credentials::isLogged).map(HashedCredential::hash);
  }

  /** The same, after asking the voters if they have not been heard for a while. */
  Optional<String> refresh() throws InterruptedException {
    credentials.refreshFor(secret);
    return whyEnded();
  }

  public void require() {
    refuseIf(whyEnded());
  }

  /** A body that was slow to arrive is confirmed again at its end, if it was at its start. */
  InputStream guard(InputStream body) {
    return new ProxyInputStream(body) {
      @Override
      protected void afterRead(int count) throws IOException {
        require();
        if (count < 0
            && confirmedNanos != null
            && System.nanoTime() - confirmedNanos > CONFIRMATION_LASTS.toNanos()) {
          try {
            refuseIf(confirm());
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
          }
        }
      }
    };
  }

  /** The answer breaks off once the credential has ended. */
  public Response guard(Response answer) {
    Response.Body body =
        out -> {
          require();
          answer.body().writeTo(guard(out));
        };
    return answer.withBody(body);
  }

  private OutputStream guard(OutputStream out) {
    return new ProxyOutputStream(out) {
      private long unchecked = BYTES_BETWEEN_CHECKS;

      @Override
      protected void beforeWrite(int count) {
        if (unchecked >= BYTES_BETWEEN_CHECKS) {
          require();
          unchecked = 0;
        }
        unchecked += count;
      }
    };
  }

  private Optional<String> whyEnded(Optional<Credential> now) {
    if (now.filter(holder::hasHolderOf).isEmpty()) {
      return Optional.of("The credential %s has been revoked.".formatted(holder.name()));
    }
    return now.flatMap(Credential::expiry)
        .filter(Instant.now()::isAfter)
        .map(end -> "The credential %s expired at %s.".formatted(holder.name(), end));
  }

  private static void refuseIf(Optional<String> ended) {
    if (ended.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_ALLOWED, ended.get());
    }
  }
}
