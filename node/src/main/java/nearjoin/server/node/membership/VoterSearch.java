package nearjoin.server.node.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.cluster.log.Roster;
import nearjoin.server.node.context.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Whom an office asks for the roster when none of the voters that it knows answers. Mostly they are
 * only down, and every office is in the same place, so the rounds are small and ever rarer.
 */
final class VoterSearch {
  private static final int MEMBERS_IN_A_ROUND = 3;
  private static final int SILENCE_TO_PAUSE = 4;
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  private final NodeContext context;
  private @Nullable Long silentSinceNanos;
  private long dueNanos;

  VoterSearch(NodeContext context) {
    this.context = context;
  }

  synchronized void reset() {
    silentSinceNanos = null;
  }

  /**
   * The voters of the founding file, which an operator may have brought up to date, and a few
   * others.
   */
  synchronized Set<String> next(Roster known) {
    long now = System.nanoTime();
    Set<String> asked = new TreeSet<>();
    if (silentSinceNanos == null) {
      // Long enough for the voters to start, or to elect a leader.
      silentSinceNanos = now;
      dueNanos = now + context.timing().patience().toNanos();
    } else if (now - dueNanos >= 0) {
      long pause = Math.min((now - silentSinceNanos) / SILENCE_TO_PAUSE, LONGEST_PAUSE.toNanos());
      dueNanos = now + Math.max(pause, context.timing().patience().toNanos());
      List<String> members = new ArrayList<>(known.members().keySet());
      members.removeIf(member -> known.hasVoter(member) || member.equals(context.office()));
      Collections.shuffle(members);
      members.stream().limit(MEMBERS_IN_A_ROUND).forEach(asked::add);
    }
    Roster.founding(context.founders()).voters().stream()
        .filter(voter -> !known.hasVoter(voter))
        .forEach(asked::add);
    return asked;
  }
}
