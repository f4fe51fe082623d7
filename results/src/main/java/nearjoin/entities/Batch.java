package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.results.ResultHeap;
import nearjoin.results.StoredIds;
import nearjoin.results.segment.IdIndex;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Search;

/**
 * Some records on the heap, with every cluster, former entity and link that has one of them. Once
 * it is complete, nothing outside it bears on their entities.
 */
final class Batch {
  static final int NONE = -1;

  /** For a name under one rule: its record there, and its place in a cluster. */
  private static final long RULE_BYTES = 24;

  private static final int NAMES_READ_AT_ONCE = 1 << 16;
  private static final int CLUSTERS_WORTH_MORE_CORES = 1 << 10;

  private final Sources sources;
  private final LongConsumer room;
  private final Parts taken;
  private final Names names;

  /** For each rule and name, the result's number for its record. */
  private final List<IntArrayList> records;

  private final IntArrayList formerOfName = new IntArrayList();
  private final Groups clusters = new Groups();
  private final Groups formers = new Groups();
  private final Groups links = new Groups();

  /**
   * Clusters whose names are yet to be read, where each one's will start, and a guess of their
   * heap.
   */
  private final LongArrayList unread = new LongArrayList();

  private final IntArrayList unreadStarts = IntArrayList.from(0);
  private long unreadBytes;

  /** It stays set, since a guess of the heap may have been too high. */
  private boolean leftOut;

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

  /** The room is told of all the heap that the batch needs, before it takes that. */
  Batch(Sources sources, int expectedNames, LongConsumer room) {
    this.room = room;
    names = new Names(expectedNames);
    this.sources = sources;
    taken = Parts.none(sources);
    records = Stream.generate(IntArrayList::new).limit(sources.ruleCount()).toList();
  }

  void addCluster(int place, int cluster) {
    if (take(taken.clusters().get(place), cluster)) {
      LiveSegment segment = sources.segments().get(place);
      int size = segment.clusters().size(cluster);
      unread.add(Search.at(place, cluster));
      unreadStarts.add(unreadNames() + size);
      unreadBytes += size * (sources.usualNameBytes(segment) + RULE_BYTES * records.size());
      if (unreadNames() >= NAMES_READ_AT_ONCE) {
        readClusters();
      }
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
    readClusters();
    for (int from = 0, to; from < names.size() && !leftOut; from = to) {
      to = names.size();
      for (int rule = 0; rule < records.size(); rule++) {
        sources.findClusters(
            rule, names, lacking(records.get(rule), from, to), within(mostBytes, this::addCluster));
        readClusters();
      }
      sources.findRows(names, lacking(formerOfName, from, to), within(mostBytes, this::addFormer));
      for (int name = from; name < to && !sources.links().isEmpty(); name++) {
        sources.forEachLinkOf(names, name, this::addLink);
      }
    }
    return !leftOut;
  }

  long heapBytes() {
    return unreadBytes + names.heapBytes() + RULE_BYTES * records.size() * names.size();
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

  /**
   * Nearly every read misses the processor's cache, so all cores read, and one numbers the names.
   */
  private void readClusters() {
    requireRoom();
    int[] numbers = new int[unreadNames()];
    int[] offices = new int[numbers.length];
    byte[][] ids = new byte[numbers.length][];
    long[] hashes = new long[numbers.length];
    IntStream all = IntStream.range(0, unread.size());
    (unread.size() < CLUSTERS_WORTH_MORE_CORES ? all : all.parallel())
        .forEach(
            cluster -> {
              LiveSegment home = sources.segments().get(Search.place(unread.get(cluster)));
              int at = unreadStarts.get(cluster);
              for (int record : home.clusters().members(Search.own(unread.get(cluster)))) {
                numbers[at] = home.firstRecord() + record;
                offices[at] = sources.officeNumber(home, record);
                ids[at] = home.records().storedId(record);
                hashes[at] = IdIndex.hash(ids[at]);
                at++;
              }
            });
    for (int cluster = 0; cluster < unread.size(); cluster++) {
      int place = Search.place(unread.get(cluster));
      IntArrayList ofRule = records.get(sources.ruleOf(sources.segments().get(place)));
      for (int at = unreadStarts.get(cluster); at < unreadStarts.get(cluster + 1); at++) {
        int name = add(offices[at], ids[at], hashes[at]);
        ofRule.set(name, numbers[at]);
        clusters.names.add(name);
      }
      clusters.end(place, Search.own(unread.get(cluster)));
    }
    unread.clear();
    unreadStarts.resize(1);
    unreadBytes = 0;
  }

  private int unreadNames() {
    return unreadStarts.get(unreadStarts.size() - 1);
  }

  private void requireRoom() {
    ResultHeap.OF_THIS_NODE.require(heapBytes(), "The records of one entity");
    room.accept(heapBytes());
  }

  private int add(String office, byte[] storedId) {
    requireRoom();
    return add(sources.officeNumber(office), storedId, IdIndex.hash(storedId));
  }

  private int add(int office, byte[] storedId, long idHash) {
    int name = names.add(office, storedId, idHash);
    if (name == formerOfName.size()) {
      formerOfName.add(NONE);
      for (IntArrayList ofRule : records) {
        ofRule.add(NONE);
      }
    }
    return name;
  }

  private Parts.Sink within(long mostBytes, Parts.Sink add) {
    return (place, own) -> {
      leftOut |= heapBytes() > mostBytes;
      if (!leftOut) {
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
