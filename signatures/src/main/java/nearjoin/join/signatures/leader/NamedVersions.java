package nearjoin.join.signatures.leader;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import nearjoin.join.shared.Differences;
import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultHeap;
import nearjoin.results.format.Scratch;
import org.jspecify.annotations.Nullable;

/** The ids and block members' tokens that one office has given this leader. */
final class NamedVersions {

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

  private final String office;
  private final List<OfficeRecords> ids = new ArrayList<>();
  private final LongObjectHashMap<Tokens> members = new LongObjectHashMap<>();

  private long heapBytes;

  /** All pages as one. Long ids take thousands, too many to search one by one. */
  private volatile @Nullable OfficeRecords union;

  NamedVersions(String office) {
    this.office = office;
  }

  /** See {@link HeapBudget}. */
  long heapBytes() {
    return heapBytes;
  }

  void addIds(OfficeRecords page) {
    ids.add(page);
    union = null;
    heapBytes += page.details().heapBytes();
  }

  void add(Tokens tokens) {
    members.put(tokens.member().record().sequence(), tokens);
    heapBytes += ResultHeap.bytesFor(tokens.member());
  }

  boolean hasId(long name) {
    return records().find(name) != RecordTable.ABSENT;
  }

  @Nullable Tokens tokensOf(long name) {
    return members.get(name);
  }

  /** All whose ids are here. Many threads may call it. */
  OfficeRecords records() {
    OfficeRecords known = union;
    return known == null ? unite() : known;
  }

  private synchronized OfficeRecords unite() {
    OfficeRecords known = union;
    if (known == null) {
      known = OfficeRecords.union(office, ids);
      union = known;
    }
    return known;
  }

  void retain(LongPredicate needed) {
    ids.removeIf(
        page -> IntStream.range(0, page.size()).mapToLong(page::sequence).noneMatch(needed));
    union = null;
    Arrays.stream(members.keys().toArray()).filter(needed.negate()).forEach(members::remove);
    heapBytes = ids.stream().mapToLong(page -> page.details().heapBytes()).sum();
    for (var kept : members.values()) {
      heapBytes += ResultHeap.bytesFor(kept.value.member());
    }
  }

  void moveTo(Scratch scratch) {
    ids.replaceAll(scratch::move);
    union = null;
  }

  void clear() {
    retain(_ -> false);
  }
}
