package nearjoin.cluster.verdicts;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import nearjoin.cluster.resultstore.Turns;
import nearjoin.common.concurrent.Parallel;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, for the few results that were read last, what lists and counts by verdict need. Each state
 * follows the events since it was made, forwards or backwards, so it fits a reader's view exactly.
 */
final class VerdictIndex {
  private static final int RESULTS = 3;

  /** Following more events than this takes longer than starting again. */
  private static final int MOST_EVENTS = 200_000;

  /** The one that was read last comes last. */
  private final SequencedMap<Key, Slot> slots = new LinkedHashMap<>(RESULTS, 1, true);

  /** Results share most segments, so a new one starts from this. */
  private volatile RunVerdicts lastMade = RunVerdicts.UNKNOWN;

  private record Key(long run, String digest) {}

  private static final class Slot {
    private final Turns marking = new Turns();
    private final Turns fixing = new Turns();
    private @Nullable RunVerdicts verdicts;
    private @Nullable FixedRecords fixed;
  }

  RunVerdicts verdicts(VerdictReader reader) throws InterruptedException {
    Slot slot = slotOf(reader.run());
    return slot.marking.take(
        () -> {
          RunVerdicts known = slot.verdicts;
          if (known != null && known.serial() == reader.view().serial()) {
            return known;
          }
          RunVerdicts from = known == null ? lastMade : known;
          RunVerdicts moved = Parallel.onPlatformThread(() -> move(from, reader));

          if (known == null || moved.serial() > known.serial()) {
            slot.verdicts = moved;
            lastMade = moved;
          }
          return moved;
        });
  }

  FixedRecords fixed(VerdictReader reader) throws InterruptedException {
    Slot slot = slotOf(reader.run());
    return slot.fixing.take(
        () -> {
          FixedRecords known = slot.fixed;
          if (known != null && known.serial() == reader.view().serial()) {
            return known;
          }
          FixedRecords moved =
              Parallel.onPlatformThread(
                  () ->
                      known == null
                          ? FixedRecords.of(reader)
                          : changedSince(known.serial(), reader)
                              .map(changed -> known.movedTo(reader, changed))
                              .orElseGet(() -> FixedRecords.of(reader)));
          slot.fixed = known == null || moved.serial() > known.serial() ? moved : known;
          return moved;
        });
  }

  private static RunVerdicts move(RunVerdicts from, VerdictReader reader)
      throws InterruptedException {
    Optional<List<VerdictHistory>> changed =
        from.bySegment().isEmpty() ? Optional.empty() : changedSince(from.serial(), reader);
    return (changed.isEmpty() ? RunVerdicts.UNKNOWN : from)
        .movedTo(reader, changed.orElse(List.of()));
  }

  /** Empty if there are too many. Of the two moments, the reader's may be the earlier. */
  private static Optional<List<VerdictHistory>> changedSince(long serial, VerdictReader reader)
      throws InterruptedException {
    VerdictView later = serial > reader.view().serial() ? reader.store().view() : reader.view();
    long earlier = Math.min(serial, reader.view().serial());
    return later.serial() - earlier > MOST_EVENTS
        ? Optional.empty()
        : Optional.of(later.changedAfter(earlier).parallel().toList());
  }

  private synchronized Slot slotOf(RunSubjects run) {
    Slot slot =
        slots.computeIfAbsent(new Key(run.report().run(), run.result().digest()), _ -> new Slot());
    if (slots.size() > RESULTS) {
      slots.pollFirstEntry();
    }
    return slot;
  }
}
