package nearjoin.server.enrolment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.stream.Stream;
import nearjoin.cluster.log.Call;
import nearjoin.config.NodeConfig;
import nearjoin.config.Timing;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Credentials;
import nearjoin.config.access.HashedCredential;
import nearjoin.server.node.Node;
import nearjoin.server.node.context.Peering;

/** Knows whether the secret that made a token still works. */
final class Inviters {
  private static final Call<HashedCredential, Boolean> HOLDS =
      new Call<>(165, SigningCalls.PHASE, HashedCredential.class, Boolean.class);

  private final Peering peers;
  private final Timing timing;
  private final Credentials credentials;

  Inviters(Node node, NodeConfig config) {
    peers = node.peering();
    timing = config.timeouts();
    credentials =
        new Credentials.Either(new CredentialFile(config.credentials()), node.credentials());
    HOLDS.serve(peers.voters(), (_, inviter) -> holdsHere(inviter));
  }

  boolean isKnownHere(String hash) {
    return holdersOf(hash).findAny().isPresent();
  }

  /** Throws if the voter that could tell does not answer. */
  boolean stillHolds(Invitation.Basis basis) throws InterruptedException {
    if (basis.inviter() == null || basis.inviterHash() == null) {
      return false;
    }
    var inviter = new HashedCredential(basis.inviter(), basis.inviterHash());
    String voter = basis.inviterAt();
    return voter == null
        ? holdsHere(inviter)
        : peers.roster().get().hasVoter(voter)
            && HOLDS.ask(peers.members(), voter, inviter, timing.briefPatience());
  }

  private boolean holdsHere(HashedCredential inviter) {
    return holdersOf(inviter.sha256())
        .filter(inviter.credential()::hasHolderOf)
        .anyMatch(now -> now.expiry().filter(Instant.now()::isAfter).isEmpty());
  }

  private Stream<Credential> holdersOf(String hash) {
    try {
      return credentials.all().stream()
          .flatMap(it -> it.secrets().stream())
          .filter(it -> it.sha256().equals(hash))
          .map(HashedCredential::credential);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
