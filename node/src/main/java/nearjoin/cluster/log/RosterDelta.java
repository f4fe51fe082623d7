package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * A roster, for a node that has an earlier one.
 *
 * @param changed the members that have joined, left or changed since
 * @param part the roster without any other member
 * @param digest that of all its members
 */
public record RosterDelta(
    @JsonProperty("changed") Set<String> changed,
    @JsonProperty("part") Roster part,
    @JsonProperty("digest") long digest) {

  /** Empty if the earlier one differs in more. */
  public Optional<Roster> appliedTo(Roster earlier) {
    NavigableMap<String, Member> members = new TreeMap<>(earlier.members());
    changed.forEach(members::remove);
    members.putAll(part.members());
    return Optional.of(part.withMembers(members))
        .filter(it -> RosterHistory.digestOf(it) == digest);
  }
}
