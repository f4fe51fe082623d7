package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Optional;

/** The id of each office's first audit trail. A node that shows another has lost that trail. */
public final class TrailIds {
  @JsonProperty("trailIds")
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final DigestedMap<Long> byOffice = new DigestedMap<>();

  public Optional<Long> of(String office) {
    return Optional.ofNullable(byOffice.get(office));
  }

  void note(Entry.NoteTrail entry) {
    byOffice.putIfAbsent(entry.office(), entry.id());
  }

  void clear() {
    byOffice.clear();
  }
}
