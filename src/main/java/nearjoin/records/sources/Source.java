package nearjoin.records.sources;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A table or query that {@code sync} follows, as its office knows it. Times are the office's.
 *
 * @param readAtMillis when its last good pass began
 * @param maxAgeSeconds how old that pass may be, or null if the source states no limit
 * @param failing whether a pass has failed since
 * @param owned the writes whose records it may delete
 */
public record Source(
    @JsonProperty("name") String name,
    @JsonProperty("id_prefix") String idPrefix,
    @JsonProperty("read_at_millis") long readAtMillis,
    @JsonProperty("max_age_seconds") @Nullable Long maxAgeSeconds,
    @JsonProperty("failing") boolean failing,
    @JsonProperty("owned") SequenceRanges owned) {

  /** Without a stated limit, silence may mean a single import, but a failure does not. */
  private static final Duration MAX_AGE_WHILE_FAILING = Duration.ofDays(1);

  /** What stands for a source in the record log. It is odd, so never the tag for no source. */
  public static long tagOf(String name) {
    return Hashing.xxh3_64().hashCharsToLong(name) | 1;
  }

  /** Why no run may count on this source, and what to do about it. */
  Optional<String> staleness(long nowMillis) {
    Long limit =
        maxAgeSeconds == null && failing
            ? Long.valueOf(MAX_AGE_WHILE_FAILING.toSeconds())
            : maxAgeSeconds;
    if (limit == null || (nowMillis - readAtMillis) / 1000.0 <= limit) {
      return Optional.empty();
    }
    return Optional.of(
        """
        The source %s was last read at %s, over its limit of %d s, so runs wait. \
        Mend its `sync`, or drop it with `sync --forget %1$s`."""
            .formatted(name, readAt(), limit));
  }

  Optional<String> failure() {
    return failing
        ? Optional.of(
            "The `sync` of %s is failing; it was last read at %s.".formatted(name, readAt()))
        : Optional.empty();
  }

  Source failed() {
    return new Source(name, idPrefix, readAtMillis, maxAgeSeconds, true, owned);
  }

  /** After a restore, later sequence numbers are given out again, to anybody's records. */
  Source rolledBackTo(long sequence) {
    return new Source(name, idPrefix, readAtMillis, maxAgeSeconds, failing, owned.upTo(sequence));
  }

  private Instant readAt() {
    return Instant.ofEpochSecond(readAtMillis / 1000);
  }
}
