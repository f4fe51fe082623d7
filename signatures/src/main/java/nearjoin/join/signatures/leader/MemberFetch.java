package nearjoin.join.signatures.leader;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongConsumer;
import nearjoin.join.signatures.messages.IdRequest;
import nearjoin.join.signatures.messages.MemberAnswers;
import nearjoin.join.signatures.messages.MemberRequest;
import nearjoin.join.signatures.messages.PivotSketch;
import nearjoin.results.ResultHeap;

/** Fetches the tokens of one office's new block members, in as many requests as that takes. */
final class MemberFetch {
  /**
   * Sums mislead about one block in some thousands, and all after it are then asked about again.
   */
  private static final int BLOCKS_PER_REQUEST = 512;

  /** The size that a member counts with while its block has no pivot. */
  private static final int LEAST_TOKENS = 16;

  /** Carries a request to the office, and its answer back. */
  interface Call {
    byte[] ask(byte[] request) throws InterruptedException;
  }

  /** The names ascend. */
  private record Pending(List<String> pivot, long[] names) {}

  private final String office;
  private final long cutHash;
  private final Deque<Pending> pending = new ArrayDeque<>();

  /** The members ascend. Those of one block have the very same pivot, unless that is empty. */
  MemberFetch(String office, long cutHash, List<MissingRecords.Member> members) {
    this.office = office;
    this.cutHash = cutHash;
    IdentityHashMap<List<String>, LongArrayList> byPivot = new IdentityHashMap<>();
    for (MissingRecords.Member member : members) {
      if (member.pivot().isEmpty()) {
        pending.add(new Pending(List.of(), new long[] {member.name()}));
      } else {
        byPivot.computeIfAbsent(member.pivot(), _ -> new LongArrayList()).add(member.name());
      }
    }
    byPivot.entrySet().stream()
        .map(block -> new Pending(block.getKey(), block.getValue().toArray()))
        .sorted(Comparator.comparingLong(block -> block.names()[0]))
        .forEach(pending::add);
  }

  /**
   * @param admit hears of the heap that each answer takes, and may throw
   */
  List<NamedVersions.Tokens> all(Call call, LongConsumer admit) throws InterruptedException {
    List<NamedVersions.Tokens> fetched = new ArrayList<>();
    while (!pending.isEmpty()) {
      List<Pending> blocks = takeSome();
      MemberRequest request = requestFor(blocks);
      List<MemberAnswers.Group> groups =
          MemberAnswers.decode(call.ask(request.encode()))
              .read(request, blocks.stream().map(Pending::pivot).toList(), office);
      for (int i = blocks.size() - 1; i >= 0; i--) {
        Pending block = blocks.get(i);
        int done = i < groups.size() ? groups.get(i).members().size() : 0;
        putBack(i == groups.size() ? List.of() : block.pivot(), block.names(), done);
      }
      for (int i = 0; i < groups.size(); i++) {
        List<NamedVersions.Tokens> tokens = tokensOf(groups.get(i), blocks.get(i).pivot());
        admit.accept(tokens.stream().mapToLong(it -> ResultHeap.bytesFor(it.member())).sum());
        fetched.addAll(tokens);
      }
    }
    return fetched;
  }

  /**
   * Only a member's own words are counted, and each office has its own base for each block. So that
   * is kept only if its members outnumber its words, or if several have no pivot to share instead.
   */
  private static List<NamedVersions.Tokens> tokensOf(
      MemberAnswers.Group group, List<String> pivot) {
    boolean keepsBase = group.members().size() > (pivot.isEmpty() ? 1 : group.base().size());
    return group.members().stream()
        .map(member -> new NamedVersions.Tokens(group.base(), member))
        .map(it -> keepsBase ? it : new NamedVersions.Tokens(pivot, it.around(pivot)))
        .toList();
  }

  private List<Pending> takeSome() {
    List<Pending> blocks = new ArrayList<>();
    // A little less than the office will answer, since members may be larger than their pivots.
    long room = MemberRequest.ENOUGH_TOKENS * 9L / 10;
    while (room > 0 && !pending.isEmpty() && blocks.size() < BLOCKS_PER_REQUEST) {
      Pending block = pending.remove();
      int size = Math.max(LEAST_TOKENS, block.pivot().size());
      int count = (int) Math.min(block.names().length, room / size + 1);
      blocks.add(new Pending(block.pivot(), Arrays.copyOf(block.names(), count)));
      putBack(block.pivot(), block.names(), count);
      room -= (long) count * size;
    }
    return blocks;
  }

  private void putBack(List<String> pivot, long[] names, int from) {
    if (from < names.length) {
      pending.addFirst(new Pending(pivot, Arrays.copyOfRange(names, from, names.length)));
    }
  }

  private MemberRequest requestFor(List<Pending> blocks) {
    long[] names =
        blocks.stream().flatMapToLong(it -> Arrays.stream(it.names())).sorted().toArray();
    return new MemberRequest(
        new IdRequest(cutHash, names),
        blocks.stream()
            .map(it -> Arrays.stream(it.names()))
            .map(own -> own.mapToInt(name -> Arrays.binarySearch(names, name)).toArray())
            .toList(),
        blocks.stream().map(it -> PivotSketch.of(it.pivot())).toList());
  }
}
