package nearjoin.server.api.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.trail.TrailEntry;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * What one call adds to the audit trail. A change is noted before it is made, a record before it is
 * shown, and a refusal before it is sent. If the trail cannot take the entry, the call fails.
 */
public final class CallTrail {
  private static final System.Logger LOG = System.getLogger(CallTrail.class.getName());

  /** The work of a call. */
  public interface Step {
    Response run() throws IOException, InterruptedException;
  }

  private final Consumer<TrailEntry> trail;
  private final String source;
  private final String call;
  private final boolean onlyHere;
  private boolean announced;

  /** A download is written after its request has ended, when the exchange is no longer readable. */
  CallTrail(Consumer<TrailEntry> trail, Exchange exchange) {
    this.trail = trail;
    source = exchange.source();
    call = exchange.method() + " " + exchange.target();
    onlyHere = exchange.target().startsWith("/v1/offices/");
  }

  void noteRead(String by, Map<String, List<String>> idsByOffice) {
    TrailEntry entry = TrailEntry.of(by, source, call).reading(idsByOffice);
    if (onlyHere) {
      trail.accept(entry);
    } else {
      noteOrTurnAway(entry);
    }
  }

  /** Notes the call if it is refused: by its answer, by an exception, or while its body is sent. */
  Response notingRefusal(Permit permit, Step step) throws IOException, InterruptedException {
    Response answer;
    try {
      answer = step.run();
    } catch (NearjoinException e) {
      noteIfRefusal(permit, Response.statusOf(e.code()));
      throw e;
    }
    noteIfRefusal(permit, answer.status());
    Response.Body body =
        out -> {
          try {
            answer.body().writeTo(out);
          } catch (NearjoinException e) {
            noteIfRefusal(permit, Response.statusOf(e.code()));
            throw e;
          }
        };
    return answer.withBody(body);
  }

  /**
   * Notes a change before it and after it, since the node may stop in between, and since a change
   * that fails may still take effect.
   *
   * @param facts what was asked for; the step may add to them
   */
  public Response notingChange(String by, @Nullable JsonNode facts, Step step)
      throws IOException, InterruptedException {
    TrailEntry announcement = TrailEntry.of(by, source, call).announcing(facts);
    noteOrTurnAway(announcement);
    announced = true;
    int status = HttpStatus.INTERNAL_SERVER_ERROR_500;
    try {
      Response response = step.run();
      status = response.status();
      return response;
    } catch (NearjoinException e) {
      status = Response.statusOf(e.code());
      throw e;
    } finally {
      noteOutcome(announcement.answered(status, facts));
    }
  }

  private void noteOrTurnAway(TrailEntry entry) {
    try {
      trail.accept(entry);
    } catch (NearjoinException e) {
      // With this code a client tries another voter, so a full disk keeps nobody from a revocation.
      throw new NearjoinException(ErrorCode.NOT_READY, String.valueOf(e.getMessage()), e);
    }
  }

  private void noteIfRefusal(Permit permit, int status) {
    if (!announced
        && (status == HttpStatus.UNAUTHORIZED_401 || status == HttpStatus.FORBIDDEN_403)) {
      // Without its body, which may hold a record or a note on one.
      // An ended credential has any call refused, so its query may hold a search's words.
      String noted = permit.whyEnded().isPresent() ? call.split("\\?", 2)[0] : call;
      trail.accept(TrailEntry.of(permit.holder().name(), source, noted).answered(status, null));
    }
  }

  /** The change is in the trail already, and its caller must learn how it ended. */
  private void noteOutcome(TrailEntry entry) {
    try {
      trail.accept(entry);
    } catch (NearjoinException e) {
      LOG.log(
          Level.WARNING,
          "The audit trail lacks the answer %d to %s.".formatted(entry.status(), call),
          e);
    }
  }
}
