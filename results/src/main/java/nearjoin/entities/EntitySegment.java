package nearjoin.entities;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.NumberColumn;
import nearjoin.results.StoredIds;
import nearjoin.results.format.ByteStrings;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedReader;
import nearjoin.results.segment.IdIndex;

/**
 * Whole entities in one {@link PagedFile}, with the changes that made them. Each entity is a row,
 * and rows ascend by {@link Serial#number}. The sections are:
 *
 * <pre>
 * rows      each one's number; where its names start; the rows that are in conflict
 * names     each one's office; its id; its row. Those after the last row's have left an entity
 * index     an {@link IdIndex} of the names' hashes, and a Bloom filter with one word for each hash
 * merges    the numbers that were merged away, ascending; what each was merged into
 * changes   each one's kind; entity; where to; where its records start; their places among names
 * </pre>
 *
 * An erased record's id is empty.
 */
final class EntitySegment {
  static final FileFormat FORMAT = new FileFormat("entity segment", 1);
  static final int NONE = -1;

  private final PagedFile file;
  private final List<String> offices;
  private final PackedNumbers numbers;
  private final PackedNumbers nameStarts;
  private final PackedNumbers conflicts;
  private final PackedNumbers officeOfName;
  private final ByteStrings ids;
  private final PackedNumbers rowOfName;
  private final IdIndex index;
  private final PackedNumbers filter;
  private final PackedNumbers merged;
  private final PackedNumbers mergedInto;
  private final PackedNumbers kinds;
  private final PackedNumbers changed;
  private final PackedNumbers changedInto;
  private final PackedNumbers recordStarts;
  private final PackedNumbers records;

  /** A change, with the places of its records' names. {@code into} is 0 if it has none. */
  @SuppressWarnings("ArrayRecordComponent")
  record StoredChange(EntityChange.Kind kind, long entity, long into, int[] names) {}

  EntitySegment(PagedFile file) {
    this.file = file;
    PagedReader in = file.open(FORMAT);
    offices = in.directory().list(in.directory()::text);
    numbers = in.numbers();
    nameStarts = in.numbers();
    conflicts = in.numbers();
    officeOfName = in.numbers();
    ids = in.strings();
    rowOfName = in.numbers();
    index = new IdIndex(in.numbers(), in.numbers());
    filter = in.numbers();
    merged = in.numbers();
    mergedInto = in.numbers();
    kinds = in.numbers();
    changed = in.numbers();
    changedInto = in.numbers();
    recordStarts = in.numbers();
    records = in.numbers();
  }

  static long hash(String office, long idHash) {
    return Hashes.mix(idHash + office.hashCode());
  }

  static int filterWord(long hash, int words) {
    return (int) (((hash >>> Integer.SIZE) * words) >>> Integer.SIZE);
  }

  static long filterBits(long hash) {
    return 1L << (hash >>> 4) | 1L << (hash >>> 10) | 1L << (hash >>> 16) | 1L << (hash >>> 22);
  }

  PagedFile file() {
    return file;
  }

  List<String> offices() {
    return offices;
  }

  int rows() {
    return numbers.size();
  }

  long number(int row) {
    return numbers.get(row);
  }

  /** The row with that number, or {@link #NONE}. */
  int row(long number) {
    return placeOf(number, numbers);
  }

  /** A row's names are those from here up to the next row's first, in the order of names. */
  int firstName(int row) {
    return nameStarts.getInt(row);
  }

  IntStream names(int row) {
    return IntStream.range(firstName(row), firstName(row + 1));
  }

  int size(int row) {
    return firstName(row + 1) - firstName(row);
  }

  boolean isInConflict(int row) {
    return placeOf(row, conflicts) != NONE;
  }

  BitSet rowsInConflict() {
    BitSet rows = new BitSet();
    IntStream.range(0, conflicts.size()).map(conflicts::getInt).forEach(rows::set);
    return rows;
  }

  BitSet rowsWith(String office) {
    BitSet rows = new BitSet();
    int number = offices.indexOf(office);
    officeOfName.between(number, number, 0, number < 0 ? 0 : rowOfName.size()).stream()
        .filter(name -> !isErased(name))
        .forEach(name -> rows.set(rowOf(name)));
    return rows;
  }

  int nameCount() {
    return officeOfName.size();
  }

  String office(int name) {
    return offices.get(officeOfName.getInt(name));
  }

