package nearjoin.join.postings.verify;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.messages.Candidates;
import nearjoin.join.postings.messages.TaskHeap;
import nearjoin.join.postings.verify.Remainders.Remainder;
import nearjoin.join.shared.PlainRecordQuery;
import nearjoin.join.shared.PowerSums;

/**
 * Decides a batch of pairs in up to three rounds: power sums, remainders, and tokens.
 *
 * <p>Why a verdict from the remainders is exact: equal digests mean that the two records agree in
 * all but the removed tokens. The locator's length d is a lower bound on their distance, and the
 * number of removed tokens is an upper bound. So if d tokens were removed, the distance is d.
 */
final class Verifier {
  private static final int TOKENS_SHIPPED_AT_ONCE = 400_000;

  private record Located(int pair, char[] locator) {}

  private final RecordQueryClient queryClient;
  private final Candidates candidates;
  private final TaskHeap heap;
  private final Bounds bounds;
  private final int[] overlaps;
  private final int[] unions;
  private final IntArrayList undecided = new IntArrayList();
  private List<Sums.Answer> sums = List.of();

  Verifier(RecordQueryClient queryClient, Candidates candidates, TaskHeap heap) {
    this.queryClient = queryClient;
    this.candidates = candidates;
    this.heap = heap;
    this.bounds = new Bounds(queryClient.settings().threshold());
    this.overlaps = new int[candidates.pairs().length];
    this.unions = new int[overlaps.length];
  }

  Matches decide(ComputePool cores) throws InterruptedException {
    long[] names = candidates.names();
    sums = queryClient.ask(new Sums(), names, PlainRecordQuery.questions(names.length));
    compareRemainders(cores.compute(this::locateDifferences));
    int[] pairs = undecided.toArray();
    for (int from = 0, to = 0; from < pairs.length; from = to) {
      for (long tokens = 0; to < pairs.length && tokens < TOKENS_SHIPPED_AT_ONCE; to++) {
        tokens += tokensOf(pairs[to]);
      }
      compareTokens(Arrays.copyOfRange(pairs, from, to));
    }
    return cores.compute(() -> Matches.among(candidates, overlaps, unions));
  }

  /** Leaves out the pairs that their sizes or their locator refute. */
  private List<Located> locateDifferences() {
    List<Located> located = new ArrayList<>();
    for (int pair = 0; pair < overlaps.length; pair++) {
      Sums.Answer a = sums.get(candidates.first(pair));
      Sums.Answer b = sums.get(candidates.second(pair));
      char[] locator = PowerSums.locator(a.sums(), b.sums());
      int leastDistance = Math.max(locator.length, Math.abs(a.size() - b.size()));
      if (leastDistance <= bounds.greatestDistance(a.size(), b.size())) {
        if (a.sums().length == 0 || b.sums().length == 0) {
          undecided.add(pair);
        } else {
          located.add(new Located(pair, locator));
        }
      }
    }
    return located;
  }

  private void compareRemainders(List<Located> located) throws InterruptedException {
    SortedMap<Integer, List<char[]>> questions = new TreeMap<>();
    for (Located each : located) {
      ends(each.pair())
          .forEach(
              end -> questions.computeIfAbsent(end, _ -> new ArrayList<>()).add(each.locator()));
    }
    int[] asked = questions.keySet().stream().mapToInt(Integer::intValue).toArray();
    List<Iterator<Remainder>> answers =
        queryClient.ask(new Remainders(), names(asked), List.copyOf(questions.values())).stream()
            .map(List::iterator)
            .toList();
    for (Located each : located) {
      Remainder a = answers.get(Arrays.binarySearch(asked, candidates.first(each.pair()))).next();
      Remainder b = answers.get(Arrays.binarySearch(asked, candidates.second(each.pair()))).next();
      if (Arrays.equals(a.digest(), b.digest())
          && a.removed() + b.removed() == each.locator().length) {
        rule(each.pair(), sums.get(candidates.first(each.pair())).size() - a.removed());
      } else {
        undecided.add(each.pair());
      }
    }
  }

  private void compareTokens(int[] pairs) throws InterruptedException {
    int[] asked = Arrays.stream(pairs).flatMap(this::ends).sorted().distinct().toArray();
    AtomicLong held = new AtomicLong();
    List<List<String>> tokens =
        queryClient.tokens(
            names(asked), bytes -> heap.hold(TaskHeap.Part.TOKEN_SET_BYTES, held.addAndGet(bytes)));
    for (int pair : pairs) {
      List<String> a = tokens.get(Arrays.binarySearch(asked, candidates.first(pair)));
      List<String> b = tokens.get(Arrays.binarySearch(asked, candidates.second(pair)));
      rule(pair, (int) b.stream().filter(new HashSet<>(a)::contains).count());
    }
  }

  private void rule(int pair, int overlap) {
    int union = tokensOf(pair) - overlap;
    if (queryClient.settings().threshold().isMetBy(overlap, union)) {
      overlaps[pair] = overlap;
      unions[pair] = union;
    }
  }

  private int tokensOf(int pair) {
    return ends(pair).map(end -> sums.get(end).size()).sum();
  }

  private IntStream ends(int pair) {
    return IntStream.of(candidates.first(pair), candidates.second(pair));
  }

  private long[] names(int[] indexes) {
    return Arrays.stream(indexes).mapToLong(index -> candidates.names()[index]).toArray();
  }
}
