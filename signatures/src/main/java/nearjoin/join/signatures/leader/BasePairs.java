package nearjoin.join.signatures.leader;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.List;
import java.util.function.LongPredicate;
import nearjoin.join.signatures.messages.FindingsPage;
import nearjoin.results.Blocks;
import nearjoin.results.RecordRef;
import nearjoin.results.format.Scratch;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import org.jspecify.annotations.Nullable;

/**
 * Published pairs that an interim result lists again, since one end has changed and the other end's
 * office is not there to verify the new version.
 */
final class BasePairs {
  /** A block holds its pairs at no cost. Listed, those of a large one would fill the heap. */
  static final long MOST_FROM_BLOCKS = 1_000_000;

  private final BaseNames names;
  private final Result base;
  private final BlockArrivals arrivals;
  private final LongArrayList firsts = new LongArrayList();
  private final LongArrayList seconds = new LongArrayList();
  private final IntArrayList overlaps = new IntArrayList();
  private final IntArrayList unions = new IntArrayList();
  private final LongObjectHashMap<RecordRef> records = new LongObjectHashMap<>();
  private long fromBlocks;

  BasePairs(BaseNames names, Result base, BlockArrivals arrivals) {
    this.names = names;
    this.base = base;
    this.arrivals = arrivals;
  }

  /** Keeps the pairs that the base has for one of its records, with the partners that pass. */
  void keep(int record, LongPredicate partnerPasses) {
    ResultRecords all = base.records();
    // It may leave its block, which tells its digest.
    RecordRef own = all.ref(record).withDigest(all.digest(record));
    long version = names.versionOf(own);
    // One that joins its block again is paired with the other members by its tokens.
    boolean listedOnly = arrivals.rejoins(own) || fromBlocks > MOST_FROM_BLOCKS;
    List<Result.Partner> partners =
        listedOnly ? base.listedPartners(record) : base.partners(record);
    fromBlocks += base.blockOf(record) == Blocks.NONE ? 0 : partners.size();
    for (Result.Partner partner : partners) {
      RecordRef other = all.ref(partner.record());
      long partnersVersion = names.versionOf(other);
      if (partnersVersion != BaseNames.NO_VERSION
          && partnerPasses.test(partnersVersion)
          && !arrivals.joins(own, other)) {
        records.put(version, own);
        records.put(partnersVersion, other);
        firsts.add(version);
        seconds.add(partnersVersion);
        overlaps.add(partner.score().overlap());
        unions.add(partner.score().union());
      }
    }
  }

  ChosenPairs all(Scratch scratch) {
    var pairs =
        new FindingsPage.Pairs(
            firsts.toArray(), seconds.toArray(), overlaps.toArray(), unions.toArray());
    return ChosenPairs.allOf(List.of(FoundPage.Pairs.of(pairs, scratch)));
  }

  /** Null unless a kept pair has this end. */
  @Nullable RecordRef record(long version) {
    return records.get(version);
  }
}
