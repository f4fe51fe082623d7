package nearjoin.server.api.results;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import nearjoin.audit.Audits;
import nearjoin.audit.PublishedRun;
import nearjoin.audit.ResultPairs;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.voter.PinnedResult;
import org.jspecify.annotations.Nullable;

/** Checking a complete run on a sample. A client repeats its request until the report is ready. */
public record AuditEndpoint(AuditEndpoint.Results results, Audits audits) {
  private static final Duration WAIT = Duration.ofSeconds(20);

  /** Pins a complete run: the one with that number, or else the latest. */
  public interface Results {
    PinnedResult open(OptionalLong run) throws InterruptedException;
  }

  private record Wanted(@Nullable Long run, @Nullable Integer sample, @Nullable Long seed) {}

  public void addTo(Router router) {
    router.post("/v1/audits", Access.ADMIN, this::audit).withReport();
  }

  private Response audit(Request request) throws IOException, InterruptedException {
    Wanted wanted = request.json(Wanted.class);
    String key =
        request
            .idempotencyKey()
            .orElseThrow(() -> Request.badInput("An audit needs an Idempotency-Key, to name it."));
    return audits
        .audit(
            key,
            () -> open(wanted.run()),
            Objects.requireNonNullElse(wanted.sample(), Audits.USUAL_SAMPLE),
            wanted.seed() == null ? new SecureRandom().nextInt(Integer.MAX_VALUE) : wanted.seed(),
            WAIT)
        .map(Response::json)
        .orElseGet(() -> Response.json(Map.of("state", "running")).withStatus(202));
  }

  private PublishedRun open(@Nullable Long run) throws InterruptedException {
    PinnedResult pinned = results.open(run == null ? OptionalLong.empty() : OptionalLong.of(run));
    RunReport report = pinned.report();
    if (report.cutoffs().isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND, "The cutoffs of run " + report.run() + " are no longer kept.");
    }
    return new PublishedRun(
        report.run(), report.settings(), report.cutoffs(), new ResultPairs(pinned.result()));
  }
}
