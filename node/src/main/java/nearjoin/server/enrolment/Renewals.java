package nearjoin.server.enrolment;

import java.security.cert.X509Certificate;
import java.util.ArrayList;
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
import nearjoin.net.pki.Revocations;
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
        || new Revocations(members.revoked()).cover(old)) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED, office + " may not renew that certificate.");
    }
    X509Certificate node =
        authority.certifyNode(
            office, Certificates.generation(old), old.getPublicKey(), Invitations.CERTIFICATE_LIFE);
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
                        .map(host -> renewServer(server, host, members)));
    return new OfficeCertificates(Certificates.pem(node), https.orElse(null));
  }

  /** Anyone can show another office's certificate, so one that lacks this host loses theirs. */
  private String renewServer(X509Certificate old, String host, Roster members) {
    List<String> names = new ArrayList<>(Certificates.hosts(old));
    if (names.stream().noneMatch(name -> Certificates.isSameHost(name, host))) {
      members.members().values().stream()
          .flatMap(member -> Invitations.httpsHost(member).stream())
          .forEach(taken -> names.removeIf(name -> Certificates.isSameHost(name, taken)));
      names.add(host);
    }
    return Certificates.pem(
        authority.certifyServer(names, old.getPublicKey(), Invitations.CERTIFICATE_LIFE));
  }
}
