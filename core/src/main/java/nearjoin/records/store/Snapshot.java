package nearjoin.records.store;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * An office's records as they were at one position. Later writes never show, but an erased record
 * is missing from every snapshot, however old. Thread-safe.
 */
public interface Snapshot {
  /**
   * Streams, in order, the live versions written after {@code sequence} that are wanted. It asks
   * once about each, erased or not.
   */
  void scanAfter(long sequence, LongPredicate wanted, Consumer<Version> consumer);

  /** Some of a {@link #scanAfter}. Any thread may scan it. */
  interface Part {
    void scan(LongPredicate wanted, Consumer<Version> consumer);
  }

  /** What {@link #scanAfter} streams, in order, in parts that can be read side by side. */
  default List<Part> partsAfter(long sequence) {
    return List.of((wanted, consumer) -> scanAfter(sequence, wanted, consumer));
  }

  /** Streams, in order, those of the ascending {@code sequences} that are live. */
  void read(long[] sequences, Consumer<Version> consumer);

  /** The versions that were live at {@code sequence} and are not in this snapshot, ascending. */
  long[] diedAfter(long sequence);

  /** The version that the record had at this position, unless it had none or was deleted. */
  Optional<Version> get(String id);

  /** Streams what {@link #get} has for these ids. It is quickest in the order of their writes. */
  default void getAll(List<String> ids, Consumer<Version> consumer) {
    ids.forEach(id -> get(id).ifPresent(consumer));
  }
}
