package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.results.ResultHeap;
import nearjoin.results.StoredIds;
import nearjoin.results.segment.LiveSegment;

/**
 * Some records on the heap, with every cluster, former entity and link that has one of them. Once
 * it is complete, nothing outside it bears on their entities.
 */
final class Batch {
  static final int NONE = -1;

  /** For a name under one rule: its record there, and its place in a cluster. */
  private static final long RULE_BYTES = 24;

  private final Sources sources;
  private final Parts taken;
  private final Names names = new Names();

  /** For each rule and name, the result's number for its record. */
  private final List<IntArrayList> records;

  private final IntArrayList formerOfName = new IntArrayList();
  private final Groups clusters = new Groups();
  private final Groups formers = new Groups();
  private final Groups links = new Groups();

  /** Lists of names, each with the segment that it came from. */
  static final class Groups {
    private final LongArrayList origins = new LongArrayList();
    private final IntArrayList starts = IntArrayList.from(0);
    private final IntArrayList names = new IntArrayList();

    int count() {
      return origins.size();
    }

    int place(int group) {
      return Search.place(origins.get(group));
    }

    /** Its number in its segment. */
    int own(int group) {
      return Search.own(origins.get(group));
    }

    int[] names(int group) {
      return Arrays.copyOfRange(names.buffer, starts.get(group), starts.get(group + 1));
    }

    private void end(int place, int own) {
      origins.add(Search.at(place, own));
      starts.add(names.size());
    }
  }

  Batch(Sources sources) {
    this.sources = sources;
    taken = Parts.none(sources);
    records = Stream.generate(IntArrayList::new).limit(sources.ruleCount()).toList();
  }

  void addCluster(int place, int cluster) {
    if (take(taken.clusters().get(place), cluster)) {
      LiveSegment segment = sources.segments().get(place);
      int[] members = segment.clusters().members(cluster);
      IntArrayList ofRule = records.get(sources.ruleOf(segment));
      for (int record : members) {
        int name = add(segment.records().office(record), segment.records().storedId(record));
        ofRule.set(name, segment.firstRecord() + record);
        clusters.names.add(name);
      }
      clusters.end(place, cluster);
    }
  }

  void addFormer(int place, int row) {
    if (take(taken.rows().get(place), row)) {
      EntitySegment segment = sources.table().segments().get(place);
      for (int at = segment.firstName(row), end = segment.firstName(row + 1); at < end; at++) {
        int name = add(segment.office(at), segment.storedId(at));
        if (formerOfName.set(name, formers.count()) != NONE) {
          throw new IllegalStateException("A record is in two entities.");
        }
        formers.names.add(name);
      }
      formers.end(place, row);
    }
  }

  void addLink(int link) {
    if (take(taken.links(), link)) {
      sources
          .links()
          .get(link)
          .both()
          .forEach(it -> links.names.add(add(it.office(), StoredIds.of(it.id()))));
      links.end(0, link);
    }
  }

  /** Adds all that its records lead to. It gives up, and says so, once that takes more heap. */
  boolean complete(long mostBytes) {
    for (int from = 0, to; from < names.size() && heapBytes() <= mostBytes; from = to) {
      to = names.size();
      for (int rule = 0; rule < records.size(); rule++) {
        sources.findClusters(
            rule, names, lacking(records.get(rule), from, to), within(mostBytes, this::addCluster));
      }
      sources.findRows(names, lacking(formerOfName, from, to), within(mostBytes, this::addFormer));
      for (int name = from; name < to && !sources.links().isEmpty(); name++) {
        sources.forEachLinkOf(names, name, this::addLink);
      }
    }
    return heapBytes() <= mostBytes;
  }

  long heapBytes() {
    return names.heapBytes() + RULE_BYTES * records.size() * names.size();
  }

  Sources sources() {
    return sources;
  }

  Parts taken() {
    return taken;
  }

  Names names() {
    return names;
  }

  /** Each has its names in the order of their records. */
  Groups clusters() {
    return clusters;
  }

  LiveSegment homeOf(int cluster) {
    return sources.segments().get(clusters.place(cluster));
  }

  /** The entities of the table before. Each has its names in their order. */
  Groups formers() {
    return formers;
  }

  Groups links() {
    return links;
  }

  /** The result's number for a name under a rule, or {@link #NONE}. */
  int record(int rule, int name) {
    return records.get(rule).get(name);
  }

  /** One of the {@link #formers}, or {@link #NONE}. */
  int formerOf(int name) {
    return formerOfName.get(name);
  }

  private int add(String office, byte[] storedId) {
    int name = names.add(sources.officeNumber(office), storedId);
    if (name == formerOfName.size()) {
      ResultHeap.OF_THIS_NODE.require(heapBytes(), "The records of one entity");
      formerOfName.add(NONE);
      for (IntArrayList ofRule : records) {
        ofRule.add(NONE);
      }
    }
    return name;
  }

  private Parts.Sink within(long mostBytes, Parts.Sink add) {
    return (place, own) -> {
      if (heapBytes() <= mostBytes) {
        add.accept(place, own);
      }
    };
  }

  private static boolean take(BitSet taken, int number) {
    boolean fresh = !taken.get(number);
    taken.set(number);
    return fresh;
  }

  private static int[] lacking(IntArrayList known, int from, int to) {
    return IntStream.range(from, to).filter(name -> known.get(name) == NONE).toArray();
  }
}
