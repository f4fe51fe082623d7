package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.common.error.ErrorCode;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Control;
import nearjoin.server.node.context.RunView;
import org.jspecify.annotations.Nullable;

/** Starting, watching, cancelling and listing runs. */
public final class RunEndpoints {
  private static final long MAX_WAIT_SECONDS = 30;
  private static final long MAX_LISTED = 1000;
  private static final long DEFAULT_LISTED = 20;

  private record Start(@Nullable Long deadlineSeconds) {}

  private final Control control;

  public RunEndpoints(Control control) {
    this.control = control;
  }

  public void addTo(Router router) {
    router.post("/v1/runs", Access.ADMIN, this::start).noting(Start.class);
    router.get("/v1/runs", Access.MONITOR, this::list).takes("limit");
    router.get("/v1/runs/latest", Access.MONITOR, _ -> latest());
    router.get("/v1/runs/{run}", Access.MONITOR, this::watch).takes("wait");
    router.post("/v1/runs/{run}/cancel", Access.ADMIN, this::cancel);
  }

  private Response start(Request request) throws IOException, InterruptedException {
    Long seconds = request.json(Start.class).deadlineSeconds();
    long longest = Settings.LONGEST_DEADLINE.toSeconds();
    if (seconds != null && (seconds < 1 || seconds > longest)) {
      throw Request.badInput("A deadline is 1 to " + longest + " seconds; found " + seconds + ".");
    }
    String key = request.idempotencyKey().orElseGet(() -> UUID.randomUUID().toString());
    RunReport run = control.startRun(key, seconds == null ? null : Duration.ofSeconds(seconds));
    return Response.json(RunJson.brief(run))
        .withStatus(202)
        .withHeader("Location", "/v1/runs/" + run.run());
  }

  private Response list(Request request) throws InterruptedException {
    long limit = request.number("limit", MAX_LISTED).orElse(DEFAULT_LISTED);
    return Response.json(
        Map.of("runs", control.runs((int) limit).stream().map(RunJson::brief).toList()));
  }

  private Response latest() throws InterruptedException {
    return control
        .latestComplete()
        .map(report -> Response.json(RunJson.of(report)))
        .orElseGet(() -> Response.error(ErrorCode.NOT_FOUND, "No run is complete yet."));
  }

  private Response watch(Request request) throws InterruptedException {
    Duration wait = Duration.ofSeconds(request.number("wait", MAX_WAIT_SECONDS).orElse(0L));
    RunView view = control.watchRun(request.pathNumber("run"), wait);
    if (view.report().finished()) {
      return Response.json(RunJson.of(view.report()));
    }
    ObjectNode json = RunJson.brief(view.report());
    if (view.progress() != null) {
      json.set("progress", RunJson.of(view.progress()));
    }
    return Response.json(json);
  }

  private Response cancel(Request request) throws InterruptedException {
    return Response.json(RunJson.brief(control.cancelRun(request.pathNumber("run"))));
  }
}
