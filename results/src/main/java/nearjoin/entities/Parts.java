package nearjoin.entities;

import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Some of the clusters, entities and links of {@link Sources}, by their segments' places. */
record Parts(List<BitSet> clusters, List<BitSet> rows, BitSet links) {
  /** Takes one, by its segment's place and its number there. */
  interface Sink {
    void accept(int place, int own);
  }

  static Parts none(Sources sources) {
    return new Parts(
        Stream.generate(BitSet::new).limit(sources.segments().size()).toList(),
        Stream.generate(BitSet::new).limit(sources.table().segments().size()).toList(),
        new BitSet());
  }

  /** The entities that an erasure has changed since their run. */
  static Parts withErasedRecords(Sources sources) {
    Parts parts = none(sources);
    for (long number : sources.table().manifest().stale()) {
      sources
          .table()
          .findRow(it -> it.row(number))
          .ifPresent(it -> parts.addRow(it.place(), it.row()));
    }
    return parts;
  }

  void addCluster(int place, int cluster) {
    clusters.get(place).set(cluster);
  }

  void addRow(int place, int row) {
    rows.get(place).set(row);
  }

  boolean isEmpty() {
    return sets().stream().allMatch(BitSet::isEmpty);
  }

  void removeAll(Parts others) {
    Iterator<BitSet> theirs = others.sets().iterator();
    sets().forEach(it -> it.andNot(theirs.next()));
  }

  private List<BitSet> sets() {
    return Stream.of(clusters, rows, List.of(links)).flatMap(List::stream).toList();
  }
}
