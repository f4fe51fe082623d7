package nearjoin.server.enrolment;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Revocations;
import nearjoin.server.node.Node;
import org.jspecify.annotations.Nullable;

/** Finds out whether anything has happened since an invitation that ends its token. */
record TokenCheck(Authority authority, Node node, Inviters inviters) {
  /** An office that is too early is told so, and waits at its own end. */
  private static final Duration WAIT_FOR_QUORUM = Duration.ofSeconds(4);

  Invitation.Basis basisFor(SigningCalls.Invite asked) {
    String office = asked.office();
    String hash = asked.inviterHash();
    if (hash == null) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "This voter's release cannot tie a token to its maker's secret. Ask %s, or upgrade this voter."
              .formatted(node.office()));
    }
    return new Invitation.Basis(
        roster().members().get(office),
        node.control().retiredAtMillis().get(office),
        roster().revoked(),
        asked.inviter(),
        hash,
        inviters.isKnownHere(hash) ? null : asked.inviterAt());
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

  private Optional<String> whatEnded(String office, Invitation invitation)
      throws InterruptedException {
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
    } else if (!inviters.stillHolds(then)) {
      return Optional.of("The credential " + invitation.by() + " was revoked or expired");
    }
    return Optional.empty();
  }

  private boolean concerns(String revoked, String office) {
    return Revocations.names(revoked, office)
        || authority.officeOf(revoked).equals(Optional.of(office));
  }

  private static boolean isAt(Member member, @Nullable Member place) {
    return place != null
        && member.address().equals(place.address())
        && member.api().equals(place.api());
  }

  private Roster roster() {
    return node.peering().roster().get();
  }
}
