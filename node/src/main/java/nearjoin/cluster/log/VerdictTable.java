package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** The verdicts of releases up to 0.3.0, as text by key, until they are imported. */
final class VerdictTable {
  private static final int MAX_KEY_CHARACTERS = 512;
  private static final int MAX_VERDICT_CHARACTERS = 8192;
  private static final long MAX_TOTAL_CHARACTERS = 32 << 20;

  @JsonProperty("byKey")
  private final ConcurrentSkipListMap<String, String> byKey = new ConcurrentSkipListMap<>();

  @JsonProperty("characters")
  private long characters;

  /** Safe to read while entries are applied. */
  SortedMap<String, String> view() {
    return Collections.unmodifiableSortedMap(byKey);
  }

  /** Cheap enough for each entry, since a string keeps its hash code. */
  long digest() {
    long digest = 0;
    for (Map.Entry<String, String> verdict : byKey.entrySet()) {
      digest +=
          Hashes.mix(
              ((long) verdict.getKey().hashCode() << Integer.SIZE) ^ verdict.getValue().hashCode());
    }
    return digest;
  }

  void put(String key, @Nullable String verdict) {
    long total = characters - size(key, byKey.get(key)) + size(key, verdict);
    if (verdict == null) {
      byKey.remove(key);
    } else {
      requireAtMost("A verdict's key", key.length(), MAX_KEY_CHARACTERS);
      requireAtMost("A verdict", verdict.length(), MAX_VERDICT_CHARACTERS);
      requireAtMost("The text of all verdicts", total, MAX_TOTAL_CHARACTERS);
      byKey.put(key, verdict);
    }
    characters = total;
  }

  private static int size(String key, @Nullable String verdict) {
    return verdict == null ? 0 : key.length() + verdict.length();
  }

  private static void requireAtMost(String what, long found, long limit) {
    if (found > limit) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "%s has at most %d characters; found %d.".formatted(what, limit, found));
    }
  }
}
