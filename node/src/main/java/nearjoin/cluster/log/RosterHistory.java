package nearjoin.cluster.log;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The last few changes of the roster that a node has seen. Every member needs each change, so whole
 * rosters would cost the square of the cluster.
 */
public final class RosterHistory {
  /** A smaller roster fits one packet anyway. */
  private static final int LEAST_MEMBERS = 32;

  private static final int MOST_CHANGES = 32;

  private record Change(long digestBefore, Set<String> members) {}

  private final Deque<Change> newestFirst = new ArrayDeque<>();
  private Roster latest = Roster.UNFOUNDED;
  private long digest;

  static long digestOf(Roster roster) {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    for (Member it : roster.members().values()) {
      hash.putString(it.office()).putString(it.address()).putString(it.api());
      hash.putBoolean(it.voter()).putBoolean(it.ownerFit()).putBoolean(it.hub());
      hash.putString(Objects.requireNonNullElse(it.site(), ""));
    }
    return hash.getAsLong();
  }

  /** Null if a node with this roster asks for a whole one. */
  public static @Nullable Long digestToAskBy(Roster known) {
    return allowsDeltas(known) ? digestOf(known) : null;
  }

  private static boolean allowsDeltas(Roster roster) {
    return roster.members().size() >= LEAST_MEMBERS
        && roster.clusterVersion() >= Release.THIRD_VERSION;
  }

  public synchronized void see(Roster roster) {
    if (!roster.equals(latest)) {
      Set<String> changed = new TreeSet<>(latest.members().keySet());
      changed.addAll(roster.members().keySet());
      changed.removeIf(it -> Objects.equals(latest.members().get(it), roster.members().get(it)));
      newestFirst.addFirst(new Change(digest, changed));
      if (changed.size() > MOST_CHANGES) {
        newestFirst.clear();
      } else if (newestFirst.size() > MOST_CHANGES) {
        newestFirst.removeLast();
      }
      digest = digestOf(roster);
    }
    latest = roster;
  }

  /** Empty unless the asker's members are remembered, and it may see them all. */
  public synchronized Optional<RosterDelta> since(@Nullable Long known, String asker, Roster now) {
    see(now);
    if (known == null || !allowsDeltas(now) || !now.hasMember(asker)) {
      return Optional.empty();
    }
    Set<String> changed = new TreeSet<>();
    long reached = digest;
    for (Iterator<Change> back = newestFirst.iterator(); reached != known && back.hasNext(); ) {
      Change change = back.next();
      changed.addAll(change.members());
      reached = change.digestBefore();
    }
    return reached == known ? Optional.of(deltaOf(changed)) : Optional.empty();
  }

  /** For a member that is likely to have one of the remembered rosters. */
  public synchronized Optional<RosterDelta> recent(String member, Roster now) {
    see(now);
    return since(
        newestFirst.isEmpty() ? digest : newestFirst.getLast().digestBefore(), member, now);
  }

  private RosterDelta deltaOf(Set<String> changed) {
    SortedMap<String, Member> members = new TreeMap<>();
    changed.stream().filter(latest::hasMember).forEach(it -> members.put(it, latest.member(it)));
    return new RosterDelta(changed, latest.withMembers(members), digest);
  }
}
