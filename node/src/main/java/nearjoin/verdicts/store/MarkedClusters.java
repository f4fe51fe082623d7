package nearjoin.verdicts.store;

import com.carrotsearch.hppc.IntHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.model.Verdict;

/** Which of a segment's clusters have which {@link Mark}. */
final class MarkedClusters {
  /** Marks with no assignee are few and common. The others may be many, so they have no bits. */
  private final Map<Mark, BitSet> unassigned = new HashMap<>();

  private final Map<Mark, IntHashSet> assigned = new HashMap<>();

  static MarkedClusters read(ByteReader in) {
    MarkedClusters marks = new MarkedClusters();
    for (int left = in.count(); left > 0; left--) {
      marks.unassigned.put(Mark.read(in), BitSet.valueOf(in.bytes()));
    }
    for (int left = in.count(); left > 0; left--) {
      marks.assigned.put(
          Mark.read(in),
          IntHashSet.from(Arrays.stream(in.ascending()).mapToInt(Math::toIntExact).toArray()));
    }
    return marks;
  }

  void write(ByteWriter out) {
    out.list(
        unassigned.entrySet(), it -> it.getKey().write(out).bytes(it.getValue().toByteArray()));
    out.list(
        assigned.entrySet(),
        it ->
            it.getKey()
                .write(out)
                .ascending(
                    Arrays.stream(it.getValue().toArray()).asLongStream().sorted().toArray()));
  }

  /** A copy in which these clusters have no mark. */
  MarkedClusters without(BitSet clusters) {
    MarkedClusters copy = new MarkedClusters();
    unassigned.forEach((mark, marked) -> copy.unassigned.put(mark, (BitSet) marked.clone()));
    copy.unassigned.values().forEach(marked -> marked.andNot(clusters));
    assigned.forEach((mark, marked) -> copy.assigned.put(mark, marked.clone()));
    copy.assigned.values().forEach(marked -> marked.removeAll(clusters::get));
    return copy;
  }

  /** The cluster has no mark yet. */
  void add(int cluster, Standing standing) {
    Verdict verdict = standing.verdict();
    Mark mark = new Mark(standing.ruling(), verdict == null ? null : verdict.assignee());
    if (mark.assignee() == null) {
      unassigned.computeIfAbsent(mark, _ -> new BitSet()).set(cluster);
    } else {
      assigned.computeIfAbsent(mark, _ -> new IntHashSet()).add(cluster);
    }
  }

  Ruling rulingOf(int cluster) {
    return Stream.concat(
            unassigned.entrySet().stream()
                .filter(it -> it.getValue().get(cluster))
                .map(Map.Entry::getKey),
            assigned.entrySet().stream()
                .filter(it -> it.getValue().contains(cluster))
                .map(Map.Entry::getKey))
        .map(Mark::ruling)
        .findAny()
        .orElse(Ruling.NONE);
  }

  BitSet having(Predicate<Mark> wanted) {
    BitSet chosen = new BitSet();
    unassigned.keySet().stream().filter(wanted).map(unassigned::get).forEach(chosen::or);
    assigned.keySet().stream()
        .filter(wanted)
        .map(assigned::get)
        .flatMapToInt(it -> Arrays.stream(it.toArray()))
        .forEach(chosen::set);
    return chosen;
  }
}
