package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;

/** Reads versions by their lasting names, from whichever kept cut has them. */
record VersionReader(Snapshots store, Lineage lineage, Aliases aliases) {
  /** In the order of the ascending, distinct names. */
  List<Version> read(long[] names) {
    long[] sequences = aliases.newestOf(names);
    LongObjectHashMap<Version> found = new LongObjectHashMap<>(names.length);
    for (Lineage.Entry entry : lineage.entries().reversed()) {
      long[] missing =
          Arrays.stream(sequences).filter(it -> !found.containsKey(it)).sorted().toArray();
      if (missing.length > 0) {
        store
            .at(entry.cut().position())
            .read(missing, version -> found.put(version.sequence(), version));
      }
    }
    if (found.size() < names.length) {
      throw new NearjoinException(
          ErrorCode.DAMAGED, "A version is alive at none of the office's cuts.");
    }
    return Arrays.stream(sequences).mapToObj(found::get).toList();
  }
}
