package nearjoin.server.enrolment;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import nearjoin.cluster.log.ForwardedCalls;
import nearjoin.cluster.log.Member;
import nearjoin.config.NodeConfig;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.enrolment.EnrolmentAnswer;
import nearjoin.config.enrolment.EnrolmentRequest;
import nearjoin.net.pki.Authority;
import nearjoin.server.node.Node;
import nearjoin.server.node.context.Peering;
import nearjoin.server.trail.TrailEntry;
import org.jspecify.annotations.Nullable;

/** A node's part in enrolment. Only the voter that holds the authority has much to do. */
public final class Enrolment {
  private final Node node;
  private final NodeConfig config;
  private final @Nullable Invitations invitations;

  public Enrolment(Node node, NodeConfig config, Consumer<TrailEntry> trail) {
    this.node = node;
    this.config = config;
    Peering peers = node.peering();
    Optional<Authority> authority = config.openAuthority();
    Inviters inviters = new Inviters(node, config);
    invitations = authority.map(it -> new Invitations(it, node, config, inviters)).orElse(null);
    SigningCalls.INVITE.serve(
        peers.voters(),
        (asker, asked) ->
            ForwardedCalls.serve(
                peers.members(),
                config.timeouts(),
                asker,
                asked.ticket(),
                () -> invitations().invite(asked)));
    SigningCalls.RENEW.serve(
        peers.members(),
        (office, present) ->
            new Renewals(authority.orElseThrow(SigningCalls::noAuthority), peers.roster(), trail)
                .renew(office, present));
  }

  /**
   * Returns a token. Voters only.
   *
   * @param joining what makes the office a member when it enrols; null if it is one
   */
  public String invite(
      String office, @Nullable Member joining, Duration lifetime, HashedCredential by)
      throws InterruptedException {
    boolean isLogged = node.credentials().all().stream().anyMatch(it -> it.hasSecret(by.sha256()));
    Peering peers = node.peering();
    return peers
        .forwarded()
        .forward(
            ticket ->
                SigningCalls.askSigner(
                    peers,
                    SigningCalls.INVITE,
                    new SigningCalls.Invite(
                        office,
                        joining,
                        lifetime.toSeconds(),
                        by.credential().name(),
                        by.credential(),
                        by.sha256(),
                        isLogged ? null : node.office(),
                        ticket),
                    config.timeouts()));
  }

  /** Who invited the office. Throws unless this is the secret of its last token. */
  public String inviter(String office, String secret) {
    return invitations().inviter(office, secret).orElseThrow(Invitations::unknownToken);
  }

  public EnrolmentAnswer redeem(String office, String secret, EnrolmentRequest request)
      throws InterruptedException {
    return invitations().redeem(office, secret, request);
  }

  private Invitations invitations() {
    return Optional.ofNullable(invitations).orElseThrow(SigningCalls::noAuthority);
  }
}
