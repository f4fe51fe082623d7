package nearjoin.server.node;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Credentials;
import nearjoin.config.access.HashedCredential;
import nearjoin.server.node.CredentialCalls.Share;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the cluster's credentials. It is on disk, so that an office which is cut off
 * still takes writes. Voters announce each change. In case one was missed, the copy is also checked
 * when it is in use and old, or does not know a secret. An idle node sends nothing.
 */
final class CredentialCopy implements Credentials {
  private static final System.Logger LOG = System.getLogger(CredentialCopy.class.getName());
  private static final Duration LONGEST_AGE = Duration.ofHours(1);

  /** Bounds what wrong secrets can cost. A voter's copy, which opens all results, gets no older. */
  private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(10);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  /** Anyone can show a wrong secret, and each waiting request holds memory. */
  private final Semaphore unknownWaiting = new Semaphore(32);

  private final NodeContext context;
  private final KnownRoster roster;
  private final AnyVoter voters;
  private final SealedFile file;
  private final Lock fetching = new ReentrantLock();
  private volatile List<HashedCredential> credentials;
  private volatile Instant fetchedAt = Instant.EPOCH;
  private volatile boolean cutOff;
  private Instant checkedAt = Instant.EPOCH;
  private @Nullable Thread check;

  CredentialCopy(NodeContext context, KnownRoster roster, AnyVoter voters) {
    this.context = context;
    this.roster = roster;
    this.voters = voters;
    Path path = context.data().resolve("credentials");
    file = new SealedFile(context.disk(), path, new FileFormat("credentials", 1)).ownerOnly();
    credentials = saved();
  }

  @Override
  public Optional<Credential> holderOf(String secret) throws InterruptedException {
    boolean known = HashedCredential.holderOf(secret, credentials).isPresent();
    Duration longestAge = roster.get().hasVoter(context.office()) ? BETWEEN_CHECKS : LONGEST_AGE;
    if (!known || isOlder(fetchedAt, longestAge)) {
      Thread running = startCheck();
      if (known && !cutOff) {
        boolean _ = running.join(LONGEST_WAIT);
      } else if (!known && unknownWaiting.tryAcquire()) {
        try {
          boolean _ = running.join(LONGEST_WAIT);
        } finally {
          unknownWaiting.release();
        }
      }
    }
    return HashedCredential.holderOf(secret, credentials);
  }

  @Override
  public List<Credential> holders() {
    return credentials.stream().map(HashedCredential::credential).toList();
  }

  /** One at a time, so that an older answer never replaces a newer one. */
  void fetch() throws InterruptedException {
    fetching.lockInterruptibly();
    try {
      CredentialCalls.Fetch request = new CredentialCalls.Fetch(Share.digest(credentials));
      Share share = voters.askEachOnce(CredentialCalls.FETCH, request);
      if (share.credentials() != null) {
        credentials = share.credentials();
        file.write(ControlCodec.encode(share));
      }
      fetchedAt = context.clock().instant();
      cutOff = false;
    } finally {
      fetching.unlock();
    }
  }

  private synchronized Thread startCheck() {
    if (check == null || (!check.isAlive() && isOlder(checkedAt, BETWEEN_CHECKS))) {
      checkedAt = context.clock().instant();
      check = Thread.startVirtualThread(this::fetchIfPossible);
    }
    return check;
  }

  private void fetchIfPossible() {
    try {
      fetch();
    } catch (NearjoinException | InterruptedException e) {
      cutOff = true;
      LOG.log(Level.DEBUG, "The credentials could not be checked: {0}", e);
    }
  }

  /** A clock that was set back counts as time passing. */
  private boolean isOlder(Instant then, Duration age) {
    return Duration.between(then, context.clock().instant()).abs().compareTo(age) > 0;
  }

  private List<HashedCredential> saved() {
    try {
      return file.exists()
          ? Objects.requireNonNull(ControlCodec.decode(file.read(), Share.class).credentials())
          : List.of();
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The voters will send the credentials again.", e.getMessage());
      return List.of();
    }
  }
}
