package nearjoin.records.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The versions written by {@code cutoff} that had not died by then. It holds nothing open. */
record StoreSnapshot(Supplier<LogReader> readers, long cutoff) implements Snapshot {
  /** Enough to repay opening the files and loading a dictionary. */
  private static final int BLOCKS_IN_A_PART = 256;

  @Override
  public void scanAfter(long sequence, LongPredicate wanted, Consumer<Version> consumer) {
    scan(sequence, cutoff, wanted, consumer);
  }

  @Override
  public List<Part> partsAfter(long sequence) {
    try (LogReader reader = open()) {
      LogIndex index = reader.index();
      int first = index.blocksUpTo(sequence);
      int end = index.blocksUpTo(cutoff);
      List<Part> parts = new ArrayList<>();
      for (int block = first; block < end; block += BLOCKS_IN_A_PART) {
        // By sequence numbers, since a compaction may renumber the blocks.
        long after = block == first ? sequence : index.endOf(block - 1);
        long last = index.endOf(Math.min(end, block + BLOCKS_IN_A_PART) - 1);
        parts.add((wanted, consumer) -> scan(after, last, wanted, consumer));
      }
      return parts;
    }
  }

  private void scan(long sequence, long last, LongPredicate wanted, Consumer<Version> consumer) {
    try (LogReader reader = open()) {
      reader.scan(
          sequence,
          last,
          cutoff,
          wanted,
          (_, version) -> {
            if (!Erasure.isErased(version)) {
              consumer.accept(version);
            }
          });
    }
  }

  @Override
  public void read(long[] sequences, Consumer<Version> consumer) {
    try (LogReader reader = open()) {
      for (long version : sequences) {
        if (version <= cutoff && !reader.index().hasDied(version, cutoff)) {
          reader.version(version).ifPresent(consumer);
        }
      }
    }
  }

  @Override
  public long[] diedAfter(long sequence) {
    if (sequence == 0) {
      return new long[0];
    }
    try (LogReader reader = open()) {
      requireRetained(reader.index(), sequence);
      long[] dead = reader.index().diedBetween(sequence, cutoff);
      Arrays.sort(dead);
      return Arrays.copyOf(dead, (int) Arrays.stream(dead).filter(it -> it <= sequence).count());
    }
  }

  @Override
  public Optional<Version> get(String id) {
    try (LogReader reader = open()) {
      return reader.versionAt(id, cutoff);
    }
  }

  @Override
  public void getAll(List<String> ids, Consumer<Version> consumer) {
    try (LogReader reader = open()) {
      ids.forEach(id -> reader.versionAt(id, cutoff).ifPresent(consumer));
    }
  }

  static void requireRetained(LogIndex index, long sequence) {
    if (sequence < index.horizon().sequence()) {
      throw new NearjoinException(
          ErrorCode.STATE_LOST,
          "Write %d is too far back: retention has dropped the history before write %d."
              .formatted(sequence, index.horizon().sequence()));
    }
  }

  private LogReader open() {
    LogReader reader = readers.get();
    try {
      requireRetained(reader.index(), cutoff);
      return reader;
    } catch (NearjoinException e) {
      reader.close();
      throw e;
    }
  }
}
