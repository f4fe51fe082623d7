package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A database's log that a source follows, or once did. While it names a slot, it outlasts its
 * checkpoint and its source, since the slot keeps the database from deleting any of the log.
 *
 * @param readAtMillis when the last pass that moved the position began, or else the first try
 */
public record FollowedLog(
    @JsonProperty("slot") @Nullable String slot,
    @JsonProperty("bytes") long bytes,
    @JsonProperty("read_at_millis") long readAtMillis,
    @JsonProperty("checkpoint") @Nullable Checkpoint checkpoint) {
  private static final long LONGEST_IDLE_SECONDS = Duration.ofDays(1).toSeconds();

  FollowedLog reported(LogReport report) {
    return new FollowedLog(report.slot(), report.bytes(), readAtMillis, checkpoint);
  }

  FollowedLog movedTo(Checkpoint next, long atMillis) {
    return new FollowedLog(slot, bytes, atMillis, next);
  }

  /** What is left to remember once nobody follows it, or null if nothing is. */
  @Nullable FollowedLog abandoned() {
    return slot == null ? null : withoutCheckpoint();
  }

  public FollowedLog withoutCheckpoint() {
    return new FollowedLog(slot, bytes, readAtMillis, null);
  }

  LogLag lag(long nowMillis) {
    return new LogLag(
        (nowMillis - readAtMillis) / 1000, bytes, checkpoint == null ? 0 : checkpoint.unlogged());
  }

  Optional<String> idleSlot(String source, @Nullable Long maxAgeSeconds, long nowMillis) {
    long limit =
        Math.min(LONGEST_IDLE_SECONDS, Objects.requireNonNullElse(maxAgeSeconds, Long.MAX_VALUE));
    if (slot == null || lag(nowMillis).seconds() < limit) {
      return Optional.empty();
    }
    return Optional.of(
        """
        The replication slot %s has not moved since %s, so its database keeps all of its log, and \
        may fill its disk. Run `sync --follow`, or drop the slot with `sync --forget %s --database URL`."""
            .formatted(slot, Instant.ofEpochSecond(readAtMillis / 1000), source));
  }
}
