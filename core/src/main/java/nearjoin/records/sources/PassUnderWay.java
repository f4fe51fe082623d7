package nearjoin.records.sources;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What {@code sync} tells an office before it reads a source, and again before it writes.
 *
 * @param maxAgeSeconds null leaves the source's limit as it is
 * @param formerName the source's name in release 0.4.0
 * @param replaces sources to forget, whose records become this one's
 */
public record PassUnderWay(
    String idPrefix,
    @Nullable Long maxAgeSeconds,
    @Nullable String formerName,
    boolean writing,
    @Nullable List<String> replaces) {

  public List<String> replaced() {
    return Objects.requireNonNullElse(replaces, List.of());
  }
}
