package nearjoin.server.enrolment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Credentials;
import nearjoin.config.access.HashedCredential;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Revocations;
import nearjoin.server.node.Node;
import org.jspecify.annotations.Nullable;

/** Finds out whether anything has happened since an invitation that ends its token. */
record TokenCheck(Authority authority, Node node, Credentials credentials) {
  /** An office that is too early is told so, and waits at its own end. */
  private static final Duration WAIT_FOR_QUORUM = Duration.ofSeconds(4);

  Invitation.Basis basisFor(SigningCalls.Invite asked) {
    String office = asked.office();
    Optional<Credential> inviter =
        Optional.ofNullable(asked.inviter())
            .or(
                () ->
                    holders().stream()
                        .map(HashedCredential::credential)
                        .filter(holder -> holder.name().equals(asked.by()))
                        .findFirst());
    return new Invitation.Basis(
        roster().members().get(office),
        node.control().retiredAtMillis().get(office),
        roster().revoked(),
        inviter.orElse(null),
        holders().stream()
            .filter(it -> inviter.equals(Optional.of(it.credential())))
            .map(HashedCredential::sha256)
            .findFirst()
            .orElse(null));
  }

  void requireOpen(String office, Invitation invitation) throws InterruptedException {
    catchUp(office);
    Optional<String> end = whatEnded(office, invitation);
    if (end.isPresent()) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED, end.get() + " after this token was made. Ask for another.");
    }
  }

  boolean hasJoined(Member place) {
    Member member = roster().members().get(place.office());
    return member != null && isAt(member, place);
  }

  /** Founders and voters may be needed for the quorum, so they go by what this node knows. */
  private void catchUp(String office) throws InterruptedException {
    Roster known = roster();
    boolean confirmed =
        Parallel.askEachUntilQuiet(
                List.of(node.office()), WAIT_FOR_QUORUM, _ -> node.control().members())
            .failures()
            .isEmpty();
    if (!confirmed
        && !known.hasVoter(office)
        && !(known.version() == 0 && known.hasMember(office))) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "The voters have no quorum, and %s can enrol only once they have one.".formatted(office));
    }
  }

  private Optional<String> whatEnded(String office, Invitation invitation) {
    Invitation.Basis then = invitation.basis();
    Member member = roster().members().get(office);
    Optional<Long> retired = Optional.ofNullable(node.control().retiredAtMillis().get(office));
    Invitation.Use use = invitation.used();
    Member place = use != null && use.joined() ? invitation.joining() : then.member();
    if ((place != null && member == null)
        || retired.filter(at -> !at.equals(then.retiredAtMillis())).isPresent()) {
      return Optional.of(office + " was retired");
    } else if (member != null
        && !isAt(member, place)
        && !(use != null && isAt(member, invitation.joining()))) {
      return Optional.of(office + " has joined, or was given other addresses,");
    } else if (roster().revoked().stream()
        .anyMatch(entry -> !then.revoked().contains(entry) && concerns(entry, office))) {
      return Optional.of("A certificate of " + office + " was revoked");
    } else if (then.inviter() != null && !stillHolds(then.inviter(), then.inviterHash())) {
      return Optional.of("The credential " + invitation.by() + " was revoked or expired");
    }
    return Optional.empty();
  }

  private boolean concerns(String revoked, String office) {
    return Revocations.names(revoked, office)
        || authority.officeOf(revoked).equals(Optional.of(office));
  }

  private boolean stillHolds(Credential inviter, @Nullable String hash) {
    return holders().stream()
        .filter(it -> hash == null ? it.credential().equals(inviter) : hash.equals(it.sha256()))
        .map(HashedCredential::credential)
        .anyMatch(
            now ->
                now.hasHolderOf(inviter) && now.expiry().filter(Instant.now()::isAfter).isEmpty());
  }

  private static boolean isAt(Member member, @Nullable Member place) {
    return place != null
        && member.address().equals(place.address())
        && member.api().equals(place.api());
  }

  private List<HashedCredential> holders() {
    try {
      return credentials.all().stream().flatMap(it -> it.secrets().stream()).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Roster roster() {
    return node.peering().roster().get();
  }
}
