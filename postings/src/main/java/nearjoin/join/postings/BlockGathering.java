package nearjoin.join.postings;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import nearjoin.join.postings.verify.RecordQueryClient;
import nearjoin.join.shared.Pivots;
import nearjoin.results.ResultDelta.BlockChange;
import nearjoin.results.ResultDelta.Member;
import nearjoin.results.ResultHeap;

/** Turns merged groups into blocks: each newcomer travels once, as its difference from a pivot. */
record BlockGathering(
    RecordQueryClient queryClient, Merger merger, ResultHeap heap, boolean inMemberCode) {
  /** A sample costs as much as 30 members, and a better pivot saves each of those little. */
  private static final int MEMBERS_PER_SAMPLE = 400;

  private record Group(List<Integer> baseBlocks, List<String> basePivot, long[] newcomers) {
    /** The members whose common tokens make a new block's pivot, spread over the offices. */
    long[] pivotSample() {
      int most = Math.clamp(newcomers.length / MEMBERS_PER_SAMPLE | 1, 3, Pivots.MOST_SAMPLES);
      return baseBlocks.isEmpty() ? Pivots.sample(newcomers, most) : new long[0];
    }
  }

  List<BlockChange> gather(List<long[]> merged) throws InterruptedException {
    List<Group> groups =
        merged.stream()
            .map(g -> new Group(Merger.baseBlocks(g), merger.basePivot(g), merger.newcomers(g)))
            .filter(group -> group.baseBlocks().size() > 1 || group.newcomers().length > 0)
            .toList();
    // The samples stand for the pivots that are made of them.
    AtomicLong held =
        new AtomicLong(
            ResultHeap.bytesFor(0, groups.stream().mapToLong(it -> it.newcomers().length).sum()));
    LongConsumer admit = bytes -> heap.require(held.addAndGet(bytes), "The run's clusters");
    List<List<String>> pivots = pivots(groups, admit);
    long[] names = sorted(groups.stream().map(Group::newcomers).toList());
    List<List<String>> pivotOf = new ArrayList<>(Collections.nCopies(names.length, List.of()));
    for (int group = 0; group < groups.size(); group++) {
      for (long name : groups.get(group).newcomers()) {
        pivotOf.set(Arrays.binarySearch(names, name), pivots.get(group));
      }
    }
    List<Member> members = queryClient.differences(names, pivotOf, inMemberCode, admit);
    return IntStream.range(0, groups.size())
        .mapToObj(
            i ->
                new BlockChange(
                    groups.get(i).baseBlocks(),
                    pivots.get(i),
                    pick(groups.get(i).newcomers(), names, members)))
        .toList();
  }

  private List<List<String>> pivots(List<Group> groups, LongConsumer admit)
      throws InterruptedException {
    long[] names = sorted(groups.stream().map(Group::pivotSample).toList());
    List<List<String>> tokens = queryClient.tokens(names, admit);
    return groups.stream()
        .map(
            group ->
                group.baseBlocks().isEmpty()
                    ? Pivots.majority(pick(group.pivotSample(), names, tokens))
                    : group.basePivot())
        .toList();
  }

  private static long[] sorted(List<long[]> names) {
    return names.stream().flatMapToLong(Arrays::stream).sorted().toArray();
  }

  private static <T> List<T> pick(long[] wanted, long[] names, List<T> answers) {
    return Arrays.stream(wanted).mapToObj(n -> answers.get(Arrays.binarySearch(names, n))).toList();
  }
}
