package nearjoin.records.store;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * The conditions of a write. The store checks them as it commits, so no other write comes between.
 *
 * @param fencingToken from {@link RecordStore#fencingToken}. Without one, the write counts as the
 *     newest
 * @param onlyCreates whether it must stop before a change that could undo another write: one that
 *     replaces, deletes or revives a record
 * @param arrival stands in for a missing token, as far as it can
 * @param abandoned whether the caller is known to have given up. It must not block
 * @param after the write leaves alone every version and deletion with a higher sequence number
 * @param seenTouch it also leaves alone the records with later {@link Touches}
 * @param source the negative tag of the source for which it writes, or {@link #NO_SOURCE}
 * @param isOtherSource the write leaves alone the versions with these tags
 */
public record WriteGuard(
    OptionalLong fencingToken,
    boolean onlyCreates,
    Optional<Arrival> arrival,
    BooleanSupplier abandoned,
    long after,
    long seenTouch,
    long source,
    LongPredicate isOtherSource) {
  public static final long NO_SOURCE = 0;
  public static final WriteGuard NONE =
      new WriteGuard(OptionalLong.empty(), () -> false, Long.MAX_VALUE, NO_SOURCE, Set.of());

  public WriteGuard(
      OptionalLong fencingToken,
      BooleanSupplier abandoned,
      long after,
      long source,
      Set<Long> otherSources) {
    this(
        fencingToken,
        false,
        Optional.empty(),
        abandoned,
        after,
        Long.MAX_VALUE,
        source,
        otherSources::contains);
  }

  /** The {@code seenTouch} of one who has seen all that came before the next write after this. */
  public static long touchesUpTo(long sequence) {
    return Touches.endOf(sequence);
  }

  boolean mayReplace(long version, long lastTouch, long itsSource) {
    return version <= after && hasSeen(lastTouch) && !isOtherSource.test(itsSource);
  }

  boolean mayRevive(long lastErasure) {
    return hasSeen(lastErasure);
  }

  /** A repeated load has a new mark, but the {@code after} of its first try. */
  boolean hasSeen(long touch) {
    return touch <= Math.min(seenTouch, Touches.endOf(after));
  }
}
