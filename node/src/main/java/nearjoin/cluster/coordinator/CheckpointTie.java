package nearjoin.cluster.coordinator;

import java.util.Arrays;
import java.util.Optional;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.JoinState;
import nearjoin.cluster.log.LogState;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.config.Protocol;

/**
 * Ties a join's checkpoint to the run that left it. A run adds only what has changed since the
 * checkpoint, so on any other run's result it would lack pairs. Without a tie it starts from
 * nothing, as it does after a run that release 0.4.0 published, which may be wrong.
 *
 * <p>The ties are a value that the log keeps for the join, which voters of 0.4.0 store alike.
 */
final class CheckpointTie {
  private static final String KEY = "checkpoint ties";

  private CheckpointTie() {}

  /** The log's checkpoint, if this run left it under this protocol. */
  static Optional<byte[]> checkpointOf(long run, Protocol protocol, LogState state) {
    JoinState join = state.runs().joinState();
    byte[] ties = join.keptValue(KEY).orElse(new byte[0]);
    return join.checkpoint(protocol).filter(checkpoint -> has(ties, tie(run, checkpoint)));
  }

  /** To log before the publication. The old tie stays, in case that never comes. */
  static Entry before(Attempt attempt, long run, byte[] checkpoint, LogState state) {
    ByteWriter ties = new ByteWriter().raw(tie(run, checkpoint));
    long latest = state.runs().latestComplete().map(it -> it.run()).orElse(0L);
    for (Protocol protocol : Protocol.values()) {
      checkpointOf(latest, protocol, state).ifPresent(old -> ties.raw(tie(latest, old)));
    }
    return new Entry.Keep(attempt, KEY, ties.toBytes());
  }

  private static byte[] tie(long run, byte[] checkpoint) {
    return Hashes.strong(new ByteWriter().number(run).bytes(checkpoint).toBytes());
  }

  private static boolean has(byte[] ties, byte[] tie) {
    for (int at = 0; at + tie.length <= ties.length; at += tie.length) {
      if (Arrays.equals(ties, at, at + tie.length, tie, 0, tie.length)) {
        return true;
      }
    }
    return false;
  }
}
