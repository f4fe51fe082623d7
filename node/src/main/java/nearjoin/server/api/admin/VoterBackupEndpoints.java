package nearjoin.server.api.admin;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import nearjoin.cluster.backup.BackupEntry;
import nearjoin.cluster.backup.SavedState;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.OfficeName;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Control;
import nearjoin.server.node.voter.Founded;
import org.jspecify.annotations.Nullable;

/** Founding the voters' run log, backing up what only they hold, and restoring it. */
public record VoterBackupEndpoints(Control control) {
  /** It is checked on the heap, as it was built there. */
  private static final int MAX_FILE_BYTES =
      (int) Math.min(2_000_000_000, Runtime.getRuntime().maxMemory() / 3);

  private static final Duration WAIT = Duration.ofSeconds(20);

  private record Founding(
      @Nullable Boolean anew, @Nullable Boolean forRestore, @Nullable List<String> voters) {}

  public void addTo(Router router) {
    router
        .post("/v1/voters/found", Access.ADMIN, this::found)
        .noting(Founding.class)
        .withoutQuorum();
    router.get("/v1/voters/backup", Access.ADMIN, this::backup).withFile();
    router.put("/v1/voters/backup", Access.ADMIN, this::take).withFile().takes("name");
    router
        .post("/v1/voters/restore", Access.ADMIN, this::restore)
        .withFile()
        .takes("check", "adopt", "lacking");
  }

  private Response found(Request request) throws IOException, InterruptedException {
    Founding asked = request.json(Founding.class);
    boolean anew = Boolean.TRUE.equals(asked.anew);
    boolean forRestore = Boolean.TRUE.equals(asked.forRestore);
    List<String> voters = Objects.requireNonNullElse(asked.voters, List.of());
    if (anew && forRestore) {
      throw Request.badInput("Give 'anew' or 'for_restore', but not both.");
    } else if (voters.stream().anyMatch(Objects::isNull)) {
      throw Request.badInput("'voters' takes offices' names.");
    }
    Founded founded =
        control.found(
            anew ? FoundingKind.ANEW : forRestore ? FoundingKind.RESTORE : FoundingKind.FIRST,
            voters.stream().map(OfficeName::check).toArray(String[]::new));
    OptionalLong id = founded.id();
    return Response.json(
        Json.object()
            .put("founded_now", founded.justNow())
            .put("founding_id", id.isPresent() ? HexFormat.of().toHexDigits(id.getAsLong()) : null)
            .put("cluster_version", founded.roster().clusterVersion())
            .putPOJO("voters", founded.roster().voters()));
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
