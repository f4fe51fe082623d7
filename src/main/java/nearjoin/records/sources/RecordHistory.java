package nearjoin.records.sources;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;
import java.util.Set;
import nearjoin.records.store.RecordStore;

/**
 * What an office's log shows of some ids' past. A compacted log shows only the sequence numbers.
 *
 * @param neverHeld how many of the ids had no version up to the write that was asked about
 * @param sequences the numbers of some live versions, by id
 * @param originals those of their ids that have had no other version
 */
public record RecordHistory(
    @JsonProperty("compacted") boolean compacted,
    @JsonProperty("never_held") long neverHeld,
    @JsonProperty("sequences") Map<String, Long> sequences,
    @JsonProperty("originals") Set<String> originals) {

  /** From an office that was not asked, or cannot say. */
  public static final RecordHistory UNKNOWN = new RecordHistory(false, 0, Map.of(), Set.of());

  public static RecordHistory of(
      RecordStore store, Set<String> ids, long heldBy, Map<String, Long> sequences) {
    return new RecordHistory(
        store.isCompacted(),
        ids.stream().filter(id -> !store.mayHaveHeld(id, heldBy)).count(),
        sequences,
        sequences.entrySet().stream()
            .filter(live -> !store.mayHaveHeld(live.getKey(), live.getValue() - 1))
            .map(Map.Entry::getKey)
            .collect(toSet()));
  }

  /** A version of unknown age counts as the newest. */
  public long sequenceOf(String id) {
    return sequences.getOrDefault(id, Long.MAX_VALUE);
  }
}
