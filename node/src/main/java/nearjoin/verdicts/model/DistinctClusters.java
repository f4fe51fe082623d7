package nearjoin.verdicts.model;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Leads from a record to the clusters of three or more with it that were ever marked distinct.
 * Those can be filed under a record that no result has any more. It only grows, so views of one
 * history share it, and it reads no event until it is first asked.
 */
final class DistinctClusters {
  private static final long[] NONE = {};

  /** By a record's hash. The records that only one cluster has had share an array. */
  private final LongObjectHashMap<long[]> anchors = new LongObjectHashMap<>();

  private long serial;

  /** The anchors of those that have any of some records. */
  synchronized long[] withAnyOf(List<Subject.Name> names, VerdictView view) {
    if (view.serial() > serial) {
      view.withEventAfter(serial, DistinctClusters::marksOne)
          .filter(it -> it.size() > 2 && it.hasHad(Verdict.Finding.DISTINCT))
          .forEach(this::add);
      serial = view.serial();
    }
    LongHashSet found = new LongHashSet();
    names.forEach(it -> Arrays.stream(anchors.getOrDefault(it.hash(), NONE)).forEach(found::add));
    return found.toArray();
  }

  private static boolean marksOne(VerdictEvent event) {
    return event.size() > 2 && event.givesACluster(Verdict.Finding.DISTINCT);
  }

  private void add(SubjectHistory cluster) {
    long[] own = {cluster.anchor()};
    for (Subject.Name name : cluster.names()) {
      long record = name.hash();
      long[] known = anchors.get(record);
      anchors.put(
          record,
          known == null
              ? own
              : LongStream.concat(Arrays.stream(known), Arrays.stream(own)).distinct().toArray());
    }
  }
}
