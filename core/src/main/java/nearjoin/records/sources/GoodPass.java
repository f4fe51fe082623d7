package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@code sync} tells an office once the office equals the source.
 *
 * @param durationMillis since the pass began; the two machines need not agree on the time
 * @param maxAgeSeconds null leaves the source's limit as it is
 * @param replaces sources to forget
 * @param mark the office's position after the pass's last write
 * @param followsMillis the pass counts only if the source's last good pass is still the one that
 *     began then, or with 0 if it has had none; null asks for no check
 * @param checkpoint null unless the source follows its database's log
 * @param clashes how many rows it skipped, since others' records have their ids
 * @param unverified whether it read only the rows named by a log that may lack changes
 */
public record GoodPass(
    String idPrefix,
    long durationMillis,
    @Nullable Long maxAgeSeconds,
    List<String> replaces,
    @Nullable String mark,
    @Nullable Long followsMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Checkpoint checkpoint,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @Nullable Long clashes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @Nullable Boolean unverified) {

  /** The same in fewer bytes, at the price of a full pass next time. */
  public GoodPass shortened() {
    return new GoodPass(
        idPrefix,
        durationMillis,
        maxAgeSeconds,
        replaces,
        mark,
        followsMillis,
        checkpoint == null ? null : checkpoint.withoutPaddings(),
        clashes,
        unverified);
  }
}
