package nearjoin.cluster.log.ratis;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a voter that has just started from acting on a disk that may be empty or old.
 *
 * <p>Such a voter may have forgotten a term, a vote or entries that it acknowledged. It is mute
 * until it has a <em>floor</em>: a term and a log position at least as high as any that it can have
 * vouched for. From then on it acts as if it still held them. It follows no leader of a lower term,
 * votes only in higher terms, and votes for no candidate, itself included, whose log ends lower.
 * There are two ways to a floor:
 *
 * <ul>
 *   <li>An entry that a leader commits after this voter's start, and so without it. That entry
 *       follows all that were ever committed, and its majority refuses any candidate that this
 *       voter backed before.
 *   <li>Two rounds in which all voters say where they stand. Whoever received a vote or an
 *       acknowledgement from this voter is one of them. Only a leader of the first round can still
 *       count a forgotten acknowledgement, so its log is in the floor. All that was committed
 *       before is on a disk that the second round sees.
 * </ul>
 *
 * <p>The second round passes over a voter that is being added or removed. It cannot be elected, so
 * a floor that only its log reached would stop every election. Nothing is lost by that: one voter
 * changes at a time, and every majority is large enough to leave an intact disk besides that one.
 *
 * <p>If the voters that answer cannot vouch for all that was committed, or have all restarted, the
 * floor's term begins a new epoch; see {@link Epochs}.
 */
final class RecoveryProtocol {
  /** Far more elections than a candidate can begin without a majority's hearing of one. */
  private static final long UNSEEN_TERMS = 256;

  private volatile @Nullable Floor floor;
  private boolean floorIsCommitted;
  private boolean trusted;
  private boolean startedWithMost;
  private @Nullable List<PeerLogStatus> lastRound;

  record Floor(long term, LogPosition last) {
    Floor atLeast(long otherTerm, LogPosition otherLast) {
      return new Floor(Math.max(term, otherTerm), Collections.max(List.of(last, otherLast)));
    }

    boolean allowsVote(long electionTerm, boolean preVote, LogPosition candidateLast) {
      // A pre-vote binds nobody, and it names the term before the election's.
      return (preVote || electionTerm > term) && candidateLast.compareTo(last) >= 0;
    }
  }

  Optional<Floor> floor() {
    return Optional.ofNullable(floor);
  }

  /** For a log that its process reopens, and which so still knows all that it has vouched for. */
  synchronized void resumeAt(Floor remembered) {
    floor = floor().orElse(remembered);
  }

  /**
   * Whether most voters were starting with this one, and began no epoch. Their disks may have gone
   * back, and a voter that ran on may have missed what they lost.
   */
  synchronized boolean startedWithMost() {
    return startedWithMost;
  }

  /** Whether this round, once {@link #heard}, would make that so. */
  synchronized boolean wouldStartWithMost(Map<String, PeerLogStatus> statuses) {
    List<PeerLogStatus> round = List.copyOf(statuses.values());
    return floor == null
        && lastRound != null
        && doubt(statuses).isEmpty()
        && mostStartInOldEpoch(inNewEpochIfNeeded(floorOf(lastRound, round), statuses), round);
  }

  /** The floor's term, or 0 while there is none. */
  long term() {
    return floor().map(Floor::term).orElse(0L);
  }

  /** A committed entry also replaces an earlier floor, which may rest on an uncommitted one. */
  synchronized void committed(LogPosition barrier) {
    floor = new Floor(Math.max(barrier.term(), term()), barrier);
    floorIsCommitted = true;
  }

  /**
   * Takes a round that began after the last one ended. It counts if the statuses, this voter's
   * among them, cover every voter.
   *
   * @return why they are not enough
   */
  synchronized Optional<String> heard(Map<String, PeerLogStatus> statuses) {
    Optional<String> doubt = doubt(statuses);
    if (doubt.isEmpty()) {
      List<PeerLogStatus> round = List.copyOf(statuses.values());
      if (lastRound != null) {
        Floor found = inNewEpochIfNeeded(floorOf(lastRound, round), statuses);
        startedWithMost |= wouldStartWithMost(statuses);
        settleOn(aboveUnseenElections(found, statuses));
      }
      lastRound = round;
    }
    return doubt;
  }

  /**
   * Spends this voter's vote in a term, and ends its part in all earlier ones.
   *
   * @return false if the floor has reached that term already
   */
  synchronized boolean raiseTo(long term) {
    Optional<Floor> below = floor().filter(old -> old.term() < term);
    below.ifPresent(old -> floor = new Floor(term, old.last()));
    return below.isPresent();
  }

  /** The operator gives up on the absent voters. The floor then comes from those that answer. */
  synchronized void trust() {
    trusted = true;
    floor = null;
  }

  /**
   * A floor may rest on an uncommitted entry whose only holder has since lost it or the lead, and
   * then nobody could ever be elected. Later rounds are as sound as the first, so they may lower
   * it.
   */
  private void settleOn(Floor found) {
    Floor old = floor;
    if (old == null) {
      floor = found;
    } else if (!trusted && !floorIsCommitted && found.last().compareTo(old.last()) < 0) {
      floor = new Floor(old.term(), found.last());
    }
  }

