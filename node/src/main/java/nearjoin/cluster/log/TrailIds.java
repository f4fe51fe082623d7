package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The id of each office's first audit trail, which is random at first and then counts up as the
 * trail grows. A node that shows neither that nor a later one has lost entries.
 */
public final class TrailIds {
  @JsonProperty("trailIds")
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final DigestedMap<Long> byOffice = new DigestedMap<>();

  /** Since cluster version 4: the members whose ids went with an earlier log, until they report. */
  @JsonProperty("forgottenTrails")
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final NavigableSet<String> forgotten = new TreeSet<>();

  public boolean hasForgotten(String office) {
    return forgotten.contains(office);
  }

  public Optional<Long> of(String office) {
    return Optional.ofNullable(byOffice.get(office));
  }

  /** No trail counts this far, and an unrelated id is so near once in four billion times. */
  public static boolean isLater(long id, long than) {
    return id - than > 0 && id - than < 1L << 32;
  }

  public static boolean countUpIn(Roster roster) {
    return roster.clusterVersion() >= Release.FOURTH_VERSION;
  }

  public boolean isNews(Entry.NoteTrail entry, Roster roster) {
    return of(entry.office()).map(it -> countUpIn(roster) && isLater(entry.id(), it)).orElse(true);
  }

  void note(Entry.NoteTrail entry, Roster roster) {
    if (isNews(entry, roster)) {
      byOffice.put(entry.office(), entry.id());
      forgotten.remove(entry.office());
    }
  }

  /** After the loss of a log, each member without an id may have had one there. */
  void doubt(Roster roster) {
    if (roster.clusterVersion() >= Release.FOURTH_VERSION) {
      roster.members().keySet().stream().filter(it -> of(it).isEmpty()).forEach(forgotten::add);
    }
  }

  void clear() {
    byOffice.clear();
    forgotten.clear();
  }
}
