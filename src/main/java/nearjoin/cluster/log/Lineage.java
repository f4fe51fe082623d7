package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a roster says of its own past, from cluster version 4 on. With it, members' copies show what
 * a run log has lost. The counters only rise, so any two rosters merge, in any order.
 *
 * @param epoch the version at which the roster was last renumbered. The voters renumber it whenever
 *     their log may have lost entries, so that no two rosters share a version
 * @param recalledAt the version at which the log last took in witnesses that it had forgotten
 * @param memberships by name, how often a member has retired or returned. So it is odd while that
 *     is retired. A member that has done neither needs no entry
 * @param credentials by name, how often a credential has been revoked
 */
public record Lineage(
    @JsonProperty("epoch") long epoch,
    @JsonProperty("recalledAt") long recalledAt,
    @JsonProperty("memberships") SortedMap<String, Integer> memberships,
    @JsonProperty("credentials") SortedMap<String, Integer> credentials) {
  static final Lineage NONE = new Lineage(0, 0, new TreeMap<>(), new TreeMap<>());

  public Lineage {
    memberships = Collections.unmodifiableSortedMap(memberships);
    credentials = Collections.unmodifiableSortedMap(credentials);
  }

  boolean hasRetired(String name) {
    return membershipOf(name) % 2 == 1;
  }

  int membershipOf(String name) {
    return memberships.getOrDefault(name, 0);
  }

  Lineage inEpoch(long version) {
    return new Lineage(version, recalledAt, memberships, credentials);
  }

  Lineage recalling(long version) {
    return new Lineage(epoch, version, memberships, credentials);
  }

  /** An operator's decision, which outranks all that is known so far. */
  Lineage deciding(String name, boolean retired) {
    return hasRetired(name) == retired
        ? this
        : with(Map.of(name, membershipOf(name) + 1), Map.of());
  }

  Lineage revoking(String credential) {
    return with(Map.of(), Map.of(credential, credentials.getOrDefault(credential, 0) + 1));
  }

  /** The credentials that this one has revoked more often than the other. */
  List<String> revokedAfter(Lineage other) {
    return credentials.entrySet().stream()
        .filter(it -> it.getValue() > other.credentials.getOrDefault(it.getKey(), 0))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** With the higher of each two counters. */
  Lineage with(Map<String, Integer> otherMemberships, Map<String, Integer> otherCredentials) {
    return new Lineage(
        epoch,
        recalledAt,
        highest(memberships, otherMemberships),
        highest(credentials, otherCredentials));
  }

  private static SortedMap<String, Integer> highest(
      Map<String, Integer> one, Map<String, Integer> other) {
    SortedMap<String, Integer> merged = new TreeMap<>(one);
    other.forEach((name, count) -> merged.merge(name, count, Math::max));
    return merged;
  }
}
