package nearjoin.join.signatures.leader;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.shared.Differences;
import nearjoin.join.signatures.messages.IdAnswers;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultHeap;
import org.jspecify.annotations.Nullable;

/** The ids and block members' tokens that one office has given this leader. */
final class NamedVersions {
  /** Kept as they came, since a first run may have tens of millions. */
  private record IdPage(long[] names, IdAnswers answers) {}

  /** A version's tokens, as their difference from a pivot. */
  record Tokens(List<String> pivot, ResultDelta.Member member) {
    List<String> all() {
      List<String> tokens = new ArrayList<>(member.extra());
      IntStream.range(0, pivot.size())
          .filter(i -> Arrays.binarySearch(member.missing(), i) < 0)
          .mapToObj(pivot::get)
          .forEach(tokens::add);
      return tokens;
    }

    ResultDelta.Member around(List<String> other) {
      return pivot.equals(other) ? member : Differences.between(other, member.record(), all());
    }
  }

  private final List<IdPage> ids = new ArrayList<>();
  private final LongObjectHashMap<Tokens> members = new LongObjectHashMap<>();

  private long heapBytes;

  /** Of all pages, ascending. Long ids take thousands of pages, too many to search one by one. */
  private volatile long @Nullable [] sortedNames;

  /** See {@link HeapBudget}. */
  long heapBytes() {
    return heapBytes;
  }

  void addIds(long[] names, IdAnswers answers) {
    ids.add(new IdPage(names, answers));
    sortedNames = null;
    heapBytes += HeapBudget.bytesFor(answers);
  }

  void add(Tokens tokens) {
    members.put(tokens.member().record().sequence(), tokens);
    heapBytes += ResultHeap.bytesFor(tokens.member());
  }

  boolean hasId(long name) {
    long[] names = sortedNames;
    if (names == null) {
      names = ids.stream().flatMapToLong(page -> Arrays.stream(page.names())).toArray();
      Arrays.sort(names);
      sortedNames = names;
    }
    return Arrays.binarySearch(names, name) >= 0;
  }

  @Nullable Tokens tokensOf(long name) {
    return members.get(name);
  }

  /** All whose ids are here, read a page at a time. */
  Stream<RecordRef> refs(String office) {
    return ids.stream().flatMap(page -> page.answers().read(office, page.names()).stream());
  }

  void retain(LongPredicate needed) {
    ids.removeIf(page -> Arrays.stream(page.names()).noneMatch(needed));
    sortedNames = null;
    Arrays.stream(members.keys().toArray()).filter(needed.negate()).forEach(members::remove);
    heapBytes = ids.stream().mapToLong(page -> HeapBudget.bytesFor(page.answers())).sum();
    for (var kept : members.values()) {
      heapBytes += ResultHeap.bytesFor(kept.value.member());
    }
  }

  void clear() {
    retain(_ -> false);
  }
}
