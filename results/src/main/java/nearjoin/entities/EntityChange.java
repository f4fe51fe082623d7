package nearjoin.entities;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the feed.
 *
 * @param cursor the place just after it
 * @param into where the records go, in a merge or a split
 * @param remaining only if an erased record leaves too, which cannot be named: the entity is to
 *     keep no other records than these
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record EntityChange(
    Serial cursor,
    long run,
    Kind kind,
    Serial entity,
    @Nullable Serial into,
    List<RecordName> records,
    @Nullable List<RecordName> remaining) {
  /** Stored by their places here. */
  public enum Kind {
    @JsonProperty("created")
    CREATED,
    @JsonProperty("joined")
    JOINED,
    @JsonProperty("left")
    LEFT,
    @JsonProperty("merged")
    MERGED,
    @JsonProperty("split")
    SPLIT,
    @JsonProperty("ended")
    ENDED;

    static final List<Kind> STORED = List.of(values());

    boolean isAnArrival() {
      return this == CREATED || this == JOINED;
    }
  }
}
