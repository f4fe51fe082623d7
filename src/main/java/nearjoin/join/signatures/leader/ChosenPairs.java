package nearjoin.join.signatures.leader;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.signatures.messages.FindingsPage;

/**
 * Some pairs of some pages. A first run has tens of millions, so they are marked where they lie,
 * and not copied.
 */
record ChosenPairs(List<FindingsPage.Pairs> pages, List<BitSet> chosen) {
  /** Judges a pair by its two versions. Many threads call it. */
  interface Test {
    boolean passes(long a, long b);
  }

  interface Sink {
    void accept(long a, long b, int overlap, int union);
  }

  static ChosenPairs allOf(List<FindingsPage.Pairs> pages) {
    List<BitSet> all = Stream.generate(BitSet::new).limit(pages.size()).toList();
    IntStream.range(0, pages.size()).forEach(at -> all.get(at).set(0, pages.get(at).size()));
    return new ChosenPairs(pages, all);
  }

  ChosenPairs and(ChosenPairs others) {
    return new ChosenPairs(
        Stream.concat(pages.stream(), others.pages.stream()).toList(),
        Stream.concat(chosen.stream(), others.chosen.stream()).toList());
  }

  ChosenPairs where(Test test) {
    return new ChosenPairs(
        pages,
        IntStream.range(0, pages.size()).parallel().mapToObj(at -> passing(at, test)).toList());
  }

  int count() {
    return Math.toIntExact(chosen.stream().mapToLong(BitSet::cardinality).sum());
  }

  void forEach(Sink sink) {
    for (int at = 0; at < pages.size(); at++) {
      FindingsPage.Pairs page = pages.get(at);
      chosen.get(at).stream()
          .forEach(
              i ->
                  sink.accept(
                      page.first()[i], page.second()[i], page.overlap()[i], page.union()[i]));
    }
  }

  /** Both of each pair's, ascending, with repeats. */
  long[] versions() {
    LongArrayList versions = new LongArrayList(Math.multiplyExact(2, count()));
    forEach((a, b, _, _) -> versions.add(a, b));
    long[] sorted = versions.toArray();
    Arrays.parallelSort(sorted);
    return sorted;
  }

  private BitSet passing(int at, Test test) {
    FindingsPage.Pairs page = pages.get(at);
    BitSet passing = new BitSet();
    chosen.get(at).stream()
        .filter(i -> test.passes(page.first()[i], page.second()[i]))
        .forEach(passing::set);
    return passing;
  }
}
