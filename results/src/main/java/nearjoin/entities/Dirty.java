package nearjoin.entities;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.results.StoredIds;
import nearjoin.results.query.Result;
import nearjoin.results.segment.IdIndex;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;
import nearjoin.results.segment.Segments;

/** Finds the clusters, entities and links from which every change of a run can be reached. */
final class Dirty {
  private final Sources sources;
  private final EntityTable before;
  private final long batchBytes;
  private final Parts parts;

  /** Records whose entities are dirty, and which of them have dirty clusters too. */
  private Names names = new Names(0);

  private final BitSet judged = new BitSet();

  Dirty(Sources sources, long batchBytes) {
    this.sources = sources;
    this.batchBytes = batchBytes;
    before = sources.table();
    parts = Parts.withErasedRecords(sources);
  }

  Parts all() {
    sources.segments().forEach(it -> parts.clusters().get(it.place()).or(it.live().toBitSet()));
    parts.links().set(0, sources.links().size());
    return new Parts(parts.clusters(), before.liveRows(), parts.links());
  }

  /** Takes the result that the table was made for. */
  Parts since(Result base, Decision decision) {
    Segments now = sources.result().segments();
    List<BitSet> arrived = now.clustersNotIn(base.segments());
    List<BitSet> gone = base.segments().clustersNotIn(now);
    List<BitSet> marked =
        base.segments().all().stream().map(it -> before.exclusions(it).clusters(it)).toList();
    cancelMoves(base.segments(), arrived, gone, marked);
    for (LiveSegment segment : now.all()) {
      BitSet dirty = parts.clusters().get(segment.place());
      dirty.or(decision.toggled(segment).clusters(segment));
      dirty.and(segment.live().toBitSet());
      dirty.or(arrived.get(segment.place()));
    }
    base.segments().all().forEach(it -> addGone(it, gone.get(it.place()), marked.get(it.place())));
    addLinks(decision.links());
    decision
        .undecidedAfter(before)
        .changedSince(before)
        .forEach(it -> add(it.office(), StoredIds.of(it.id()), false));
    flush();

    return parts;
  }

  /** One that has a verdict now stays dirty, since its new segment gains that mark. */
  private void cancelMoves(
      Segments base, List<BitSet> arrived, List<BitSet> gone, List<BitSet> marked) {
    Set<List<String>> kept =
        sources.segments().stream().map(LiveSegment::identity).collect(Collectors.toSet());
    RecordFinder dropped =
        new RecordFinder(base.all().stream().filter(it -> !kept.contains(it.identity())).toList());
    for (LiveSegment segment : sources.segments()) {
      RecordFinder ofRule = dropped.ofRule(segment.rule());
      BitSet own = arrived.get(segment.place());
      if (!own.isEmpty() && !ofRule.segments().isEmpty()) {
        new MovedClusters(segment, base, ofRule)
            .forEach(
                (cluster, home, former) -> {
                  if (!marked.get(home.place()).get(former)) {
                    own.clear(cluster);
                    gone.get(home.place()).clear(former);
                  }
                });
      }
    }
  }

  /** A verdict goes with its cluster, and may have held back the pairs of other rules too. */
  private void addGone(LiveSegment segment, BitSet clusters, BitSet marked) {
    for (int cluster : clusters.stream().toArray()) {
      for (int record : segment.clusters().members(cluster)) {
        add(
            segment.records().office(record),
            segment.records().storedId(record),
            marked.get(cluster));
      }
    }
  }

  private void addLinks(List<Link> changes) {
    Set<Link.Ends> changed = changes.stream().map(Link::ends).collect(Collectors.toSet());
    changed.stream()
        .flatMap(Link.Ends::both)
        .forEach(it -> add(it.office(), StoredIds.of(it.id()), false));
    IntStream.range(0, sources.links().size())
        .filter(it -> changed.contains(sources.links().get(it)))
        .forEach(parts.links()::set);
  }

  private void add(String office, byte[] storedId, boolean withClusters) {
    int number = sources.officeNumber(office);
    if (number >= 0) {
      int name = names.add(number, storedId, IdIndex.hash(storedId));
      if (withClusters) {
        judged.set(name);
      }
    }
    if (names.heapBytes() > batchBytes) {
      flush();
    }
  }

  private void flush() {
    sources.findRows(names, IntStream.range(0, names.size()).toArray(), parts::addRow);
    for (int rule = 0; rule < sources.ruleCount(); rule++) {
      sources.findClusters(rule, names, judged.stream().toArray(), parts::addCluster);
    }
    names = new Names(0);
    judged.clear();
  }
}
