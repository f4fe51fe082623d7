package nearjoin.server.trail;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import nearjoin.common.error.NearjoinException;

/**
 * Finds out whether entries may have gone with a lost copy of the trail. A failing disk cannot note
 * what it misses, so only a process that has itself seen both copies equal knows that one of them
 * is complete. Otherwise it is complete only up to its {@link Checkpoint}.
 */
final class LossWatch {
  /** A stated gap begins at most this much too early. */
  private static final Duration INTERVAL = Duration.ofHours(1);

  private final TrailCopy first;
  private final TrailCopy second;
  private boolean seenEqual;
  private long checkpointNanos;

  LossWatch(TrailCopy first, TrailCopy second) {
    this.first = first;
    this.second = second;
  }

  /** Whether a copy has been replaced, or has gone back. */
  boolean showsReplacement() throws IOException {
    return wasReplaced(first, second) || wasReplaced(second, first);
  }

  /** After a replacement: since when entries may be missing, if any may. */
  Optional<Instant> lostSince() throws IOException {
    return doubtOf(wasReplaced(first, second) ? second : first);
  }

  /** Since when entries may be only on a disk that cannot be read now. */
  Optional<Instant> hiddenSince() {
    return isReadable(first) == isReadable(second)
        ? Optional.empty()
        : doubtOf(isReadable(first) ? first : second);
  }

  boolean isCheckpointDue() {
    return seenEqual && System.nanoTime() - checkpointNanos > INTERVAL.toNanos();
  }

  /** To be called while no entry is being added. */
  void noteEqual() throws IOException {
    seenEqual = true;
    checkpointNanos = System.nanoTime();
    long highest = Math.max(first.checkpoint().number(), second.checkpoint().number());
    // The first step levels the numbers. From 2 on, they tell an empty disk from a slow one.
    for (long number = Math.max(1, highest); number <= Math.max(2, highest + 1); number++) {
      for (TrailCopy copy : List.of(first, second)) {
        copy.save(new Checkpoint(number, Instant.now()));
      }
    }
  }

  private Optional<Instant> doubtOf(TrailCopy survivor) {
    return seenEqual && survivor.daysMissed().isEmpty()
        ? Optional.empty()
        : Optional.of(survivor.checkpoint().at());
  }

  private static boolean wasReplaced(TrailCopy copy, TrailCopy other) throws IOException {
    long number = copy.checkpoint().number();
    // Trails from before there were checkpoints have only their days to show it.
    return number + 1 < other.checkpoint().number()
        || (number == 0 && copy.days().isEmpty() && !other.days().isEmpty());
  }

  private static boolean isReadable(TrailCopy copy) {
    try {
      var _ = copy.days();
      var _ = copy.checkpoint();
      return true;
    } catch (IOException | NearjoinException _) {
      return false;
    }
  }
}
