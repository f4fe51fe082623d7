package nearjoin.server.enrolment;

import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import nearjoin.cluster.log.Roster;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Certificates;
import nearjoin.server.enrolment.SigningCalls.OfficeCertificates;
import nearjoin.server.trail.TrailEntry;

/**
 * Certifies a member's keys anew. The member has shown its present certificate to the transport.
 */
record Renewals(Authority authority, Supplier<Roster> roster, Consumer<TrailEntry> trail) {
  OfficeCertificates renew(String office, OfficeCertificates present) {
    Roster members = roster.get();
    X509Certificate old = Certificates.parse(present.node());
    if (!Certificates.isIssued(old, authority.nodesRoot())
        || !Certificates.office(old).equals(office)
        || members.revoked().contains(Certificates.serial(old))) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED, office + " may not renew that certificate.");
    }
    X509Certificate node =
        authority.certifyNode(office, old.getPublicKey(), Invitations.CERTIFICATE_LIFE);
    trail.accept(
        TrailEntry.of(office, members.member(office).address(), "RENEW certificates")
            .answered(200, Json.object().put("serial", Certificates.serial(node))));
    // The API's certificate may be from the office's own provider, who then renews it.
    Optional<String> https =
        Optional.ofNullable(present.https())
            .map(Certificates::parse)
            .filter(server -> Certificates.isIssued(server, authority.httpsRoot()))
            .flatMap(
                server ->
                    Invitations.httpsHost(members.member(office))
                        .map(host -> renewServer(server, host)));
    return new OfficeCertificates(Certificates.pem(node), https.orElse(null));
  }

  /**
   * Anyone can show another office's certificate, so only one for the member's host keeps its
   * names.
   */
  private String renewServer(X509Certificate old, String host) {
    List<String> names = Certificates.hosts(old);
    return Certificates.pem(
        authority.certifyServer(
            names.contains(host) ? names : List.of(host),
            old.getPublicKey(),
            Invitations.CERTIFICATE_LIFE));
  }
}
