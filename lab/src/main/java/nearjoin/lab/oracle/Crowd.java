package nearjoin.lab.oracle;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The records under one token, when many of them match. The 128 tokens that they use most become
 * bits, so that an exact overlap takes a few instructions instead of a merge.
 */
final class Crowd {
  private static final int FREQUENT_TOKENS = 128;

  /**
   * A record, less the tokens that no other member holds.
   *
   * @param rare its tokens that have no bit
   * @param rareMask members whose masks are disjoint share no rare token
   */
  private record Member(
      int record, int office, int size, long low, long high, int[] rare, long rareMask) {}

  /** Which frequent tokens some members hold before the list's own. */
  private record Head(long low, long high) {
    boolean meets(Head other) {
      return ((low & other.low) | (high & other.high)) != 0;
    }
  }

  private record Group(Head head, Member[] members) {}

  private final int token;
  private final Corpus corpus;
  private final Bounds bounds;
  private final IntIntHashMap uses = new IntIntHashMap();
  private final int[] frequent;
  private final List<Group> groups = new ArrayList<>();

  Crowd(int token, int[] records, Corpus corpus, Bounds bounds) {
    this.token = token;
    this.corpus = corpus;
    this.bounds = bounds;
    for (int record : records) {
      for (int held : corpus.tokens()[record]) {
        uses.addTo(held, 1);
      }
    }
    frequent = mostUsed();
    Map<Head, List<Member>> byHead = new LinkedHashMap<>();
    for (int record : records) {
      Member member = describe(record);
      byHead.computeIfAbsent(headOf(member), _ -> new ArrayList<>()).add(member);
    }
    byHead.forEach((head, members) -> groups.add(new Group(head, members.toArray(Member[]::new))));
  }

  /** Groups whose heads meet are left to an earlier list. The supplier gives each thread's sink. */
  void join(Supplier<? extends PairSink> sinks) {
    IntStream.range(0, groups.size())
        .parallel()
        .forEach(
            first -> {
              Group group = groups.get(first);
              List<Group> partners =
                  groups.subList(first, groups.size()).stream()
                      .filter(other -> !group.head().meets(other.head()))
                      .toList();
              Cores.forEach(group.members().length, at -> join(group, at, partners, sinks.get()));
            });
  }

  private void join(Group group, int at, List<Group> partners, PairSink sink) {
    for (Group other : partners) {
      scan(
          group.members()[at],
          other.members(),
          other.head().equals(group.head()) ? at + 1 : 0,
          sink);
    }
  }

  private void scan(Member x, Member[] others, int from, PairSink sink) {
    for (int at = from; at < others.length; at++) {
      Member y = others[at];
      int overlap = Long.bitCount(x.low() & y.low()) + Long.bitCount(x.high() & y.high());
      if ((x.rareMask() & y.rareMask()) != 0) {
        overlap += Merge.overlap(x.rare(), y.rare(), token, 0);
      }
      int union = x.size() + y.size() - overlap;
      if (overlap > 0 && x.office() != y.office() && bounds.reached(overlap, union)) {
        sink.pair(x.record(), y.record(), overlap, union);
      }
    }
  }

  private int[] mostUsed() {
    return Arrays.stream(uses.keys().toArray())
        .filter(held -> uses.get(held) > 1)
        .boxed()
        .sorted(Comparator.comparingInt(held -> -uses.get(held)))
        .limit(FREQUENT_TOKENS)
        .mapToInt(Integer::intValue)
        .sorted()
        .toArray();
  }

  private Member describe(int record) {
    int[] tokens = corpus.tokens()[record];
    long[] bits = new long[2];
    var rare = new IntArrayList();
    long rareMask = 0;
    for (int held : tokens) {
      int bit = Arrays.binarySearch(frequent, held);
      if (bit >= 0) {
        bits[bit / Long.SIZE] |= 1L << bit;
      } else if (uses.get(held) > 1) {
        rare.add(held);
        rareMask |= 1L << held;
      }
    }
    return new Member(
        record,
        corpus.offices()[record],
        tokens.length,
        bits[0],
        bits[1],
        rare.toArray(),
        rareMask);
  }

  private Head headOf(Member member) {
    int found = Arrays.binarySearch(frequent, token);
    int earlier = found < 0 ? -found - 1 : found;
    return new Head(lowest(member.low(), earlier), lowest(member.high(), earlier - Long.SIZE));
  }

  private static long lowest(long bits, int count) {
    return count >= Long.SIZE ? bits : bits & ((1L << Math.max(0, count)) - 1);
  }
}
