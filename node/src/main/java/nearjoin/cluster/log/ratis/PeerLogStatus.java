package nearjoin.cluster.log.ratis;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a voter's disk holds, as it tells one that is starting.
 *
 * @param voters those of the newest configuration in its log
 * @param leads whether it has won its term, even if it has committed nothing yet
 * @param lostLog whether its log is empty because it set a damaged one aside
 * @param inReconfiguration whether that configuration lacks it, or is just adding or removing it.
 *     Ratis does not let such a voter stand for election after a start
 * @param epochEnds its last entry in each of the {@link Epochs} before that of {@code last}
 * @param nextEpoch the one that it would begin, should the voters need a new one
 * @param starting whether it has not caught up since it started. False until all are upgraded
 * @param doubted whether the rest of its disk speaks against the log; see {@link FollowedLog}
 * @param acknowledged see {@link LastCommit}
 */
record PeerLogStatus(
    @JsonProperty("term") long term,
    @JsonProperty("last") LogPosition last,
    @JsonProperty("voters") List<String> voters,
    @JsonProperty("leads") boolean leads,
    @JsonProperty("lostLog") boolean lostLog,
    @JsonProperty("sidelined") boolean inReconfiguration,
    @JsonProperty("epochEnds") List<LogPosition> epochEnds,
    @JsonProperty("nextEpoch") long nextEpoch,
    @JsonProperty("starting") boolean starting,
    @JsonProperty("doubted") boolean doubted,
    @JsonProperty("acknowledged") LogPosition acknowledged) {
  /** A founding that breaks off can leave this many entries on a single voter. */
  private static final long UNFOUNDED_ENTRIES = 2;

  PeerLogStatus {
    // Releases before cluster version 4 send none.
    acknowledged = Objects.requireNonNullElse(acknowledged, LogPosition.NONE);
  }

  PeerLogStatus(
      long term,
      LogPosition last,
      List<String> voters,
      boolean leads,
      boolean lostLog,
      boolean inReconfiguration,
      List<LogPosition> epochEnds,
      long nextEpoch) {
    this(
        term,
        last,
        voters,
        leads,
        lostLog,
        inReconfiguration,
        epochEnds,
        nextEpoch,
        false,
        false,
        LogPosition.NONE);
  }

  /** With what only the parts around Ratis know. */
  PeerLogStatus with(boolean isStarting, boolean isDoubted, LogPosition lastCommit) {
    return new PeerLogStatus(
        term,
        last,
        voters,
        leads,
        lostLog,
        inReconfiguration,
        epochEnds,
        nextEpoch,
        isStarting,
        isDoubted,
        lastCommit);
  }

  /** The log's first epoch after that of release 0.3.0, or 0. */
  long founding() {
    return Stream.concat(epochEnds.stream(), Stream.of(last))
        .mapToLong(LogPosition::epoch)
        .filter(epoch -> epoch > 0)
        .findFirst()
        .orElse(0);
  }

  boolean isPastFounding() {
    return last.index() >= UNFOUNDED_ENTRIES;
  }

  boolean holdsNothing() {
    return last.equals(LogPosition.NONE);
  }

  /** Whether two logs have no beginning in common, as those of two clusters. */
  boolean sharesNothingWith(PeerLogStatus other) {
    return !holdsNothing()
        && !other.holdsNothing()
        && other.endOf(last.epoch()).isEmpty()
        && endOf(other.last.epoch()).isEmpty()
        // Any two logs of earlier releases have epoch 0 in common.
        && epochEnds.stream()
            .noneMatch(end -> end.epoch() > 0 && other.endOf(end.epoch()).isPresent());
  }

  /**
   * Whether Raft can bring this log in line with a leader's. It cannot if the leader's left this
   * one's epoch earlier: what lies beyond may have been committed and applied.
   */
  boolean canFollow(PeerLogStatus leader) {
    if (holdsNothing() || last.epoch() == leader.last.epoch()) {
      return true;
    }
    boolean isBeginning =
        leader.endOf(last.epoch()).filter(end -> last.compareTo(end) <= 0).isPresent();
    // A log in epoch 0 cannot show whose it is, unless it was open when the next epoch began.
    return isBeginning && (last.epoch() > 0 || nextEpoch <= leader.epochAfterZero());
  }

  private long epochAfterZero() {
    return epochEnds.size() > 1 ? epochEnds.get(1).epoch() : last.epoch();
  }

  private Optional<LogPosition> endOf(long epoch) {
    return Stream.concat(epochEnds.stream(), Stream.of(last))
        .filter(end -> end.epoch() == epoch)
        .findFirst();
  }
}
