package nearjoin.server.api.admin;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.trail.AuditTrail;
import nearjoin.server.trail.TrailEntry;

/** Reading this node's audit trail. */
public final class TrailEndpoint {
  private final AuditTrail trail;

  public TrailEndpoint(AuditTrail trail) {
    this.trail = trail;
  }

  public void addTo(Router router) {
    router.get("/v1/trail", Access.ADMIN, this::list).takes("since", "by", "office", "id");
  }

  private Response list(Request request) throws InterruptedException {
    Instant since = request.query("since").map(TrailEndpoint::time).orElse(Instant.EPOCH);
    Optional<String> office = request.query("office");
    Optional<String> id = request.query("id");
    if (id.isPresent() && office.isEmpty()) {
      throw Request.badInput("The query needs 'office' with 'id'.");
    }
    var _ = trail.awaitComparison();
    return Response.stream(
        Response.JSON_LINES,
        out -> {
          try {
            trail.readSince(
                since,
                entry -> {
                  // What a gap lacks may have passed any filter.
                  boolean isGap = entry.missingSince() != null;
                  Optional<TrailEntry> part =
                      office.isEmpty() || isGap
                          ? Optional.of(entry)
                          : entry.about(office.get(), id);
                  if (part.isPresent()
                      && (isGap || request.query("by").stream().allMatch(entry.by()::equals))) {
                    out.write(Json.bytes(part.get()));
                    out.write('\n');
                  }
                });
          } catch (NearjoinException e) {
            // What could be read is still worth having.
            out.flush();
            throw e;
          }
        });
  }

  private static Instant time(String text) {
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw Request.badInput(
          "'since' is a time such as 2027-01-31T00:00:00Z; found '" + text + "'.");
    }
  }
}
