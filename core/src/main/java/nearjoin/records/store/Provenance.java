package nearjoin.records.store;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Which source each version belongs to, in about a bit for each. A source's tag is negative. A
 * version that no source wrote, but that replaced one with a tag, has that tag without its sign
 * bit: the id keeps its owner. Not thread-safe.
 */
final class Provenance {
  private static final int PAGE_VERSIONS = 1 << 13;

  /** For each page of sequence numbers, by source, those that are its own. */
  private final Map<Long, Map<Long, BitSet>> pages = new HashMap<>();

  private final Map<Long, Long> liveBySource = new HashMap<>();

  /** For a live version. */
  void assign(long version, long source) {
    end(version);
    liveBySource.merge(source, 1L, Long::sum);
    Map<Long, BitSet> page = pages.computeIfAbsent(version / PAGE_VERSIONS, _ -> new HashMap<>());
    page.values().forEach(own -> own.clear(placeOf(version)));
    page.computeIfAbsent(source, _ -> new BitSet()).set(placeOf(version));
  }

  /** For a live version that no source wrote. */
  void inherit(long version, long replaced) {
    long tag = tagOf(replaced);
    if (tag != WriteGuard.NO_SOURCE) {
      assign(version, tag & Long.MAX_VALUE);
    }
  }

  /** The version counts no more, but its source stays known. */
  void end(long version) {
    liveBySource.computeIfPresent(tagOf(version), (_, live) -> live == 1 ? null : live - 1);
  }

  Map<Long, Long> liveBySource() {
    return Map.copyOf(liveBySource);
  }

  /** The source that wrote or claimed it. */
  long sourceOf(long version) {
    return Math.min(tagOf(version), WriteGuard.NO_SOURCE);
  }

  /** The source that has its id, whoever wrote it. */
  long ownerOf(long version) {
    long tag = tagOf(version);
    return tag == WriteGuard.NO_SOURCE ? tag : tag | Long.MIN_VALUE;
  }

  /** What a compaction must keep to tell both. */
  long tagOf(long version) {
    for (var own : pages.getOrDefault(version / PAGE_VERSIONS, Map.of()).entrySet()) {
      if (own.getValue().get(placeOf(version))) {
        return own.getKey();
      }
    }
    return WriteGuard.NO_SOURCE;
  }

  private static int placeOf(long version) {
    return (int) (version % PAGE_VERSIONS);
  }
}
