package nearjoin.server.api.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.common.json.Json;
import nearjoin.config.OfficeName;
import nearjoin.net.pki.Revocations;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.api.results.RunJson;
import nearjoin.server.node.Control;
import org.jspecify.annotations.Nullable;

/** Changes to who belongs to the cluster. Each is logged, and none ever happens by itself. */
public final class MemberEndpoints {

  private record Addition(List<String> joining) {}

  private record Offices(List<String> offices) {}

  private record Loss(String reason) {}

  private record Replacement(String leaving, String joining) {}

  private record Revocation(
      @Nullable String serial,
      @Nullable String office,
      @Nullable String keySha256,
      @Nullable Integer generation) {}

  /** Trusts this node, and says what it does then. */
  public interface Trust {
    String give() throws InterruptedException;
  }

  private final String self;
  private final Control control;
  private final Trust trust;

  public MemberEndpoints(String self, Control control, Trust trust) {
    this.trust = trust;
    this.self = self;
    this.control = control;
  }

  public void addTo(Router router) {
    router.get("/v1/members", Access.MONITOR, _ -> members());
    router.put("/v1/members/{office}", Access.ADMIN, this::join).noting(Placing.class);
    router.delete("/v1/members/{office}", Access.ADMIN, this::retire);
    router
        .post("/v1/members/{office}/accept-loss", Access.ADMIN, this::acceptLoss)
        .noting(Loss.class);

    router
        .post("/v1/voters/confirm-offices", Access.ADMIN, this::confirmOffices)
        .noting(Offices.class);
    router.post("/v1/voters/replace", Access.ADMIN, this::replaceVoter).noting(Replacement.class);
    router.post("/v1/voters/add", Access.ADMIN, this::addVoters).noting(Addition.class);
    router
        .post("/v1/offices/{office}/trust-voter", Access.ADMIN, this::trustThisVoter)
        .withoutQuorum();
    router.post("/v1/revocations", Access.ADMIN, this::revoke).noting(Revocation.class);
  }

  private Response members() throws InterruptedException {
    List<Member> members = control.members();
    Map<String, Instant> retired = new TreeMap<>();
    control
        .retiredAtMillis()
        .forEach((office, at) -> retired.put(office, Instant.ofEpochMilli(at)));
    members.forEach(member -> retired.remove(member.office()));
    return Response.json(
        Map.of("members", members, "retired_at", retired, "disputed", control.disputedOffices()));
  }

  private Response join(Request request) throws IOException, InterruptedException {
    Placing placing = request.json(Placing.class);
    String office = OfficeName.check(request.path("office"));
    Member known = Roster.founding(control.members()).members().get(office);
    control.putMember(placing.applyTo(office, known));
    return members();
  }

  private Response confirmOffices(Request request) throws IOException, InterruptedException {
    List<String> offices = request.json(Offices.class).offices;
    if (offices.stream().anyMatch(Objects::isNull)) {
      throw Request.badInput("'offices' takes offices' names.");
    }
    return Response.json(Map.of("disputed", control.confirmOffices(offices)));
  }

  private Response retire(Request request) throws InterruptedException {
    boolean told = control.retire(request.path("office"));
    return Response.json(Map.of("members", control.members(), "told", told));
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

  private Response addVoters(Request request) throws IOException, InterruptedException {
    List<String> joining = request.json(Addition.class).joining;
    if (joining.size() != 2 || joining.stream().filter(Objects::nonNull).distinct().count() != 2) {
      throw Request.badInput(
          "Name two members in 'joining', so that the number of voters stays odd.");
    }
    control.addVoters(joining.getFirst(), joining.getLast());
    return members();
  }

  private Response trustThisVoter(Request request) throws InterruptedException {
    request.requireOffice(self);
    return Response.json(Map.of("trusted", true, "outcome", trust.give()));
  }

  private Response revoke(Request request) throws IOException, InterruptedException {
    Revocation asked = request.json(Revocation.class);
    ObjectNode answer = Json.object();
    List<String> entries;
    if (asked.serial != null
        && asked.office == null
        && asked.keySha256 == null
        && asked.generation == null) {
      entries = List.of(Revocations.ofSerial(asked.serial));
      answer.put("serial", asked.serial);
    } else if (asked.serial != null
        || asked.office == null
        || (asked.keySha256 != null && asked.generation != null)) {
      throw Request.badInput(
          "Give 'serial'; or 'office', with 'key_sha256' or 'generation' at most.");
    } else if (asked.keySha256 != null) {
      entries = List.of(Revocations.ofKey(OfficeName.check(asked.office), asked.keySha256));
    } else {
      int current = control.revocations().generation(OfficeName.check(asked.office));
      int last = Math.max(current, Objects.requireNonNullElse(asked.generation, 0));
      entries = Revocations.ofGenerations(asked.office, last).subList(current, last + 1);
      answer.put("generation", last + 1);
    }
    return Response.json(
        answer.putPOJO("not_told", control.revoke(entries.toArray(String[]::new))));
  }
}
