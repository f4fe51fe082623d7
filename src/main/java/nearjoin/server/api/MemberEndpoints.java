package nearjoin.server.api;

import java.io.IOException;
import java.net.URI;
import java.util.Map;
import nearjoin.cluster.log.Member;
import nearjoin.config.OfficeName;
import nearjoin.net.transport.Address;
import nearjoin.server.node.Control;
import org.jspecify.annotations.Nullable;

/** Changes to who belongs to the cluster. Each is logged, and none ever happens by itself. */
final class MemberEndpoints {
  private record Joining(String address, URI api, @Nullable Boolean ownerFit) {}

  private record Loss(String reason) {}

  private record Replacement(String leaving, String joining) {}

  private record Revocation(String serial) {}

  private final String self;
  private final Control control;

  MemberEndpoints(String self, Control control) {
    this.self = self;
    this.control = control;
  }

  void addTo(Router router) {
    router.get("/v1/members", Access.MONITOR, _ -> members());
    router.put("/v1/members/{office}", Access.ADMIN, this::join);
    router.delete("/v1/members/{office}", Access.ADMIN, this::retire);
    router.post("/v1/members/{office}/accept-loss", Access.ADMIN, this::acceptLoss);
    router.post("/v1/voters/replace", Access.ADMIN, this::replaceVoter);
    router.post("/v1/offices/{office}/trust-voter", Access.ADMIN, this::trustThisVoter);
    router.post("/v1/revocations", Access.ADMIN, this::revoke);
  }

  private Response members() throws InterruptedException {
    return Response.json(Map.of("members", control.members()));
  }

  private Response join(Request request) throws IOException, InterruptedException {
    Joining joining = request.json(Joining.class);
    String office = OfficeName.check(request.path("office"));
    control.putMember(
        new Member(
            office,
            Address.parse(joining.address).toString(),
            joining.api.toString(),
            false,
            joining.ownerFit == null ? isFitToOwn(office) : joining.ownerFit));
    return members();
  }

  private boolean isFitToOwn(String office) throws InterruptedException {
    return control.members().stream()
        .anyMatch(one -> one.office().equals(office) && one.ownerFit());
  }

  private Response retire(Request request) throws InterruptedException {
    control.retire(request.path("office"));
    return members();
  }

  private Response acceptLoss(Request request) throws IOException, InterruptedException {
    String reason = request.json(Loss.class).reason + " (" + request.caller().name() + ")";
    return Response.json(RunJson.of(control.acceptLoss(request.path("office"), reason)));
  }

  private Response replaceVoter(Request request) throws IOException, InterruptedException {
    Replacement change = request.json(Replacement.class);
    control.replaceVoter(change.leaving, change.joining);
    return members();
  }

  private Response trustThisVoter(Request request) throws InterruptedException {
    request.requireOffice(self);
    control.trustThisVoter();
    return Response.json(Map.of("trusted", true));
  }

  private Response revoke(Request request) throws IOException, InterruptedException {
    Revocation revocation = request.json(Revocation.class);
    return Response.json(
        Map.of("serial", revocation.serial, "not_told", control.revoke(revocation.serial)));
  }
}