  byte[] storedId(int name) {
    return ids.get(name);
  }

  long idBytes() {
    return ids.totalLength();
  }

  boolean isErased(int name) {
    return ids.length(name) == 0;
  }

  /** Less the erased ones. Each is read when it is asked for, since there may be millions. */
  List<RecordName> named(IntStream names) {
    int[] places = names.filter(name -> !isErased(name)).toArray();
    return new AbstractList<>() {
      @Override
      public RecordName get(int at) {
        return new RecordName(office(places[at]), StoredIds.text(storedId(places[at])));
      }

      @Override
      public int size() {
        return places.length;
      }
    };
  }

  /** It is {@link #NONE} for a name that only a change has, and for {@link #NONE} itself. */
  int rowOf(int name) {
    return name == NONE || name >= rowOfName.size() ? NONE : rowOfName.getInt(name);
  }

  /** A night looks for each record in each segment, and this spares nearly all of those looks. */
  boolean mayHave(long hash) {
    return (filterBits(hash) & ~filter.get(filterWord(hash, filter.size()))) == 0;
  }

  /** The place of a name, or {@link #NONE}. A segment has none twice. */
  int find(String office, byte[] storedId, long hash) {
    int[] found = {NONE};
    index.forEachLike(
        hash,
        0,
        nameCount(),
        name -> {
          if (office(name).equals(office) && Arrays.equals(storedId(name), storedId)) {
            found[0] = name;
          }
        });
    return found[0];
  }

  int find(RecordName name) {
    byte[] id = StoredIds.of(name.id());
    return id.length == 0 ? NONE : find(name.office(), id, hash(name.office(), IdIndex.hash(id)));
  }

  int mergeCount() {
    return merged.size();
  }

  /** The number that this one was merged into, or 0. */
  long mergedInto(long number) {
    int at = placeOf(number, merged);
    return at == NONE ? 0 : mergedInto.get(at);
  }

  void copyMergesTo(SegmentDraft draft) {
    IntStream.range(0, merged.size())
        .forEach(at -> draft.addMerge(merged.get(at), mergedInto.get(at)));
  }

  int changeCount() {
    return kinds.size();
  }

  /** How many changes come before the first in which records only arrive. */
  int departureCount() {
    return NumberColumn.firstAtLeast(1, changeCount(), at -> kind(at).isAnArrival() ? 1 : 0);
  }

  /** The changes whose entity has this number. */
  Stream<StoredChange> changesOf(long number) {
    return changed.between(number, number, 0, changed.size()).stream().mapToObj(this::change);
  }

  StoredChange change(int at) {
    return new StoredChange(
        kind(at),
        changed.get(at),
        changedInto.get(at),
        IntStream.range(recordStarts.getInt(at), recordStarts.getInt(at + 1))
            .map(records::getInt)
            .toArray());
  }

  /**
   * For a change in which records leave an entity: all that it has afterwards, or gains in the same
   * run. An entity's departures are neighbours, and if it lives on, its row is in the same segment.
   */
  IntStream namesAfter(int change) {
    long entity = changed.get(change);
    int row = row(entity);
    IntStream leaving =
        IntStream.range(change + 1, changeCount())
            .takeWhile(at -> changed.get(at) == entity)
            .flatMap(at -> Arrays.stream(change(at).names()));
    return IntStream.concat(row == NONE ? IntStream.empty() : names(row), leaving).distinct();
  }

  /** The same file but for one id. All keeps its place, and so cursors stay valid. */
  byte[] without(int erased) {
    SegmentDraft draft = new SegmentDraft();
    IntConsumer copy =
        name -> draft.addName(office(name), name == erased ? new byte[0] : storedId(name));
    for (int row = 0; row < rows(); row++) {
      names(row).forEach(copy);
      draft.endRow(number(row), isInConflict(row));
    }
    IntStream.range(rowOfName.size(), nameCount()).forEach(copy);
    copyMergesTo(draft);
    IntStream.range(0, changeCount()).mapToObj(this::change).forEach(draft::addChange);
    return draft.encode();
  }

  private EntityChange.Kind kind(int change) {
    return EntityChange.Kind.STORED.get(kinds.getInt(change));
  }

  private static int placeOf(long number, PackedNumbers ascending) {
    int at = ascending.firstAtLeast(number, 0, ascending.size());
    return at < ascending.size() && ascending.get(at) == number ? at : NONE;
  }
}
