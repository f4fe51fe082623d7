package nearjoin.results.segment;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;

/** Dead clusters, as a set of numbers for each segment's serial number. */
public final class Tombstones {
  private static final FileFormat FORMAT = new FileFormat("result tombstones", 1);

  private final SortedMap<Integer, BitSet> bySegment = new TreeMap<>();

  /** The set itself, to read or to change. */
  public BitSet of(int serial) {
    return bySegment.computeIfAbsent(serial, _ -> new BitSet());
  }

  public long count() {
    return bySegment.values().stream().mapToLong(BitSet::cardinality).sum();
  }

  /** Forgets the segments that are gone. */
  public void retain(Set<Integer> serials) {
    bySegment.keySet().retainAll(serials);
  }

  public void addAll(PagedFile file) {
    sections(file)
        .forEach(
            (serial, clusters) -> {
              BitSet dead = of(serial);
              for (int at = 0; at < clusters.size(); at++) {
                dead.set(clusters.getInt(at));
              }
            });
  }

  /** How many of a file's tombstones lie in these segments. */
  public static long count(PagedFile file, Set<Integer> serials) {
    Map<Integer, PackedNumbers> sections = sections(file);
    sections.keySet().retainAll(serials);
    return sections.values().stream().mapToLong(PackedNumbers::size).sum();
  }

  public byte[] encode() {
    bySegment.values().removeIf(BitSet::isEmpty);
    PagedWriter out = new PagedWriter(FORMAT);
    out.directory().list(bySegment.keySet(), serial -> out.directory().number(serial));
    bySegment.values().forEach(dead -> out.numbers(dead.stream().toArray()));
    return out.finish();
  }

  private static Map<Integer, PackedNumbers> sections(PagedFile file) {
    PagedReader in = file.open(FORMAT);
    Map<Integer, PackedNumbers> sections = new HashMap<>();
    in.directory().list(in.directory()::smallNumber).forEach(it -> sections.put(it, in.numbers()));
    return sections;
  }
}
