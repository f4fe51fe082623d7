package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;

/**
 * Reads versions by their lasting names, from whichever kept cut has them. It holds one at a time,
 * since the records of a request may be far larger than the heap.
 */
record VersionReader(Snapshots store, Lineage lineage, ManifestFolder files) {
  private static final int NAMES_AT_ONCE = 1024;

  /**
   * Gives each version with its index among the ascending, distinct names, roughly in their order.
   *
   * @param wanted of an index. The reading may end once it is false
   */
  void read(long[] names, IntPredicate wanted, ObjIntConsumer<Version> action) {
    long[] sequences = Aliases.newestOf(names, files.get(lineage.aliases()));
    for (int from = 0; from < names.length && wanted.test(from); from += NAMES_AT_ONCE) {
      LongIntHashMap missing = new LongIntHashMap(NAMES_AT_ONCE);
      for (int at = from; at < Math.min(names.length, from + NAMES_AT_ONCE); at++) {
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
