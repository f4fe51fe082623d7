package nearjoin.server.api.results;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import nearjoin.audit.Audits;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Node;
import org.jspecify.annotations.Nullable;

/** Checking a complete run on a sample. A client repeats its request until the report is ready. */
public record AuditEndpoint(Node node) {
  private static final Duration WAIT = Duration.ofSeconds(20);

  private record Wanted(
      @Nullable Long run,
      @Nullable Integer sample,
      @Nullable Long seed,
      @Nullable Boolean partial) {}

  public void addTo(Router router) {
    router.post("/v1/audits", Access.ADMIN, this::audit).noting(Wanted.class).withReport();
  }

  private Response audit(Request request) throws IOException, InterruptedException {
    Wanted wanted = request.json(Wanted.class);
    String key =
        request
            .idempotencyKey()
            .orElseThrow(() -> Request.badInput("An audit needs an Idempotency-Key, to name it."));
    return node.audits()
        .audit(
            key,
            new AuditedRun(node, wanted.run()),
            Objects.requireNonNullElse(wanted.sample(), Audits.USUAL_SAMPLE),
            wanted.seed() == null ? new SecureRandom().nextInt(Integer.MAX_VALUE) : wanted.seed(),
            Objects.requireNonNullElse(wanted.partial(), false),
            WAIT)
        .map(Response::json)
        .orElseGet(() -> Response.json(Map.of("state", "running")).withStatus(202));
  }
}
