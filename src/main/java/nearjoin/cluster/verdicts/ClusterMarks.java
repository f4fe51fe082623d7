package nearjoin.cluster.verdicts;

import com.carrotsearch.hppc.IntHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;

/**
 * For each segment, which of its clusters have which {@link Mark}. Finding that out reads all the
 * segment's ids, so it is kept from run to run, and corrected for the events since.
 */
final class ClusterMarks {
  /** Following one event takes about as long as reading this many ids. */
  private static final int RECORDS_FOR_AN_EVENT = 32;

  private final Map<Key, Marks> bySegment = new ConcurrentHashMap<>();

  /** Whether a verdict holds depends on the offices' incarnations too. */
  private record Key(String segment, String rule, Map<String, Integer> incarnations) {}

  BitSet having(VerdictReader reader, LiveSegment segment, Predicate<Mark> wanted) {
    Map<String, Integer> incarnations = new HashMap<>();
    reader
        .run()
        .report()
        .cutoffs()
        .forEach((office, cutoff) -> incarnations.put(office, cutoff.incarnation()));
    incarnations.values().removeIf(incarnation -> incarnation == 0);
    return bySegment
        .computeIfAbsent(
            new Key(segment.item().segment(), segment.rule(), incarnations), _ -> new Marks())
        .having(reader, segment, wanted);
  }

  void forgetAllBut(Set<String> segments) {
    bySegment.keySet().removeIf(key -> !segments.contains(key.segment()));
  }

  private static final class Marks {
    /** Marks with no assignee are few and common. The others may be many, so they have no bits. */
    private final Map<Mark, BitSet> unassigned = new HashMap<>();

    private final Map<Mark, IntHashSet> assigned = new HashMap<>();

    /** The clusters whose marks are right. An earlier run has more of them alive. */
    private final BitSet known = new BitSet();

    private long serial;

    synchronized BitSet having(VerdictReader reader, LiveSegment segment, Predicate<Mark> wanted) {
      BitSet live = segment.live().toBitSet();
      long events = reader.view().serial() - serial;
      if (events > segment.records().size() / RECORDS_FOR_AN_EVENT) {
        known.clear();
      } else if (events > 0 && !known.isEmpty()) {
        known.and(live);
        reader.view().changedAfter(serial).forEach(history -> note(reader, segment, history));
      }
      serial = Math.max(serial, reader.view().serial());
      live.andNot(known);
      if (!live.isEmpty()) {
        unassigned.values().forEach(clusters -> clusters.andNot(live));
        assigned.values().forEach(clusters -> clusters.removeAll(live::get));
        reader.view().within(segment, live).forEach(history -> note(reader, segment, history));
        // What an older view found would miss the events since.
        known.or(events < 0 ? new BitSet() : live);
      }
      BitSet chosen = new BitSet();
      unassigned.keySet().stream().filter(wanted).map(unassigned::get).forEach(chosen::or);
      assigned.keySet().stream()
          .filter(wanted)
          .map(assigned::get)
          .flatMapToInt(it -> Arrays.stream(it.toArray()))
          .forEach(chosen::set);
      return chosen;
    }

    private void note(VerdictReader reader, LiveSegment segment, VerdictHistory history) {
      Subject subject = reader.run().find(history, new RecordFinder(List.of(segment))).orElse(null);
      int cluster =
          subject == null
              ? -1
              : segment.clusters().of(subject.records()[0] - segment.firstRecord());
      if (subject == null || segment.clusters().size(cluster) != subject.records().length) {
        return;
      }
      unassigned.values().forEach(clusters -> clusters.clear(cluster));
      assigned.values().forEach(clusters -> clusters.remove(cluster));
      Verdict verdict = history.on(subject);
      if (verdict != null && verdict.assignee() == null) {
        unassigned
            .computeIfAbsent(new Mark(verdict.finding(), null), _ -> new BitSet())
            .set(cluster);
      } else if (verdict != null) {
        assigned
            .computeIfAbsent(new Mark(verdict.finding(), verdict.assignee()), _ -> new IntHashSet())
            .add(cluster);
      }
    }
  }
}