  /**
   * Two of five disks may be all that named a newcomer, which nobody then asks for its term. A
   * leader in the highest term either names it too, or has a majority that will never back it.
   */
  private static Floor aboveUnseenElections(Floor floor, Map<String, PeerLogStatus> statuses) {
    long forgetful =
        statuses.values().stream().filter(it -> it.starting() || it.holdsNothing()).count();
    boolean led =
        statuses.values().stream().anyMatch(it -> it.leads() && it.term() == floor.term());
    boolean newEpoch = Epochs.of(floor.term()) > floor.last().epoch();
    return forgetful >= 2 && !newEpoch && votersAmong(statuses).size() >= 5 && !led
        ? new Floor(floor.term() + UNSEEN_TERMS, floor.last())
        : floor;
  }

  private static Floor inNewEpochIfNeeded(Floor floor, Map<String, PeerLogStatus> statuses) {
    List<String> voters = votersAmong(statuses);
    long logs = statuses.values().stream().filter(one -> !one.holdsNothing()).count();
    boolean lost = Epochs.of(floor.term()) > 0 && showLoss(statuses, 2 * logs < voters.size());
    boolean needed =
        lost
            || Epochs.of(floor.term()) == 0
            || !statuses.keySet().containsAll(voters)
            || 2 * logs < voters.size();
    // All floors then come from rounds, so no voter has entries beyond the next leader's.
    boolean allRestarted =
        statuses.values().stream().allMatch(one -> one.starting() && !one.leads());
    // An only voter elects itself without a floor, and has no other log to disagree with.
    if (!(needed || allRestarted) || voters.size() == 1) {
      return floor;
    }
    // The highest proposal, so that all who hear the same voters begin the same epoch.
    long epoch = statuses.values().stream().mapToLong(PeerLogStatus::nextEpoch).max().orElse(0);
    long term = needed ? Epochs.firstTerm(epoch) : Epochs.firstTermAfterRestart(epoch);
    if (lost) {
      term = Epochs.firstTermAfterLoss(epoch);
    }
    return new Floor(Math.max(floor.term(), term), floor.last());
  }

  private static boolean mostStartInOldEpoch(Floor floor, List<PeerLogStatus> round) {
    List<PeerLogStatus> starting = round.stream().filter(PeerLogStatus::starting).toList();
    return 2 * starting.size() > round.size()
        && starting.stream().allMatch(it -> it.nextEpoch() > Epochs.of(floor.term()));
  }

  /** Most logs are also empty for a moment at a founding, when there is nothing to lose yet. */
  private static boolean showLoss(Map<String, PeerLogStatus> statuses, boolean tooFewLogs) {
    PeerLogStatus best = best(statuses.values().stream()).orElseThrow();
    return best.isPastFounding()
        && (tooFewLogs
            || statuses.values().stream()
                .anyMatch(one -> one.acknowledged().compareTo(best.last()) > 0));
  }

  private static List<String> votersAmong(Map<String, PeerLogStatus> statuses) {
    return best(statuses.values().stream()).map(PeerLogStatus::voters).orElse(List.of());
  }

  private static Floor floorOf(List<PeerLogStatus> first, List<PeerLogStatus> second) {
    long term =
        Stream.concat(first.stream(), second.stream())
            .mapToLong(PeerLogStatus::term)
            .max()
            .orElse(0);
    LogPosition last =
        best(Stream.concat(
                first.stream().filter(PeerLogStatus::leads),
                second.stream().filter(voter -> !voter.inReconfiguration())))
            .map(PeerLogStatus::last)
            .orElse(LogPosition.NONE);
    // Empty disks must not found a new cluster over the only log that is left, whoever holds it.
    return new Floor(
        term, last.equals(LogPosition.NONE) ? best(second.stream()).orElseThrow().last() : last);
  }

  private Optional<String> doubt(Map<String, PeerLogStatus> statuses) {
    List<String> voters = votersAmong(statuses);
    List<String> unheard = voters.stream().filter(voter -> !statuses.containsKey(voter)).toList();
    if (voters.isEmpty()) {
      return Optional.of("it has not heard from any voter");
    } else if (trusted) {
      return Optional.empty();
    } else if (!unheard.isEmpty()) {
      return Optional.of("it has not heard from " + String.join(", ", unheard));
    }
    Map<String, PeerLogStatus> logs = new TreeMap<>(statuses);
    logs.values().removeIf(PeerLogStatus::holdsNothing);
    if (logs.isEmpty()) {
      // Such a round comes here only at an operator's founding.
      return Optional.empty();
    } else if (statuses.values().stream().filter(PeerLogStatus::lostLog).count()
        > voters.size() / 2) {
      return Optional.of("most voters have set a damaged log aside");
    } else if (2 * logs.size() < voters.size()
        && logs.values().stream().allMatch(PeerLogStatus::doubted)) {
      return Optional.of(
          "the only run log is on a disk that has not followed it, so it may be an earlier cluster's. If so, stop %s and move its run-log folder away"
              .formatted(String.join(" and ", logs.keySet())));
    }
    PeerLogStatus best = best(logs.values().stream()).orElseThrow();
    if (2 * logs.size() < voters.size() && best.isPastFounding()) {
      return Optional.of("most voters have lost their run logs, which may have had later runs");
    }
    return statuses.entrySet().stream()
        .filter(voter -> voter.getValue().acknowledged().compareTo(best.last()) > 0)
        .map(voter -> "no run log has all that " + voter.getKey() + " acknowledged as the leader")
        .findFirst();
  }

  private static Optional<PeerLogStatus> best(Stream<PeerLogStatus> statuses) {
    return statuses.max(
        Comparator.comparing(PeerLogStatus::last).thenComparingInt(one -> one.voters().size()));
  }
}
