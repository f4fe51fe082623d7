package nearjoin.server.api.admin;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import nearjoin.cluster.backup.BackupEntry;
import nearjoin.cluster.backup.SavedState;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Control;

/** Backing up what only the voters hold, and restoring it. */
public record VoterBackupEndpoints(Control control) {
  /** It is checked on the heap, as it was built there. */
  private static final int MAX_FILE_BYTES =
      (int) Math.min(2_000_000_000, Runtime.getRuntime().maxMemory() / 3);

  private static final Duration WAIT = Duration.ofSeconds(20);

  public void addTo(Router router) {
    router.get("/v1/voters/backup", Access.ADMIN, this::backup).withFile();
    router.put("/v1/voters/backup", Access.ADMIN, this::take).withFile().takes("name");
    router
        .post("/v1/voters/restore", Access.ADMIN, this::restore)
        .withFile()
        .takes("check", "adopt", "lacking");
  }

  private Response backup(Request request) throws InterruptedException {
    return Response.stream("application/zip", control.backUpVoters()::writeTo);
  }

  private Response take(Request request) throws IOException, InterruptedException {
    BackupEntry entry = BackupEntry.named(request.query("name").orElse(""));
    control.restoreVoters().take(entry, request.body(MAX_FILE_BYTES));
    return Response.json(Map.of("saved", entry.name()));
  }

  private Response restore(Request request) throws IOException, InterruptedException {
    SavedState saved = SavedState.decode(BackupEntry.STATE.check(request.body(MAX_FILE_BYTES)));
    boolean onlyCheck = request.query("check").isPresent();
    boolean adopt = request.query("adopt").filter("true"::equals).isPresent();
    // A client would take one long wait for silence, but only one that says so expects a 202.
    Duration wait =
        request.header("Prefer").filter(it -> it.contains("respond-async")).isPresent()
            ? WAIT
            : ChronoUnit.FOREVER.getDuration();
    if (onlyCheck) {
      control.restoreVoters().check(saved, adopt);
    } else {
      control.restoreVoters().finish(saved, adopt, lacking(request), System.currentTimeMillis());
      if (!control.restoreVoters().awaitCopies(wait)) {
        return Response.json(Map.of("restored", false)).withStatus(202);
      }
    }
    return Response.json(Map.of("restored", !onlyCheck));
  }

  private static List<Long> lacking(Request request) {
    try {
      return request.query("lacking").stream()
          .flatMap(runs -> Stream.of(runs.split(",")))
          .map(Long::valueOf)
          .toList();
    } catch (NumberFormatException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "'lacking' takes runs' numbers, with commas between them.", e);
    }
  }
}
