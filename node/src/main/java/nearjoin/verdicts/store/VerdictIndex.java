package nearjoin.verdicts.store;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicReference;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.verdicts.model.SubjectHistory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, for the few results that were read last, what lists and counts by verdict need. Each state
 * is derived from the one before, and the events since.
 */
final class VerdictIndex {
  private static final int RESULTS = 3;

  /** Following more events than this takes longer than starting again. */
  private static final int MOST_EVENTS = 200_000;

  /** The one that was read last comes last. */
  private final SequencedMap<Key, Slot> slots = new LinkedHashMap<>(RESULTS, 1, true);

  /** Results share most segments, so a new one starts from this. */
  private volatile @Nullable RunVerdicts lastMade;

  private final SavedIndex saved;

  private record Key(long run, String digest, long context) {}

  private record Slot(
      LatestState<RunVerdicts> verdicts,
      LatestState<FormerFindings> former,
      AtomicReference<@Nullable RecordStates> states) {}

  VerdictIndex(SavedIndex saved) {
    this.saved = saved;
  }

  SavedIndex saved() {
    return saved;
  }

  Indexed<RunVerdicts> verdicts(VerdictReader reader) throws InterruptedException {
    return slotOf(reader).verdicts().forReader(reader, this::move);
  }

  /** Those that were asked for last are kept, since they may have read all of an office's ids. */
  RecordStates states(VerdictReader reader, RunVerdicts verdicts) {
    return Objects.requireNonNull(
        slotOf(reader)
            .states()
            .updateAndGet(
                it ->
                    it != null && it.verdicts().serial() == verdicts.serial()
                        ? it
                        : new RecordStates(reader.run(), verdicts)));
  }

  Indexed<FormerFindings> formerFindings(VerdictReader reader) throws InterruptedException {
    return slotOf(reader).former().forReader(reader, this::moveFormer);
  }

  private RunVerdicts move(VerdictReader reader, @Nullable RunVerdicts known)
      throws InterruptedException {
    RunVerdicts from =
        known != null
            ? known
            : Objects.requireNonNullElseGet(lastMade, () -> saved.load(reader.view()));
    Optional<List<SubjectHistory>> changed =
        from.bySegment().isEmpty() || from.serial() > reader.view().serial()
            ? Optional.empty()
            : changedSince(from.serial(), reader);
    RunVerdicts moved;
    if (changed.isEmpty()) {
      moved = ComputePool.apart(() -> RunVerdicts.UNKNOWN.movedTo(reader, List.of()));
    } else if (known == null) {
      moved = ComputePool.apart(() -> from.movedTo(reader, changed.get()));
    } else {
      moved = from.movedTo(reader, changed.get());
    }
    lastMade = moved;
    return moved;
  }

  private FormerFindings moveFormer(VerdictReader reader, @Nullable FormerFindings known)
      throws InterruptedException {
    RecordStates verdicts = states(reader, verdicts(reader).index());
    Optional<List<SubjectHistory>> changed =
        known == null ? Optional.empty() : changedSince(known.serial(), reader);
    return known != null && changed.isPresent()
        ? known.movedTo(reader, verdicts, changed.get())
        : ComputePool.apart(() -> FormerFindings.of(reader, verdicts));
  }

  /** Empty if there are too many. */
  private static Optional<List<SubjectHistory>> changedSince(long serial, VerdictReader reader) {
    return reader.view().serial() - serial > MOST_EVENTS
        ? Optional.empty()
        : Optional.of(reader.view().changedAfter(serial).parallel().toList());
  }

  private synchronized Slot slotOf(VerdictReader reader) {
    Slot slot =
        slots.computeIfAbsent(
            new Key(reader.run().number(), reader.run().result().digest(), reader.context()),
            _ -> new Slot(new LatestState<>(), new LatestState<>(), new AtomicReference<>()));
    if (slots.size() > RESULTS) {
      slots.pollFirstEntry();
    }
    return slot;
  }
}
