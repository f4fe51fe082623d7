package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import nearjoin.config.access.HashedCredential;
import org.jspecify.annotations.Nullable;

/**
 * What a roster knows of revoked credentials. Any two merge, in any order.
 *
 * @param proofs by name, the {@link CredentialTable#proofOfRevocation} of each that was revoked
 * @param survivors the tags of the secrets that were valid when cluster version 4 began. No earlier
 *     revocation was recorded, so it shows only as a gap here. Null without such an upgrade
 */
public record RevokedCredentials(
    @JsonProperty("proofs") SortedMap<String, SortedSet<String>> proofs,
    @JsonProperty("survivors") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable SortedSet<Integer> survivors) {

  static final RevokedCredentials NONE = new RevokedCredentials(new TreeMap<>(), null);

  static RevokedCredentials allBut(List<HashedCredential> valid) {
    SortedSet<Integer> tags = new TreeSet<>();
    valid.forEach(it -> it.secrets().forEach(secret -> tags.add(tagOf(secret))));
    return new RevokedCredentials(new TreeMap<>(), tags);
  }

  static RevokedCredentials of(String name, String proof) {
    return new RevokedCredentials(new TreeMap<>(Map.of(name, new TreeSet<>(Set.of(proof)))), null);
  }

  RevokedCredentials with(RevokedCredentials other) {
    SortedMap<String, SortedSet<String>> all = new TreeMap<>();
    for (RevokedCredentials one : List.of(this, other)) {
      one.proofs.forEach(
          (name, its) -> all.computeIfAbsent(name, _ -> new TreeSet<>()).addAll(its));
    }
    if (survivors == null || other.survivors == null) {
      return new RevokedCredentials(all, survivors == null ? other.survivors : survivors);
    }
    SortedSet<Integer> common = new TreeSet<>(survivors);
    common.retainAll(other.survivors);
    return new RevokedCredentials(all, common);
  }

  Set<String> proofsOf(String name) {
    return proofs.getOrDefault(name, Collections.emptySortedSet());
  }

  /** For a credential from before cluster version 4, against which no proof can be checked. */
  boolean revokesAfter(RevokedCredentials earlier, HashedCredential held) {
    String name = held.credential().name();
    return !earlier.proofsOf(name).containsAll(proofsOf(name))
        || (survivors != null
            && !survivors.contains(tagOf(held))
            && earlier.survivors != null
            && earlier.survivors.contains(tagOf(held)));
  }

  private static int tagOf(HashedCredential secret) {
    return secret.sha256().hashCode();
  }
}
