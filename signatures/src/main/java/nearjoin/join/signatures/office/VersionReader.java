package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;

/**
 * Reads versions by their lasting names, from whichever kept cut has them. A thread holds one at a
 * time, since the records of a request may be far larger than the heap.
 */
record VersionReader(Snapshots store, Lineage lineage, ManifestFolder files) {
  /** Enough to repay opening the store. */
  private static final int NAMES_AT_ONCE = 512;

  /** The largest record takes a good part of this, once it is tokenised. */
  private static final long HEAP_FOR_A_THREAD = 128 << 20;

  /** With more, the round trip and the coding of the message would set the time. */
  private static final int MOST_THREADS =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_FOR_A_THREAD,
          1,
          Math.min(4, Runtime.getRuntime().availableProcessors()));

  /**
   * Gives each version with its index among the ascending, distinct names, roughly in their order.
   *
   * @param wanted of an index. The reading may end once it is false
   */
  void read(long[] names, IntPredicate wanted, ObjIntConsumer<Version> action) {
    read(newestOf(names), new AtomicInteger(), wanted, action);
  }

  /**
   * The same on several threads, each with an action of its own. All have ended when it returns or
   * throws.
   */
  void readSideBySide(
      long[] names, IntPredicate wanted, Supplier<ObjIntConsumer<Version>> actions) {
    long[] sequences = newestOf(names);
    AtomicInteger taken = new AtomicInteger();
    List<ForkJoinTask<?>> threads = new ArrayList<>();
    while (threads.size() < Math.min(MOST_THREADS, Math.ceilDiv(names.length, NAMES_AT_ONCE))) {
      threads.add(ForkJoinTask.adapt(() -> read(sequences, taken, wanted, actions.get())).fork());
    }
    threads.reversed().forEach(ForkJoinTask::quietlyJoin);
    threads.forEach(Parallel::throwIfFailed);
  }

  private long[] newestOf(long[] names) {
    return lineage.aliases().newestOf(names, files);
  }

  private void read(
      long[] sequences, AtomicInteger taken, IntPredicate wanted, ObjIntConsumer<Version> action) {
    for (int from = taken.getAndAdd(NAMES_AT_ONCE);
        from < sequences.length && wanted.test(from);
        from = taken.getAndAdd(NAMES_AT_ONCE)) {
      LongIntHashMap missing = new LongIntHashMap(NAMES_AT_ONCE);
      for (int at = from; at < Math.min(sequences.length, from + NAMES_AT_ONCE); at++) {
        missing.put(sequences[at], at);
      }
      read(missing, action);
    }
  }

  private void read(LongIntHashMap missing, ObjIntConsumer<Version> action) {
    for (Lineage.Entry entry : lineage.entries().reversed()) {
      long[] sequences = missing.keys().toArray();
      Arrays.sort(sequences);
      if (sequences.length > 0) {
        store
            .at(entry.cut().position())
            .read(sequences, version -> action.accept(version, missing.remove(version.sequence())));
      }
    }
    if (!missing.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.DAMAGED, "A version is alive at none of the office's cuts.");
    }
  }
}
