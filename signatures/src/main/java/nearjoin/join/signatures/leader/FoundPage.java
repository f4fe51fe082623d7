package nearjoin.join.signatures.leader;

import java.util.List;
import nearjoin.join.signatures.messages.FindingsPage;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.Scratch;

/** A {@link FindingsPage} as the leader keeps it, with its pairs in a {@link Scratch} file. */
record FoundPage(Pairs pairs, List<long[]> groups) {
  record Pairs(
      PackedNumbers first, PackedNumbers second, PackedNumbers overlap, PackedNumbers union) {
    static Pairs of(FindingsPage.Pairs pairs, Scratch scratch) {
      int size = pairs.size();
      PagedReader in =
          scratch.add(
              out ->
                  out.numbers(size, at -> pairs.first()[at])
                      .numbers(size, at -> pairs.second()[at])
                      .numbers(pairs.overlap())
                      .numbers(pairs.union()));
      return new Pairs(in.numbers(), in.numbers(), in.numbers(), in.numbers());
    }

    int size() {
      return first.size();
    }
  }

  static FoundPage of(FindingsPage page, Scratch scratch) {
    return new FoundPage(Pairs.of(page.pairs(), scratch), page.groups());
  }
}
