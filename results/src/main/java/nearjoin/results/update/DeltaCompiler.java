package nearjoin.results.update;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.ListedPairs;
import nearjoin.results.PairTable;
import nearjoin.results.RecordRef;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultDelta.BlockChange;
import nearjoin.results.ResultDelta.Member;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.TokenSets;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;

/** Turns a delta into {@link Changes}. The order in which a delta gives things has no effect. */
final class DeltaCompiler {
  private final ResultDelta delta;
  private final RecordTable records;
  private final PairTable pairs;

  private DeltaCompiler(ResultDelta delta) {
    this.delta = delta;
    ListedPairs listed = delta.pairs();
    if (addedMembers().allMatch(listed.records()::has)) {
      records = listed.records();
      pairs = listed.pairs();
      return;
    }
    BitSet all = new BitSet();
    all.set(0, listed.records().size());
    RecordMerge named = new RecordMerge(listed.records(), all, RecordTable.naming(addedMembers()));
    int[] index = named.fromBase();
    PairTable.Builder table = new PairTable.Builder();
    listed
        .pairs()
        .forEach((a, b, overlap, union) -> table.accept(index[a], index[b], overlap, union));
    records = named.records();
    pairs = table.build();
  }

  /** The changes share the delta's tables, so only their {@link Changes#part}s can be built. */
  static Changes compile(Result base, ResultDelta delta, Threshold threshold) {
    DeltaCompiler compiler = new DeltaCompiler(delta);
    compiler.pairs.requireMatches(compiler.records, threshold);
    return new Changes(
        delta.fromNothing() ? new int[0] : compiler.removedFrom(base.records()),
        compiler.records,
        compiler.pairs,
        compiler.merges(base),
        _ -> Changes.UNSAID);
  }

  private Stream<RecordRef> addedMembers() {
    return delta.blocks().stream().flatMap(block -> block.added().stream()).map(Member::record);
  }

  private int[] removedFrom(ResultRecords base) {
    BitSet removed = new BitSet();
    delta.droppedOffices().forEach(office -> base.ofOffice(office).forEach(removed::set));
    delta.deadVersions().entrySet().parallelStream()
        .map(
            dead ->
                Arrays.stream(base.findAll(dead.getKey(), dead.getValue()))
                    .filter(it -> it != RecordTable.ABSENT)
                    .toArray())
        .toList()
        .forEach(records -> Arrays.stream(records).forEach(removed::set));
    return removed.stream().toArray();
  }

  private List<Changes.Merge> merges(Result base) {
    return delta.blocks().stream()
        .filter(change -> !change.added().isEmpty() || change.baseBlocks().size() > 1)
        .map(change -> merge(change, base))
        .filter(merge -> merge.added().size() > 0 || !merge.baseBlocks().isEmpty())
        .toList();
  }

  private Changes.Merge merge(BlockChange change, Result base) {
    SortedMap<Integer, Member> members = new TreeMap<>();
    change.added().forEach(member -> members.put(index(member.record()), member));
    TokenSets.Builder sets = new TokenSets.Builder(change.pivot());
    members.values().forEach(member -> sets.add(member.missing(), member.extra()));
    int[] indexes = members.keySet().stream().mapToInt(Integer::intValue).toArray();
    List<Integer> baseBlocks =
        change.baseBlocks().stream()
            .map(block -> Changes.requireLive(base, block))
            .filter(_ -> !delta.fromNothing())
            .toList();
    return new Changes.Merge(baseBlocks, new Block(indexes, sets.build()));
  }

  private int index(RecordRef record) {
    return records.find(record.office(), record.sequence());
  }
}
