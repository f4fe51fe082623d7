package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;

/**
 * Which scheduled runs stay open while offices are away. One that returns has pairs with others
 * that have left meanwhile, so a run may need several absences in a row. The oldest run is then the
 * nearest to its end, and to give that one up would let none complete. See journal/many-offices.md.
 */
final class OpenNights {
  static final Duration DEADLINE = Duration.ofDays(90);

  /** The rest of the queue is for the next night, and for a run by hand. */
  static final int MOST = RunStateMachine.MAX_UNFINISHED - 2;

  private OpenNights() {}

  /**
   * The run that is to make room, if one must. It is the one with the nearest neighbours. The last
   * run that an absent office has reached is spared if possible, since interim results rest on it.
   */
  static Optional<Long> surplus(RunStateMachine runs) {
    if (runs.unfinished().size() <= MOST) {
      return Optional.empty();
    }
    List<RunReport> open = runs.running();
    return IntStream.range(1, open.size() - 1)
        .filter(at -> runs.isScheduled(open.get(at).run()))
        .boxed()
        .min(
            Comparator.comparing(
                    (Integer at) ->
                        open.get(at).cutoffs().size() > open.get(at + 1).cutoffs().size())
                .thenComparingLong(at -> open.get(at + 1).run() - open.get(at - 1).run()))
        .map(at -> open.get(at).run());
  }
}
