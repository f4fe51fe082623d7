package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The members that have yet to save a credential's revocation. Kept from cluster version 2. */
public final class CredentialDebts {
  /** Each with the number of the last revocation, so that an earlier delivery settles nothing. */
  @JsonProperty("owed")
  private final SortedMap<String, Long> owed = new TreeMap<>();

  @JsonProperty("revocations")
  private long revocations;

  public Map<String, Long> owed() {
    return Map.copyOf(owed);
  }

  public long revocations() {
    return revocations;
  }

  void add(Collection<String> offices) {
    revocations++;
    offices.forEach(office -> owed.put(office, revocations));
  }

  void settle(Map<String, Long> delivered) {
    delivered.forEach((office, number) -> owed.remove(office, number));
  }

  void drop(String office) {
    owed.remove(office);
  }
}
