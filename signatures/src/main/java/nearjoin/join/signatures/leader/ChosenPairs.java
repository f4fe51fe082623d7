package nearjoin.join.signatures.leader;

import com.carrotsearch.hppc.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.shared.VersionId;
import nearjoin.results.ListedPairs;
import nearjoin.results.NumberColumn;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;

/**
 * Some pairs of some pages. A first run has tens of millions, so they are marked where they lie,
 * and not copied.
 */
record ChosenPairs(List<FoundPage.Pairs> pages, List<BitSet> chosen) {
  private static final int PAGES_AT_ONCE = 64;

  /** Judges a pair by its two versions. Many threads call it. */
  interface Test {
    boolean passes(long a, long b);
  }

  interface Sink {
    void accept(long a, long b, int overlap, int union);
  }

  static ChosenPairs allOf(List<FoundPage.Pairs> pages) {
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
    IntStream.range(0, pages.size()).forEach(at -> forEach(at, sink));
  }

  /** For each office, the names that are in a pair, ascending. */
  List<NumberColumn> names(int offices) {
    List<NumberColumn> byPage =
        IntStream.range(0, pages.size())
            .parallel()
            .mapToObj(at -> NumberColumn.ascending(ends(at)))
            .toList();
    return IntStream.range(0, offices).parallel().mapToObj(it -> namesOf(it, byPage)).toList();
  }

  /** Looks up the versions of a few pages at a time, side by side. */
  ListedPairs listed(RecordTable records, LongToIntFunction recordOf) {
    ListedPairs.Builder listed = new ListedPairs.Builder(records);
    for (int from = 0; from < pages.size(); from += PAGES_AT_ONCE) {
      IntStream.range(from, Math.min(pages.size(), from + PAGES_AT_ONCE))
          .parallel()
          .mapToObj(
              at -> {
                PairTable.Builder page = new PairTable.Builder();
                forEach(
                    at,
                    (a, b, overlap, union) ->
                        page.accept(
                            recordOf.applyAsInt(a), recordOf.applyAsInt(b), overlap, union));
                return page.build();
              })
          .toList()
          .forEach(page -> page.forEach(listed::add));
    }
    return listed.build();
  }

  private void forEach(int at, Sink sink) {
    FoundPage.Pairs page = pages.get(at);
    chosen.get(at).stream()
        .forEach(
            i ->
                sink.accept(
                    page.first().get(i),
                    page.second().get(i),
                    page.overlap().getInt(i),
                    page.union().getInt(i)));
  }

  private long[] ends(int at) {
    LongArrayList versions = new LongArrayList(2 * chosen.get(at).cardinality());
    forEach(at, (a, b, _, _) -> versions.add(a, b));
    return versions.toArray();
  }

  private static NumberColumn namesOf(int office, List<NumberColumn> byPage) {
    long first = VersionId.of(office, 0);
    long end = VersionId.of(office + 1, 0);
    long[] names =
        new long
            [byPage.stream().mapToInt(it -> it.firstAtLeast(end) - it.firstAtLeast(first)).sum()];
    int next = 0;
    for (NumberColumn page : byPage) {
      for (int at = page.firstAtLeast(first), to = page.firstAtLeast(end); at < to; at++) {
        names[next++] = VersionId.sequence(page.get(at));
      }
    }
    return NumberColumn.ascending(names);
  }

  private BitSet passing(int at, Test test) {
    FoundPage.Pairs page = pages.get(at);
    BitSet passing = new BitSet();
    chosen.get(at).stream()
        .filter(i -> test.passes(page.first().get(i), page.second().get(i)))
        .forEach(passing::set);
    return passing;
  }
}
