package nearjoin.join.postings;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.join.postings.verify.RecordQueryClient;
import nearjoin.results.ResultDelta.BlockChange;
import nearjoin.results.ResultDelta.Member;

/** Turns merged groups into blocks: each newcomer travels once, as its difference from a pivot. */
record BlockGathering(RecordQueryClient inquirer, Merger merger) {
  private static final int MOST_PIVOT_SAMPLES = 15;
  private static final int MEMBERS_PER_SAMPLE = 16;

  private record Group(List<Integer> baseBlocks, List<String> basePivot, long[] newcomers) {
    /** The members whose common tokens make a new block's pivot, spread over the offices. */
    long[] pivotSample() {
      int count = Math.min(MOST_PIVOT_SAMPLES, newcomers.length / MEMBERS_PER_SAMPLE | 1);
      return IntStream.range(0, baseBlocks.isEmpty() ? count : 0)
          .mapToLong(i -> newcomers[i * (newcomers.length / count)])
          .toArray();
    }
  }

  List<BlockChange> gather(List<long[]> merged) throws InterruptedException {
    List<Group> groups =
        merged.stream()
            .map(g -> new Group(Merger.baseBlocks(g), merger.basePivot(g), merger.newcomers(g)))
            .filter(group -> group.baseBlocks().size() > 1 || group.newcomers().length > 0)
            .toList();
    List<List<String>> pivots = pivots(groups);
    long[] names = sorted(groups.stream().map(Group::newcomers).toList());
    List<List<String>> pivotOf = new ArrayList<>(Collections.nCopies(names.length, List.of()));
    for (int group = 0; group < groups.size(); group++) {
      for (long name : groups.get(group).newcomers()) {
        pivotOf.set(Arrays.binarySearch(names, name), pivots.get(group));
      }
    }
    List<Member> members = inquirer.differences(names, pivotOf);
    return IntStream.range(0, groups.size())
        .mapToObj(
            i ->
                new BlockChange(
                    groups.get(i).baseBlocks(),
                    pivots.get(i),
                    pick(groups.get(i).newcomers(), names, members)))
        .toList();
  }

  private List<List<String>> pivots(List<Group> groups) throws InterruptedException {
    long[] names = sorted(groups.stream().map(Group::pivotSample).toList());
    List<List<String>> tokens = inquirer.tokens(names);
    return groups.stream()
        .map(
            group ->
                group.baseBlocks().isEmpty()
                    ? majority(pick(group.pivotSample(), names, tokens))
                    : group.basePivot())
        .toList();
  }

  private static List<String> majority(List<List<String>> sets) {
    Map<String, Long> counts =
        sets.stream().flatMap(List::stream).collect(groupingBy(t -> t, TreeMap::new, counting()));
    counts.values().removeIf(count -> 2 * count < sets.size());
    return List.copyOf(counts.keySet());
  }

  private static long[] sorted(List<long[]> names) {
    return names.stream().flatMapToLong(Arrays::stream).sorted().toArray();
  }

  private static <T> List<T> pick(long[] wanted, long[] names, List<T> answers) {
    return Arrays.stream(wanted).mapToObj(n -> answers.get(Arrays.binarySearch(names, n))).toList();
  }
}
