package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import nearjoin.results.Vocabulary;
import nearjoin.results.format.PagedWriter;
import nearjoin.results.segment.IdIndex;

/** An {@link EntitySegment} on the heap, on its way into a file. */
final class SegmentDraft {
  /** That lets about one absent name in a hundred pass. */
  private static final int NAMES_PER_FILTER_WORD = 5;

  private final Vocabulary offices = new Vocabulary();
  private final LongArrayList numbers = new LongArrayList();
  private final IntArrayList nameStarts = IntArrayList.from(0);
  private final IntArrayList conflicts = new IntArrayList();
  private final IntArrayList officeOfName = new IntArrayList();
  private final List<byte[]> ids = new ArrayList<>();
  private final IntArrayList rowOfName = new IntArrayList();
  private final LongArrayList merged = new LongArrayList();
  private final LongArrayList mergedInto = new LongArrayList();
  private final IntArrayList kinds = new IntArrayList();
  private final LongArrayList changed = new LongArrayList();
  private final LongArrayList changedInto = new LongArrayList();
  private final IntArrayList recordStarts = IntArrayList.from(0);
  private final IntArrayList records = new IntArrayList();

  /** Returns the name's place. */
  int addName(String office, byte[] storedId) {
    officeOfName.add(offices.numberOf(office));
    ids.add(storedId);
    return ids.size() - 1;
  }

  /** Makes an entity of the names since the last one. */
  void endRow(long number, boolean inConflict) {
    int row = numbers.size();
    if (ids.size() - rowOfName.size() < 2 || (row > 0 && number <= numbers.get(row - 1))) {
      throw new IllegalStateException("An entity needs two records, and a number of its own.");
    }
    while (rowOfName.size() < ids.size()) {
      rowOfName.add(row);
    }
    if (inConflict) {
      conflicts.add(row);
    }
    numbers.add(number);
    nameStarts.add(ids.size());
  }

  void addMerge(long number, long into) {
    if (into >= number) {
      throw new IllegalStateException("An entity can be merged only into an older one.");
    }
    merged.add(number);
    mergedInto.add(into);
  }

  void addChange(EntitySegment.StoredChange change) {
    kinds.add(EntityChange.Kind.STORED.indexOf(change.kind()));
    changed.add(change.entity());
    changedInto.add(change.into());
    records.add(change.names());
    recordStarts.add(records.size());
  }

  boolean isEmpty() {
    return ids.isEmpty() && merged.isEmpty();
  }

  byte[] encode() {
    PagedWriter out = new PagedWriter(EntitySegment.FORMAT);
    out.directory().list(offices.texts(), out.directory()::text);
    out.numbers(numbers.size(), numbers::get)
        .numbers(nameStarts.size(), nameStarts::get)
        .numbers(conflicts.size(), conflicts::get)
        .numbers(ids.size(), officeOfName::get)
        .strings(ids.size(), ids::get)
        .numbers(rowOfName.size(), rowOfName::get);
    writeIndex(out);
    int[] order =
        IndirectSort.mergesort(
            0, merged.size(), (a, b) -> Long.compare(merged.get(a), merged.get(b)));
    return out.numbers(order.length, at -> merged.get(order[at]))
        .numbers(order.length, at -> mergedInto.get(order[at]))
        .numbers(kinds.size(), kinds::get)
        .numbers(kinds.size(), changed::get)
        .numbers(kinds.size(), changedInto::get)
        .numbers(recordStarts.size(), recordStarts::get)
        .numbers(records.size(), records::get)
        .finish();
  }

  private void writeIndex(PagedWriter out) {
    List<String> names = offices.texts();
    long[] hashes = new long[ids.size()];
    long[] filter = new long[1 + ids.size() / NAMES_PER_FILTER_WORD];
    Arrays.setAll(
        hashes,
        at -> EntitySegment.hash(names.get(officeOfName.get(at)), IdIndex.hash(ids.get(at))));
    for (long hash : hashes) {
      filter[EntitySegment.filterWord(hash, filter.length)] |= EntitySegment.filterBits(hash);
    }
    IdIndex.write(hashes, out);
    out.numbers(filter.length, at -> filter[at]);
  }
}
