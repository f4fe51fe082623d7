package nearjoin.server.node.voter;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.Settings;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeCalls.RosterNews;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;
import org.jspecify.annotations.Nullable;

/**
 * Whether a voter may open its run log, and what it begins one from. The founding file names the
 * voters of the first day, and the later roster may be lost with the disks. So the node asks who
 * votes now. Otherwise it might wait for a former voter, or begin a second log beside the real one.
 */
final class Founding {
  private final NodeContext context;
  private final KnownRoster roster;
  private final boolean knownDisk;
  private volatile boolean trusted;

  /** The members that have said, since the start, that they know of no other voter. */
  private final Set<String> vouching = ConcurrentHashMap.newKeySet();

  /** A member's roster in which this only voter has been replaced. It outlasts their silence. */
  private volatile @Nullable Roster replacedIn;

  /** A member's roster with other voters than the founding file's. It outlasts their silence. */
  private @Nullable Roster dispute;

  /**
   * @param knownDisk whether the node has records or a roster, so that this is not its first day
   */
  Founding(NodeContext context, KnownRoster roster, boolean knownDisk) {
    this.context = context;
    this.roster = roster;
    this.knownDisk = knownDisk;
  }

  /** For a node that has no log. Throws {@code NOT_READY} while others may be the voters by now. */
  void askBeforeOpening() throws InterruptedException {
    Roster known = roster.get();
    if (known.voters().equals(List.of(context.office()))) {
      askAsOnlyVoter(known);
    } else if (known.version() == 0) {
      askAsFounder(known);
    }
  }

  /** Several voters wait for each other, but an only one would found at once. */
  private void askAsOnlyVoter(Roster known) throws InterruptedException {
    Set<String> members = others(known.members().keySet());
    if (members.isEmpty()) {
      return;
    }
    boolean hasRoster = roster.isSaved() || known.version() > 0;
    if (!roster.refreshFrom(members) && knownDisk && !hasRoster && !trusted) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          ("%s has records, but neither a run log nor a roster, and no other office answers. Another"
                  + " may be the voter by now. Start one; if all are lost for good, trust this voter.")
              .formatted(context.office()));
    }
  }

  /** The founders may all be back on empty disks, while their successors hold the log. */
  private void askAsFounder(Roster known) throws InterruptedException {
    roster.refreshFrom(others(known.voters()));
    if (dispute == null && roster.get().version() == 0) {
      Set<String> members = others(known.members().keySet());
      known.voters().forEach(members::remove);
      dispute =
          roster.askForNewer(members, context.timing().leaderWait()).values().stream()
              .flatMap(news -> Stream.ofNullable(news.roster()))
              .max(Comparator.comparingLong(Roster::version))
              .filter(newest -> !newest.voters().equals(known.voters()))
              .orElse(null);
    }
    if (dispute == null || trusted || roster.get().version() > 0) {
      return;
    } else if (!knownDisk) {
      // On the first day, a member's key must not make voters.
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          ("%s has neither a run log nor a roster, and other offices say that the voters are %s. Mark"
                  + " those as the voters in its founding file, and restart it; if they are lost for"
                  + " good, trust this voter.")
              .formatted(context.office(), String.join(", ", dispute.voters())));
    }
    roster.adopt(dispute);
  }

  /**
   * For an only voter with a log, whose whole machine may have gone back to before it handed its
   * role on. One member's word stops it, and only that of two makes another the voter. Any of them
   * may have missed the replacement, so each is asked until it has answered.
   *
   * @return whether there is nothing more to ask
   */
  boolean askWhetherReplaced() throws InterruptedException {
    Roster known = roster.get();
    Set<String> members = others(known.members().keySet());
    members.removeAll(vouching);
    if (trusted || members.isEmpty() || !known.voters().equals(List.of(context.office()))) {
      return true;
    }
    Map<String, RosterNews> answers =
        roster.askForNewer(members, context.timing().election().dividedBy(5));
    List<Roster> without =
        answers.values().stream()
            .flatMap(news -> Stream.ofNullable(news.roster()))
            .filter(newer -> !newer.hasVoter(context.office()))
            .toList();
    if (without.size() > 1) {
      without.forEach(roster::adopt);
    } else if (!without.isEmpty()) {
      replacedIn = without.getFirst();
    }
    if (without.isEmpty() && whyReplaced().isEmpty()) {
      vouching.addAll(answers.keySet());
    } else {
      vouching.clear();
    }
    return vouching.containsAll(members);
  }

  /** Present while a member says that this only voter has been replaced. */
  Optional<String> whyReplaced() {
    return Optional.ofNullable(replacedIn)
        .filter(newer -> !trusted && newer.version() > roster.get().version())
        .map(newer -> String.join(", ", newer.voters()))
        .map(
            voters ->
                ("Another office says that %s has handed its role on to %s, so its disks may be old."
                        + " If so, stop it, and move its run-log folder away; if not, trust this voter.")
                    .formatted(context.office(), voters));
  }

  /**
   * For a voter whose log is still empty. A member's key must not make voters, so members are asked
   * only once the voters have lost their rosters and cannot begin as the file lists them.
   */
  void askWhileWaiting() throws InterruptedException {
    boolean allAnswer = true;
    for (String voter : others(roster.get().voters())) {
      allAnswer &= roster.refreshFrom(List.of(voter));
    }
    if (!allAnswer && knownDisk && roster.get().version() == 0) {
      roster.refreshFrom(others(roster.get().members().keySet()));
    }
  }

  /** Whether most voters are at work without this one, so that it can take its log from them. */
  boolean othersHaveTheLog() throws InterruptedException {
    List<String> voters = roster.get().voters();
    long caughtUp =
        Parallel.askEach(
                others(voters),
                voter ->
                    NodeCalls.HEALTH.ask(
                        context.transport(),
                        voter,
                        Call.Nothing.NOTHING,
                        context.timing().briefPatience()))
            .answers()
            .values()
            .stream()
            .map(NodeCalls.Health::overview)
            .filter(overview -> overview != null && Boolean.TRUE.equals(overview.caughtUp()))
            .count();
    return 2 * caughtUp > voters.size();
  }

  /** The operator gives up on the offices that do not answer. */
  void trust() {
    trusted = true;
  }

  Entry firstEntry() {
    Settings settings =
        new Settings(
            context.founding().matchSettings(),
            Settings.DEFAULT.nightly(),
            Settings.DEFAULT.keepRuns(),
            Settings.DEFAULT.deadlineSeconds(),
            context.founding().protocol());
    Roster known = roster.get();
    return new Entry.Found(
        context.founders(), known.version() > 0 ? known : null, settings, context.clock().millis());
  }

  private Set<String> others(Collection<String> offices) {
    Set<String> others = new TreeSet<>(offices);
    others.remove(context.office());
    return others;
  }
}
