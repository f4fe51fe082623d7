package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Search;

/** Which two records of a batch were judged distinct, under any rule. */
final class Separations {
  private final Batch batch;
  private final Sources sources;
  private final IntPredicate sees;

  /** The names that have a part in such a verdict. */
  private final BitSet judged = new BitSet();

  private final List<Group> distinctGroups = new ArrayList<>();
  private final List<int[]> distinctPairs = new ArrayList<>();

  /** A distinct cluster, or part of one. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Group(int rule, int[] names) {}

  /** Takes two names. */
  interface Sink {
    /** Returns whether it wants more of the same entity. */
    boolean accept(int a, int b);
  }

  /** Takes the names whose pairs, links and verdicts the reader may see. */
  Separations(Batch batch, IntPredicate sees) {
    this.batch = batch;
    this.sees = sees;
    sources = batch.sources();
    for (int cluster = 0; cluster < batch.clusters().count(); cluster++) {
      if (!sources.exclusions(batch.homeOf(cluster)).isEmpty()) {
        note(cluster);
      }
    }
  }

  boolean shows(int name) {
    return sees.test(name);
  }

  /** Whether the reader may see what is between two names. */
  boolean shows(int a, int b) {
    return shows(a) || shows(b);
  }

  /** False if a cluster of these names has no pair that is judged distinct, or hidden. */
  boolean mayPartAnyOf(int[] names) {
    int inVerdicts = 0;
    int hidden = 0;
    for (int name : names) {
      inVerdicts += judged.get(name) ? 1 : 0;
      hidden += shows(name) ? 0 : 1;
    }
    return inVerdicts > 1 || hidden > 1;
  }

  boolean isJudged(int name) {
    return judged.get(name);
  }

  boolean parts(int a, int b) {
    for (int rule = 0; rule < sources.ruleCount() && judged.get(a) && judged.get(b); rule++) {
      if (partsRecords(batch.record(rule, a), batch.record(rule, b))) {
        return true;
      }
    }
    return false;
  }

  /** The large distinct clusters and parts that have a name. It has no pair within any. */
  Set<Long> largeGroupsOf(int name) {
    Set<Long> groups = new HashSet<>();
    for (int rule = 0; rule < sources.ruleCount() && judged.get(name); rule++) {
      int record = batch.record(rule, name);
      if (record != Batch.NONE) {
        LiveSegment home = sources.result().segments().ofRecord(record);
        int cluster = home.clusters().of(record - home.firstRecord());
        if (isLarge(home, cluster) && sources.exclusions(home).isDistinct(cluster)) {
          groups.add(Search.at(home.firstCluster() + cluster, 0));
        }
        sources
            .exclusions(home)
            .partsOf(record - home.firstRecord())
            .filter(Exclusions::isOfLargePart)
            .forEach(label -> groups.add(Search.at(home.firstCluster() + cluster, label)));
      }
    }
    return Set.copyOf(groups);
  }

  /** Reports those that are connected all the same. Several rules may report the same two. */
  void forEachConflict(int[] roots, Sink sink) {
    for (int[] pair : distinctPairs) {
      if (roots[pair[0]] == roots[pair[1]] && shows(pair[0], pair[1])) {
        var _ = sink.accept(pair[0], pair[1]);
      }
    }
    for (Group group : distinctGroups) {
      int[] names = IndirectSort.mergesort(group.names.clone(), (a, b) -> roots[a] - roots[b]);
      for (int from = 0, to = 0; from < names.length; from = to) {
        while (to < names.length && roots[names[to]] == roots[names[from]]) {
          to++;
        }
        reportAmong(Arrays.copyOfRange(names, from, to), group.rule, sink);
      }
    }
  }

  private void reportAmong(int[] names, int rule, Sink sink) {
    for (int a = 0; a < names.length; a++) {
      // Each two are reported from the first of them that is shown.
      for (int b = 0; b < names.length && shows(names[a]); b++) {
        if ((b > a || !shows(names[b]))
            && partsRecords(batch.record(rule, names[a]), batch.record(rule, names[b]))
            && !sink.accept(names[a], names[b])) {
          return;
        }
      }
    }
  }

  private void note(int cluster) {
    LiveSegment home = batch.homeOf(cluster);
    Exclusions marks = sources.exclusions(home);
    int own = batch.clusters().own(cluster);
    int[] names = batch.clusters().names(cluster);
    if (marks.isDistinct(own)) {
      addGroup(home, names);
    }
    // A cluster of two is its pair, and has no other mark.
    int[] members = names.length > 2 ? home.clusters().members(own) : new int[0];
    Map<Integer, IntArrayList> parts = new TreeMap<>();
    for (int at = 0; at < members.length; at++) {
      for (int label : marks.partsOf(members[at]).toArray()) {
        parts.computeIfAbsent(label, _ -> new IntArrayList()).add(names[at]);
      }
      for (int partner : marks.distinctAfter(members[at]).toArray()) {
        int other = names[Arrays.binarySearch(members, partner)];
        distinctPairs.add(new int[] {names[at], other});
        judged.set(names[at]);
        judged.set(other);
      }
    }
    parts.values().forEach(it -> addGroup(home, it.toArray()));
  }

  private void addGroup(LiveSegment home, int[] names) {
    distinctGroups.add(new Group(sources.ruleOf(home), names));
    Arrays.stream(names).forEach(judged::set);
  }

  /** Takes the result's numbers under one rule. */
  private boolean partsRecords(int first, int second) {
    if (first == Batch.NONE || second == Batch.NONE) {
      return false;
    }
    LiveSegment home = sources.result().segments().ofRecord(first);
    Exclusions marks = sources.exclusions(home);
    int a = first - home.firstRecord();
    int b = second - home.firstRecord();
    int cluster = home.clusters().of(a);
    if (!home.has(second) || home.clusters().of(b) != cluster) {
      return false;
    }
    if (home.clusters().size(cluster) == 2) {
      return marks.isDistinct(cluster);
    }
    boolean large =
        marks.isDistinct(cluster)
            ? isLarge(home, cluster)
            : marks
                .partsOf(a)
                .anyMatch(label -> Exclusions.isOfLargePart(label) && marks.isInPart(b, label));
    return marks.covers(cluster, a, b)
        && (large || sources.result().score(first, second).isPresent());
  }

  private static boolean isLarge(LiveSegment home, int cluster) {
    return home.clusters().size(cluster) > Exclusions.LARGEST_PARTED_BY_PAIRS;
  }
}
