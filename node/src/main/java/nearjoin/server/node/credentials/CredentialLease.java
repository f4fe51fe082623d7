package nearjoin.server.node.credentials;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.StateFile;

/** Bounds how long a node that reaches no quorum honours credentials that may have been revoked. */
final class CredentialLease {
  private static final FileFormat FORMAT = new FileFormat("credential-lease", 1);
  private static final Duration TERM = Duration.ofDays(7);
  private static final Duration RENEWED_AFTER = Duration.ofDays(1);
  private static final Duration SAVED_AFTER = Duration.ofHours(1);

  private final NodeContext context;
  private final StateFile<Long> file;
  private volatile Instant begun;
  private Instant saved;

  CredentialLease(NodeContext context) {
    this.context = context;
    file =
        StateFile.of(
            Long.class,
            List.of(
                new SealedFile(
                    context.disk(),
                    context.data().resolve(ClusterCopies.CREDENTIAL_LEASE),
                    FORMAT)));
    var last = file.intactCopies().findFirst().map(Instant::ofEpochMilli);
    saved = last.orElse(Instant.EPOCH);
    // A copy that an earlier release saved has its first term from now.
    begun = last.orElseGet(context.clock()::instant);
  }

  void renew(Instant confirmed) {
    begun = confirmed;
  }

  boolean isDue() {
    return differ(begun, context.clock().instant(), RENEWED_AFTER);
  }

  boolean hasEnded() {
    return differ(begun, context.clock().instant(), TERM);
  }

  void require() {
    if (hasEnded()) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "%s has not reached the voters for %d days, so it cannot know that the credential still holds."
              .formatted(context.office(), TERM.toDays()));
    }
  }

  /** So that a restart begins no new term. */
  synchronized void save() {
    Instant now = begun;
    if (differ(saved, now, SAVED_AFTER)) {
      file.save(now.toEpochMilli());
      saved = now;
    }
  }

  /** A clock that was set back counts as time passing. */
  static boolean differ(Instant one, Instant other, Duration most) {
    return Duration.between(one, other).abs().compareTo(most) > 0;
  }
}
