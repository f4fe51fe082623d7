package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayDeque;
import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import nearjoin.results.DisjointSets;
import nearjoin.results.segment.Buckets;

/**
 * The groups of a batch's records that its pairs and links connect.
 *
 * @param roots for each name, the first name of its group
 * @param byRoot the names
 */
@SuppressWarnings("ArrayRecordComponent")
record Components(int[] roots, Buckets byRoot) {
  static Components of(Batch batch, Separations separations, List<int[]> ties) {
    DisjointSets sets = new DisjointSets(batch.names().size());
    BitSet reached = new BitSet();
    // With its last bit set, it does not search for that whenever another is cleared.
    reached.set(batch.names().size());
    for (int cluster = 0; cluster < batch.clusters().count(); cluster++) {
      int[] names = batch.clusters().names(cluster);
      if (names.length == 2) {
        if (separations.shows(names[0], names[1]) && !separations.parts(names[0], names[1])) {
          sets.join(names[0], names[1]);
        }
      } else if (separations.mayPartAnyOf(names)) {
        joinAlong(new ClusterWalk(batch, separations, cluster), names, reached, sets);
      } else {
        for (int name : names) {
          sets.join(names[0], name);
        }
      }
    }
    for (int link = 0; link < batch.links().count(); link++) {
      int[] ends = batch.links().names(link);
      if (separations.shows(ends[0], ends[1])) {
        sets.join(ends[0], ends[1]);
      }
    }
    ties.forEach(names -> joinUnlessParted(names, separations, sets));
    int[] roots = sets.roots();
    return new Components(roots, Buckets.of(roots.length, roots.length, name -> roots[name]));
  }

  /** It is 0 for a name that is no root. */
  int size(int root) {
    return byRoot.starts()[root + 1] - byRoot.starts()[root];
  }

  int[] names(int root) {
    return Arrays.copyOfRange(byRoot.items(), byRoot.starts()[root], byRoot.starts()[root + 1]);
  }

  boolean isAlone(int name) {
    return size(roots[name]) < 2;
  }

  private static void joinUnlessParted(int[] names, Separations separations, DisjointSets sets) {
    IntArrayList judged = new IntArrayList();
    for (int name : names) {
      if (!separations.isJudged(name)) {
        sets.join(names[0], name);
      } else if (Arrays.stream(judged.toArray()).noneMatch(it -> separations.parts(it, name))) {
        judged.add(name);
        sets.join(names[0], name);
      }
    }
  }

  private static void joinAlong(ClusterWalk walk, int[] names, BitSet reached, DisjointSets sets) {
    IntArrayDeque queue = new IntArrayDeque();
    for (int start : names) {
      if (!reached.get(start)) {
        reached.set(start);
        queue.addLast(start);
      }
      while (!queue.isEmpty()) {
        int name = queue.removeFirst();
        sets.join(start, name);
        walk.reachFrom(name, reached, queue::addLast);
      }
    }
    Arrays.stream(names).forEach(reached::clear);
  }
}
