package nearjoin.config;

import java.time.Duration;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.Backoff;
import nearjoin.common.retry.Outlook;
import nearjoin.common.retry.RetryPolicy;

/**
 * The control plane's waits. They decide how soon a fault is noticed, never whether an answer is
 * right.
 *
 * @param patienceMs how long a peer may stay silent before it counts as absent
 * @param electionMs the shortest silence of a leader after which another voter stands
 */
public record Timing(int patienceMs, int electionMs) {
  public static final Timing DEFAULT = new Timing(30_000, 10_000);

  /** A busy machine takes that long at times, however near its peers are. */
  private static final int SHORTEST_WITNESS_WAIT_MS = 3_000;

  /** Likewise for a leader's answer. */
  private static final int SHORTEST_SLOW_LEADER_MS = 500;

  public Timing {
    if (patienceMs <= 0 || electionMs <= 0) {
      throw ConfigFile.refusal("'patience_ms' and 'election_ms' must both be above 0.");
    }
  }

  public static Timing of(Duration election, Duration patience) {
    return new Timing(Math.toIntExact(patience.toMillis()), Math.toIntExact(election.toMillis()));
  }

  public Duration patience() {
    return Duration.ofMillis(patienceMs);
  }

  public Duration election() {
    return Duration.ofMillis(electionMs);
  }

  /** The patience for an answer that the asker can do without. */
  public Duration briefPatience() {
    return shorter(patience(), election().multipliedBy(2));
  }

  /** The rest between two tries, or two looks at local state. */
  public Duration pause() {
    return election().dividedBy(20);
  }

  /** By default from five seconds to half an hour. */
  public RetryPolicy webhookRetries() {
    return new RetryPolicy(election().dividedBy(2), election().multipliedBy(180));
  }

  /** For a peer that may stay away for long. */
  public RetryPolicy retries() {
    return new RetryPolicy(pause(), election().dividedBy(5));
  }

  /**
   * The rest before an absent office is asked again: a twentieth of its absence. So a short one
   * delays a run by seconds, and a week's costs few packets.
   */
  public Duration pauseForAbsent(NearjoinException failure, int earlierFailures, Duration absence) {
    Duration tick = election().dividedBy(10);
    boolean lasts =
        Outlook.of(failure.code()) == Outlook.LASTING && earlierFailures >= Backoff.LASTING_TRIES;
    Duration least =
        lasts
            ? election().multipliedBy(3)
            : new RetryPolicy(tick.dividedBy(8), tick).pause(earlierFailures);
    Duration share = pauseAfter(absence);
    return share.compareTo(least) > 0 ? share : least;
  }

  /** The part of that rest which grows with the absence. */
  public Duration pauseAfter(Duration absence) {
    return shorter(absence.dividedBy(20), election().multipliedBy(30));
  }

  /**
   * The rest before a member is called again about a change of this age. A short absence costs
   * seconds, and a long one few packets.
   */
  public Duration pauseForUntold(Duration age) {
    Duration least = election().dividedBy(5);
    Duration share = pauseAfter(age);
    return shorter(share.compareTo(least) > 0 ? share : least, briefPatience());
  }

  /** How long a write or a check waits for witnesses that are silent. */
  public Duration witnessWait() {
    return Duration.ofMillis(Math.max(patienceMs / 10, SHORTEST_WITNESS_WAIT_MS));
  }

  /** How long a request waits for a leader: enough for a few elections. */
  public Duration leaderWait() {
    return election().multipliedBy(6);
  }

  /** How long a request waits for the leader before the voters check that it is there. */
  public Duration slowLeader() {
    return Duration.ofMillis(Math.max(electionMs / 10, SHORTEST_SLOW_LEADER_MS));
  }

  /** How long it then has to answer them. A large heap's full collection takes seconds. */
  public Duration silentLeader() {
    return slowLeader().multipliedBy(3);
  }

  /** How long an idle leader goes between two heartbeats on the wire. */
  public Duration lull() {
    return election().multipliedBy(6);
  }

  private static Duration shorter(Duration one, Duration other) {
    return one.compareTo(other) < 0 ? one : other;
  }
}
