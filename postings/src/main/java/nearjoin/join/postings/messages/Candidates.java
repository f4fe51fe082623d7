package nearjoin.join.postings.messages;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Components;

/**
 * What the filters could not refute: single pairs, and disjoint groups that stand for all theirs.
 *
 * @param names the {@link VersionId} in any pair, ascending
 * @param pairs ascending, each as {@code first * names.length + second}
 */
public record Candidates(long[] names, long[] pairs, List<long[]> groups) {
  public static Candidates ofGroups(List<long[]> groups) {
    return new Candidates(new long[0], new long[0], groups);
  }

  /** The index in {@link #names} of one end of a pair. */
  public int first(int pair) {
    return (int) (pairs[pair] / names.length);
  }

  public int second(int pair) {
    return (int) (pairs[pair] % names.length);
  }

  /** Gives the names of each pair, the lower first. */
  public void forEachPair(LongLongProcedure consumer) {
    for (int pair = 0; pair < pairs.length; pair++) {
      consumer.apply(names[first(pair)], names[second(pair)]);
    }
  }

  /** The tallies of any division of these candidates add up to this one. */
  public CountAndChecksum tally() {
    CountAndChecksum tally = new CountAndChecksum();
    forEachPair((a, b) -> tally.add(a * 31 + b));
    groups.forEach(group -> Arrays.stream(group).forEach(name -> tally.add(name * 37 + group[0])));
    return tally;
  }

  public void write(ByteWriter out) {
    out.ascending(names).ascending(pairs).list(groups, out::ascending);
  }

  public static Candidates read(ByteReader in) {
    Candidates read = new Candidates(in.ascending(), in.ascending(), in.list(in::ascending));
    long possiblePairs = (long) read.names.length * read.names.length;
    if (Arrays.stream(read.pairs).anyMatch(pair -> pair >= possiblePairs)) {
      throw ByteReader.malformed("a candidate pair of unnamed records");
    }
    return read;
  }

  /** Sorts the array that it is given, and boxes nothing. */
  public static long[] sortedDistinct(long[] values) {
    Arrays.sort(values);
    return IntStream.range(0, values.length)
        .filter(at -> at == 0 || values[at] != values[at - 1])
        .mapToLong(at -> values[at])
        .toArray();
  }

  /** Merges groups that share a record, and drops repeated pairs and those within a group. */
  public static final class Builder {
    private final LongArrayList ends = new LongArrayList();
    private final Components groups = new Components();

    public void addPair(long a, long b) {
      ends.add(Math.min(a, b), Math.max(a, b));
    }

    /** With repeats. */
    public int addedPairs() {
      return ends.size() / 2;
    }

    public void addGroup(long... members) {
      for (long member : members) {
        groups.join(members[0], member);
      }
    }

    public Candidates build() {
      LongArrayList loose = new LongArrayList();
      for (int i = 0; i < ends.size(); i += 2) {
        if (groups.root(ends.get(i)) != groups.root(ends.get(i + 1))) {
          loose.add(ends.get(i), ends.get(i + 1));
        }
      }
      long[] names = sortedDistinct(loose.toArray());
      LongArrayList pairs = new LongArrayList();
      for (int i = 0; i < loose.size(); i += 2) {
        long first = Arrays.binarySearch(names, loose.get(i));
        pairs.add(first * names.length + Arrays.binarySearch(names, loose.get(i + 1)));
      }
      return new Candidates(names, sortedDistinct(pairs.toArray()), groups.list());
    }
  }
}
