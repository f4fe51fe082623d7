package nearjoin.results.update;

import static nearjoin.results.ResultHeap.RECORD_BYTES;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultHeap;
import nearjoin.results.blocks.Block;
import nearjoin.results.coding.BlockCode;
import nearjoin.results.coding.GroupCode;
import nearjoin.results.coding.PairGraphCode;
import nearjoin.results.coding.RecordTableCode;
import nearjoin.results.coding.Versions;
import nearjoin.results.query.Result;
import nearjoin.results.update.Changes.Merge;

/**
 * The bulk of some {@link Changes}, as it travels to voters. After each merge's base blocks come
 * three codes, which are worked on side by side: the versions with their pairs and blocks, their
 * ids and digests, and the blocks' tokens.
 */
record Additions(RecordTable records, PairTable pairs, List<Merge> merges) {
  void write(ByteWriter out, Result base, boolean withDigests) {
    out.list(merges, merge -> out.list(merge.baseBlocks(), block -> out.number(block)));
    Versions versions = RecordTableCode.versionsOf(records);
    List<int[]> members = merges.stream().map(merge -> merge.added().records()).toList();
    Stream.<Consumer<MixingCoder>>of(
            coder -> {
              versions.write(coder);
              PairGraphCode.write(pairs, versions, coder);
              GroupCode.code(members, versions.size(), coder);
            },
            coder ->
                new RecordTableCode(versions, pairs, members, withDigests).write(records, coder),
            coder -> writeBlocks(coder, base))
        .parallel()
        .map(this::code)
        .forEachOrdered(out::bytes);
  }

  /** The leader cut the part by its own heap, so it is counted here while it is decoded. */
  static Additions read(ByteReader in, Result base, boolean withDigests) {
    AtomicLong held = new AtomicLong();
    LongConsumer admit =
        bytes -> ResultHeap.OF_THIS_NODE.require(held.addAndGet(bytes), ResultBuilder.CHANGED);
    List<List<Integer>> baseBlocks =
        in.list(() -> in.list(() -> Changes.requireLive(base, in.smallNumber())));
    MixingCoder graph = MixingCoder.reader(in.bytes());
    MixingCoder ids = MixingCoder.reader(in.bytes());
    MixingCoder tokens = MixingCoder.reader(in.bytes());
    Versions versions = Versions.read(graph, count -> admit.accept(RECORD_BYTES * count));
    PairTable pairs = PairGraphCode.read(versions, graph);
    List<int[]> members = GroupCode.code(List.of(), versions.size(), graph);
    if (members.size() != baseBlocks.size()) {
      throw ByteReader.malformed("members for " + members.size() + " blocks");
    }
    ForkJoinTask<List<Merge>> merges =
        ForkJoinTask.adapt(() -> readBlocks(tokens, base, baseBlocks, members, admit)).fork();
    RecordTable records =
        new RecordTableCode(versions, pairs, members, withDigests)
            .read(ids, idBytes -> admit.accept(SegmentHeap.ofRecord(idBytes) - RECORD_BYTES));
    return new Additions(records, pairs, merges.join());
  }

  private byte[] code(Consumer<MixingCoder> content) {
    MixingCoder coder = MixingCoder.writer(records.size());
    content.accept(coder);
    return coder.finish();
  }

  private void writeBlocks(MixingCoder out, Result base) {
    for (int i = 0; i < merges.size(); i++) {
      BlockCode.write(merges.get(i).added(), i, knownPivot(base, merges.get(i).baseBlocks()), out);
    }
  }

  private static List<Merge> readBlocks(
      MixingCoder in,
      Result base,
      List<List<Integer>> baseBlocks,
      List<int[]> members,
      LongConsumer admit) {
    List<Merge> merges = new ArrayList<>();
    for (int i = 0; i < members.size(); i++) {
      Block added = BlockCode.read(members.get(i), i, knownPivot(base, baseBlocks.get(i)), in);
      admit.accept(SegmentHeap.ofBlock(added));
      merges.add(new Merge(baseBlocks.get(i), added));
    }
    return merges;
  }

  private static List<String> knownPivot(Result base, List<Integer> baseBlocks) {
    return baseBlocks.isEmpty() ? List.of() : base.blocks().pivot(baseBlocks.getFirst());
  }
}
