package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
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
 * @param offices only the run log's own counts, so it is never merged
 * @param newAt the version at which this log was founded as a new cluster's, or 0
 */
public record Lineage(
    @JsonProperty("epoch") long epoch,
    @JsonProperty("recalledAt") long recalledAt,
    @JsonProperty("memberships") SortedMap<String, Integer> memberships,
    @JsonProperty("credentials") RevokedCredentials credentials,
    @JsonProperty("offices") OfficeList offices,
    @JsonProperty("newAt") long newAt) {
  static final Lineage NONE =
      new Lineage(0, 0, new TreeMap<>(), RevokedCredentials.NONE, OfficeList.CONFIRMED, 0);

  public Lineage {
    memberships = Collections.unmodifiableSortedMap(memberships);
  }

  boolean hasRetired(String name) {
    return membershipOf(name) % 2 == 1;
  }

  int membershipOf(String name) {
    return memberships.getOrDefault(name, 0);
  }

  Lineage inEpoch(long version) {
    return new Lineage(version, recalledAt, memberships, credentials, offices, newAt);
  }

  Lineage recalling(long version) {
    return new Lineage(epoch, version, memberships, credentials, offices, newAt);
  }

  Lineage with(OfficeList changed) {
    return new Lineage(epoch, recalledAt, memberships, credentials, changed, newAt);
  }

  /** An operator's decision, which outranks all that is known so far. */
  Lineage deciding(String name, boolean retired) {
    return hasRetired(name) == retired ? this : with(Map.of(name, membershipOf(name) + 1));
  }

  /** For the first roster of what an operator takes for a new cluster. */
  Lineage ofNewCluster() {
    return new Lineage(epoch, recalledAt, memberships, credentials, OfficeList.PRESUMED, epoch);
  }

  Lineage afterLoss() {
    return new Lineage(epoch, recalledAt, memberships, credentials, OfficeList.IN_DOUBT, 0);
  }

  Lineage with(RevokedCredentials more) {
    return new Lineage(epoch, recalledAt, memberships, credentials.with(more), offices, newAt);
  }

  /** With the higher of each two counters. */
  Lineage with(Map<String, Integer> others) {
    SortedMap<String, Integer> merged = new TreeMap<>(memberships);
    others.forEach((name, count) -> merged.merge(name, count, Math::max));
    return new Lineage(epoch, recalledAt, merged, credentials, offices, newAt);
  }
}
