package nearjoin.server.trail;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit trail.
 *
 * @param by the name of the caller's credential
 * @param from the address that the call came from
 * @param call the method, path and query
 * @param status the answer's HTTP status, for a change or a refusal. A change without one was
 *     begun, and may have taken effect
 * @param body what a change asked for
 * @param read the ids of the records that were shown, by office
 * @param change a random name, shared by the entries from before a change and after it
 * @param missingSince marks a gap: entries from then up to this one may have been lost
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TrailEntry(
    Instant at,
    String by,
    String from,
    String call,
    @Nullable Integer status,
    @Nullable JsonNode body,
    @Nullable Map<String, List<String>> read,
    @Nullable String change,
    @Nullable Instant missingSince) {

  public static TrailEntry of(String by, String from, String call) {
    return new TrailEntry(now(), by, from, call, null, null, null, null, null);
  }

  static TrailEntry gap(Instant since) {
    return new TrailEntry(now(), "", "", "GAP", null, null, null, null, since);
  }

  /** The entry from before a change. */
  public TrailEntry announcing(@Nullable JsonNode requestBody) {
    return new TrailEntry(
        now(), by, from, call, null, requestBody, null, UUID.randomUUID().toString(), null);
  }

  public TrailEntry answered(int answerStatus, @Nullable JsonNode requestBody) {
    return new TrailEntry(now(), by, from, call, answerStatus, requestBody, null, change, null);
  }

  /** An office without ids stands for all its records, as in a backup. */
  public TrailEntry reading(Map<String, List<String>> idsByOffice) {
    return new TrailEntry(now(), by, from, call, null, null, idsByOffice, null, null);
  }

  /** The entry as far as it concerns one office's records, or one of them. */
  public Optional<TrailEntry> about(String office, Optional<String> id) {
    List<String> ids = read == null ? null : read.get(office);
    if (ids == null || (id.isPresent() && !ids.isEmpty() && !ids.contains(id.get()))) {
      return Optional.empty();
    }
    List<String> kept = id.map(List::of).orElse(ids);
    return Optional.of(
        new TrailEntry(at, by, from, call, status, body, Map.of(office, kept), change, null));
  }

  private static Instant now() {
    return Instant.now().truncatedTo(ChronoUnit.MILLIS);
  }
}
