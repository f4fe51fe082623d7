package nearjoin.records.sources;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@code sync} tells an office once the office equals the source.
 *
 * @param durationMillis since the pass began; the two machines need not agree on the time
 * @param replaces the sources that this one has taken over from, such as its own earlier query
 */
public record GoodPass(
    String idPrefix,
    long durationMillis,
    @Nullable Long maxAgeSeconds,
    SequenceRanges owned,
    List<String> replaces) {

  public Source toSource(String name, long nowMillis) {
    long readAtMillis = nowMillis - Math.max(0, durationMillis);
    return new Source(name, idPrefix, readAtMillis, maxAgeSeconds, false, owned);
  }
}
