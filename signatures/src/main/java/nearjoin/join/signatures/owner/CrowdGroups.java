package nearjoin.join.signatures.owner;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Components;
import nearjoin.join.signatures.cell.SignatureTable;

/**
 * The signatures that are still crowded after the last step. Each connected group of them belongs
 * in one block of the result. The leader is told only what it does not know yet, so a night's one
 * more member costs two names.
 *
 * <p>Each map below takes a member to a label that its whole class shares.
 */
final class CrowdGroups {
  /** In four maps, and in the copies that {@link #connect} makes. */
  static final long MEMBER_BYTES = 360;

  /** The members that pairs in doubt connect. */
  private final LongLongHashMap connected = new LongLongHashMap();

  /** The members that the base run has in one block. */
  private final LongLongHashMap published = new LongLongHashMap();

  /** Those that the base run and the findings since then put together. */
  private final LongLongHashMap reported = new LongLongHashMap();

  private final LongLongHashMap names = new LongLongHashMap();
  private boolean changed = true;

  long heapBytes() {
    return MEMBER_BYTES * Math.max(connected.size(), names.size());
  }

  void connect(SignatureTable table, long[] newlyCrowded, long searchBytes)
      throws InterruptedException {
    long[] known = edgesOf(connected);
    Components all = componentsOf(connected, List.of());
    long[] edges = table.connectCrowded(newlyCrowded, known, searchBytes);
    for (int i = 0; i < edges.length; i += 2) {
      all.join(edges[i], edges[i + 1]);
    }
    relabel(
        connected,
        LongStream.concat(Arrays.stream(connected.keys().toArray()), Arrays.stream(edges)),
        all);
    changed = true;
  }

  void name(long id, long name) {
    names.put(id, name);
    changed = true;
  }

  long nameOf(long id) {
    return names.get(id);
  }

  /** For each group of which the leader knows several parts, one named member of each part. */
  List<long[]> takeNews() {
    if (!changed) {
      return List.of();
    }
    changed = false;
    Map<Long, LongLongHashMap> partsByGroup = new TreeMap<>();
    for (long id : connected.keys().toArray()) {
      if (names.containsKey(id)) {
        partsByGroup
            .computeIfAbsent(connected.get(id), _ -> new LongLongHashMap())
            .putIfAbsent(reported.getOrDefault(id, id), id);
      }
    }
    List<long[]> news =
        partsByGroup.values().stream()
            .filter(parts -> parts.size() > 1)
            .map(parts -> parts.values().toArray())
            .toList();
    merge(reported, news, _ -> true);
    return news;
  }

  /** A run is published that holds these groups, or their members that were born by then. */
  void publish(List<long[]> groups, LongPredicate born) {
    merge(published, groups, born);
  }

  /** The published run was made from other findings than this owner's. */
  void forgetPublished() {
    published.clear();
  }

  /** The leader's copy of the findings begins again, and these signatures are gone. */
  void restart(LongPredicate gone) {
    Stream.of(connected, published, names).forEach(map -> LongMaps.removeKeys(map, gone));
    reported.clear();
    reported.putAll(published);
    changed = true;
  }

  void write(ByteWriter out) {
    Stream.of(connected, published, reported, names).forEach(map -> LongMaps.write(map, out));
  }

  void read(ByteReader in) {
    Stream.of(connected, published, reported, names).forEach(map -> LongMaps.read(in, map));
  }

  private static void merge(LongLongHashMap classes, List<long[]> groups, LongPredicate wanted) {
    LongStream members =
        LongStream.concat(
            Arrays.stream(classes.keys().toArray()), groups.stream().flatMapToLong(Arrays::stream));
    relabel(classes, members.filter(wanted), componentsOf(classes, groups));
  }

  /** A label is always a member's id, so no other class can come to have it. */
  private static void relabel(LongLongHashMap classes, LongStream members, Components all) {
    LongLongHashMap labelOfRoot = new LongLongHashMap();
    members.forEach(
        id -> {
          labelOfRoot.putIfAbsent(all.root(id), id);
          classes.put(id, labelOfRoot.get(all.root(id)));
        });
  }

  private static Components componentsOf(LongLongHashMap classes, List<long[]> groups) {
    Components all = new Components();
    classes.forEach((LongLongProcedure) all::join);
    groups.forEach(group -> Arrays.stream(group).forEach(id -> all.join(group[0], id)));
    return all;
  }

  private static long[] edgesOf(LongLongHashMap classes) {
    LongArrayList edges = new LongArrayList(2 * classes.size());
    classes.forEach((LongLongProcedure) edges::add);
    return edges.toArray();
  }
}
