package nearjoin.results.query;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.PairSink;
import nearjoin.results.Score;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.BlockCounter;
import nearjoin.results.blocks.BlockExpander;
import nearjoin.results.blocks.TokenSets;
import nearjoin.results.segment.LiveSegment;

/** A block of a segment, read with the result's numbers for its records. */
record ResultBlock(LiveSegment home, Block block, Threshold threshold) {
  int size() {
    return block.size();
  }

  TokenSets sets() {
    return block.sets();
  }

  int record(int member) {
    return home.firstRecord() + block.records()[member];
  }

  int memberOf(int record) {
    return block.memberOf(record - home.firstRecord());
  }

  BlockExpander expander() {
    return new BlockExpander(block, home.records(), threshold);
  }

  BlockCounter counter() {
    return new BlockCounter(block, home.records(), threshold);
  }

  /** Reports the pairs whose first record is wanted. */
  void forEachPair(IntPredicate wanted, PairSink sink) {
    BlockExpander expander = expander();
    for (int member = 0; member < size(); member++) {
      int a = record(member);
      if (wanted.test(a)) {
        expander.forEachPartner(
            member,
            member + 1,
            (partner, overlap, union) -> sink.accept(a, record(partner), overlap, union));
      }
    }
  }

  /** Reports each member's pairs with these records one after another, with that member second. */
  void forEachPartner(List<Integer> records, PairSink sink) {
    int[] members = records.stream().mapToInt(this::memberOf).toArray();
    int[] offices = Arrays.stream(block.records()).map(home.records()::officeNumber).toArray();
    for (int other = 0; other < size(); other++) {
      for (int member : members) {
        if (offices[member] != offices[other]) {
          Score score = sets().score(member, other);
          if (threshold.isMetBy(score.overlap(), score.union())) {
            sink.accept(record(member), record(other), score.overlap(), score.union());
          }
        }
      }
    }
  }

  Optional<Score> score(int a, int b) {
    return Optional.of(sets().score(memberOf(a), memberOf(b)))
        .filter(score -> threshold.isMetBy(score.overlap(), score.union()))
        .filter(_ -> !office(a).equals(office(b)));
  }

  void addPartners(int record, List<Result.Partner> partners) {
    int member = memberOf(record);
    int ownStart = home.records().start(office(record));
    int ownEnd = home.records().end(office(record));
    for (int other = 0; other < size(); other++) {
      Score score = sets().score(member, other);
      if ((block.records()[other] < ownStart || block.records()[other] >= ownEnd)
          && threshold.isMetBy(score.overlap(), score.union())) {
        partners.add(new Result.Partner(record(other), score));
      }
    }
  }

  private String office(int record) {
    return home.records().office(record - home.firstRecord());
  }
}
