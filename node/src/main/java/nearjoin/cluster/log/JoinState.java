package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.config.Protocol;

/** What the join leaves in the log for later runs. The log does not look inside it. */
public final class JoinState {
  @JsonProperty("carry")
  private byte[] checkpoint = new byte[0];

  @JsonProperty("carryOfSignatures")
  private boolean checkpointOfSignatures;

  @JsonProperty("owners")
  private List<String> owners = List.of();

  /** The digests of the files that complete runs saved, by name. */
  @JsonProperty("publishedFiles")
  private final SortedMap<String, String> files = new TreeMap<>();

  /** Unlike the rest, these count as soon as they are logged, even if their run then fails. */
  @JsonProperty("keptValues")
  private final SortedMap<String, byte[]> keptValues = new TreeMap<>();

  /** What the latest complete run's join left for the next, if it was of this protocol. */
  public Optional<byte[]> checkpoint(Protocol protocol) {
    return Optional.of(checkpoint.clone())
        .filter(_ -> checkpointOfSignatures == (protocol == Protocol.SIGNATURES));
  }

  /** The nodes that were owners in the latest complete run. */
  public List<String> owners() {
    return List.copyOf(owners);
  }

  public Optional<byte[]> keptValue(String key) {
    return Optional.ofNullable(keptValues.get(key));
  }

  public Map<String, byte[]> allKept() {
    return Map.copyOf(keptValues);
  }

  Optional<String> file(String name) {
    return Optional.ofNullable(files.get(name));
  }

  Collection<String> fileDigests() {
    return files.values();
  }

  void keep(String key, byte[] value) {
    keptValues.put(key, value);
  }

  void publish(Entry.Publish entry, RunPlan plan) {
    checkpoint = entry.checkpoint();
    checkpointOfSignatures = plan.protocol() == Protocol.SIGNATURES;
    owners = entry.owners();
    files.putAll(plan.files());
  }
}
