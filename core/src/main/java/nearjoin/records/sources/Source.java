package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table or query that {@code sync} follows, as its office knows it. Times are the office's.
 *
 * @param readAtMillis when its last good pass began, or else its first try
 * @param maxAgeSeconds how old that pass may be, or null if the source states no limit
 * @param failing whether a pass has failed since
 * @param replaces the former sources whose records are its own, should a broken pass have left any
 *     or a restore bring any back
 */
// Release 0.4.0 noted a source's records as ranges, which could also cover other writers'.
@JsonIgnoreProperties("owned")
public record Source(
    @JsonProperty("name") String name,
    @JsonProperty("id_prefix") String idPrefix,
    @JsonProperty("read_at_millis") long readAtMillis,
    @JsonProperty("max_age_seconds") @Nullable Long maxAgeSeconds,
    @JsonProperty("failing") boolean failing,
    @JsonProperty("stage") Stage stage,
    @JsonProperty("replaces") List<String> replaces) {

  /** How far a source has ever come. */
  public enum Stage {
    @JsonProperty("tried")
    TRIED,
    /** The office may hold part of it. */
    @JsonProperty("writing")
    WRITING,
    @JsonProperty("read")
    READ
  }

  /** Without a stated limit, silence may mean a single import, but a failure does not. */
  private static final Duration MAX_AGE_WHILE_FAILING = Duration.ofDays(1);

  /** Release 0.4.0 stored neither of these. */
  public Source {
    stage = Objects.requireNonNullElse(stage, Stage.READ);
    replaces = Objects.requireNonNullElse(replaces, List.of());
  }

  /** When the last good pass of the source of that name began, or 0 if it has had none. */
  public static long lastPassMillis(List<Source> sources, String name) {
    return sources.stream()
        .filter(source -> source.name.equals(name) && source.stage == Stage.READ)
        .mapToLong(Source::readAtMillis)
        .findAny()
        .orElse(0);
  }

  static Source untried(String name, String idPrefix, long nowMillis) {
    return new Source(name, idPrefix, nowMillis, null, false, Stage.TRIED, List.of());
  }

  /** Why no run may count on this source, and what to do about it. */
  Optional<String> staleness(long nowMillis) {
    Long limit =
        maxAgeSeconds == null && (failing || stage == Stage.TRIED)
            ? Long.valueOf(MAX_AGE_WHILE_FAILING.toSeconds())
            : maxAgeSeconds;
    String reason;
    if (stage == Stage.WRITING) {
      reason = "has not finished its first pass";
    } else if (limit != null && (nowMillis - readAtMillis) / 1000.0 > limit) {
      reason = lastRead() + ", over its limit of " + limit + " s";
    } else {
      return Optional.empty();
    }
    return Optional.of(
        "The source %s %s, so its office counts as absent. Mend its `sync`, or drop it with `sync --forget %1$s`."
            .formatted(name, reason));
  }

  Optional<String> failure() {
    if (stage == Stage.READ) {
      return Optional.of("The `sync` of %s is failing; it %s.".formatted(name, lastRead()))
          .filter(_ -> failing);
    }
    return Optional.of(
        "The `sync` of %s %s; it %s. If it is not meant, drop it with `sync --forget %1$s`."
            .formatted(name, failing ? "is failing" : "has begun", lastRead()));
  }

  /** Whether it only ever failed to read, and differs from another as a typing error may. */
  public boolean isMistakeFor(String otherName, String otherPrefix) {
    return stage == Stage.TRIED
        && failing
        && (idPrefix.equals(otherPrefix) || labelOf(name).equals(labelOf(otherName)));
  }

  Source underWay(String newName, PassUnderWay pass, @Nullable Long limit) {
    return new Source(
        newName,
        idPrefix,
        readAtMillis,
        limit,
        failing,
        stage == Stage.TRIED && pass.writing() ? Stage.WRITING : stage,
        Stream.concat(replaces.stream(), pass.replaced().stream()).distinct().toList());
  }

  /** Without a claim to another's records, as when that is followed again or forgotten. */
  Source beside(String other) {
    List<String> rest = replaces.stream().filter(gone -> !gone.equals(other)).toList();
    return new Source(name, idPrefix, readAtMillis, maxAgeSeconds, failing, stage, rest);
  }

  Source readAt(long millis) {
    return new Source(name, idPrefix, millis, maxAgeSeconds, failing, stage, replaces);
  }

  Source failed() {
    return new Source(name, idPrefix, readAtMillis, maxAgeSeconds, true, stage, replaces);
  }

  private static String labelOf(String name) {
    return name.substring(0, name.lastIndexOf('-') + 1);
  }

  private String lastRead() {
    Instant time = Instant.ofEpochSecond(readAtMillis / 1000);
    return (stage == Stage.READ
            ? "was last read at "
            : "has had no good pass since its first try at ")
        + time;
  }
}
