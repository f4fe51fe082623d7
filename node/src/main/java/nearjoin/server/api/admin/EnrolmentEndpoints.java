package nearjoin.server.api.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.NodeConfig;
import nearjoin.config.OfficeName;
import nearjoin.config.enrolment.EnrolmentAnswer;
import nearjoin.config.enrolment.EnrolmentRequest;
import nearjoin.net.pki.Certificates;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.CallTrail;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.RequestSlots;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.enrolment.CertificateRenewer;
import nearjoin.server.enrolment.Enrolment;
import nearjoin.server.node.Node;
import org.jspecify.annotations.Nullable;

/** Inviting an office, its enrolment with the token, and the renewal of its certificates. */
public record EnrolmentEndpoints(Node node, NodeConfig config, Enrolment enrolment) {
  private static final Duration DEFAULT_LIFETIME = Duration.ofDays(3);
  private static final Duration LONGEST_LIFETIME = Duration.ofDays(30);

  private record Invite(
      @Nullable String address,
      @Nullable URI api,
      @Nullable Boolean ownerFit,
      @Nullable Boolean hub,
      @Nullable String site,
      @Nullable Long lifetimeSeconds) {}

  public void addTo(Router router) {
    router
        .post("/v1/members/{office}/invitation", Access.ADMIN, this::invite)
        .noting(Invite.class)
        .withoutQuorum();
    router.post("/v1/members/{office}/enrolment", Access.PUBLIC, this::enrol);
    router.post("/v1/offices/{office}/renew-certificates", Access.ADMIN, this::renew);
  }

  private Response invite(Request request) throws IOException, InterruptedException {
    Invite invite = request.json(Invite.class);
    String office = OfficeName.check(request.path("office"));
    long seconds = Objects.requireNonNullElse(invite.lifetimeSeconds, DEFAULT_LIFETIME.toSeconds());
    if (seconds < 1 || seconds > LONGEST_LIFETIME.toSeconds()) {
      throw Request.badInput(
          "A token lasts from a second to " + LONGEST_LIFETIME.toDays() + " days.");
    }
    String token =
        enrolment.invite(
            office, joining(office, invite), Duration.ofSeconds(seconds), request.permit().shown());
    return Response.json(
        Map.of(
            "token",
            token,
            "expires_at",
            Instant.now().plusSeconds(seconds).truncatedTo(ChronoUnit.SECONDS)));
  }

  private @Nullable Member joining(String office, Invite invite) {
    Placing placing =
        new Placing(invite.address, invite.api, invite.ownerFit, invite.hub, invite.site);
    if (placing.isEmpty()) {
      return null;
    }
    Roster roster = node.peering().roster().get();
    Member joining = placing.applyTo(office, roster.members().get(office));
    if (joining.sinceVersion() > roster.clusterVersion()) {
      // An authority of an earlier release would take the hub for an office.
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "Hubs and sites need a later release on every node first.");
    }
    return joining;
  }

  /** A call without a token's secret is not noted, or any stranger could fill the trail's disk. */
  private Response enrol(Request request) throws IOException, InterruptedException {
    String office = request.path("office");
    String secret = request.secret();
    String by = "%s, invited by %s".formatted(office, enrolment.inviter(office, secret));
    request.admit(RequestSlots.Kind.CALLS);
    ObjectNode facts = Json.object();
    CallTrail.Step redeem =
        () -> {
          EnrolmentAnswer answer =
              enrolment.redeem(office, secret, request.json(EnrolmentRequest.class));
          facts.put("serial", Certificates.serial(Certificates.parse(answer.node())));
          return Response.json(answer);
        };
    return request.trail().notingChange(by, facts, redeem);
  }

  private Response renew(Request request) throws InterruptedException {
    request.requireOffice(node.office());
    X509Certificate renewed = CertificateRenewer.renewNow(node, config);
    return Response.json(
        Map.of(
            "serial",
            Certificates.serial(renewed),
            "expires_at",
            renewed.getNotAfter().toInstant()));
  }
}
