package nearjoin.join.postings.messages;

import java.time.Duration;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.join.postings.order.Layout;
import nearjoin.results.ResultHeap;

/**
 * Times and sizes that tests scale down. None of them can change a result.
 *
 * @param tick the unit of every wait below
 * @param recordsPerShard how many records of an average office pay for one more shard
 * @param hashBits how many bits of a token's hash tell it from others
 * @param pairWeight how many pairs of postings one stands for, in deciding to renew the order
 * @param heap which an owner's tasks must fit together, and a leader's findings
 */
public record Tuning(
    Duration tick, int recordsPerShard, int hashBits, int pairWeight, ResultHeap heap) {
  public static final Tuning DEFAULT =
      new Tuning(Duration.ofSeconds(1), 6000, Layout.FULL_HASH_BITS);

  public Tuning(Duration tick, int recordsPerShard, int hashBits) {
    this(tick, recordsPerShard, hashBits, 1, ResultHeap.OF_THIS_NODE);
  }

  /** How many postings of an average office, in one round, make a further request negligible. */
  public long postingsInALongRound() {
    return 3L * recordsPerShard;
  }

  /** How long an office may take over an answer before it is asked again. */
  public Duration officePatience() {
    return tick.multipliedBy(120);
  }

  /** How long an owner holds the leader's poll before it reports progress. */
  public Duration pollHold() {
    return tick.multipliedBy(5);
  }

  /** How long an owner may be silent before its task goes to another. */
  public Duration ownerPatience() {
    return tick.multipliedBy(30);
  }

  /** How long an owner may refuse connections before its task goes to another. */
  public Duration ownerGrace() {
    return tick.multipliedBy(10);
  }

  /** How long an owner goes on with a task that no leader asks about. */
  public Duration taskLease() {
    return tick.multipliedBy(180);
  }

  public RetryPolicy retries() {
    return new RetryPolicy(tick.dividedBy(16), tick.multipliedBy(2));
  }
}
