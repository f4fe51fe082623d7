package nearjoin.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.codec.ByteReader.malformed;

import com.carrotsearch.hppc.ByteArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * One office's part of a {@link RecordTable}. Its sequence numbers take about 3 bytes of heap each.
 * Its {@link RecordDetails} may lie elsewhere.
 */
public final class OfficeRecords {
  private static final int SORTED_AT_ONCE = 1 << 14;

  private final String office;
  private final NumberColumn sequences;
  private final RecordDetails details;

  private OfficeRecords(String office, NumberColumn sequences, RecordDetails details) {
    this.office = office;
    this.sequences = sequences;
    this.details = details;
  }

  /** Takes versions of one office, at least one, in any order. Each is named once. */
  static OfficeRecords naming(List<RecordRef> versions) {
    LongObjectHashMap<RecordRef> bySequence = new LongObjectHashMap<>(versions.size());
    versions.forEach(version -> bySequence.put(version.sequence(), version));
    Builder records = new Builder(versions.getFirst().office());
    Arrays.stream(bySequence.keys().toArray())
        .sorted()
        .forEach(at -> records.add(bySequence.get(at)));
    return records.build();
  }

  /**
   * The same for any number, of which only a few are objects at a time.
   *
   * @param keep may move each few off the heap
   */
  public static OfficeRecords naming(
      String office, Stream<RecordRef> versions, UnaryOperator<OfficeRecords> keep) {
    return union(
        office,
        versions
            .gather(Gatherers.windowFixed(SORTED_AT_ONCE))
            .map(OfficeRecords::naming)
            .map(keep)
            .toList());
  }

  /** It copies no id. Of two sources that name a version, the later one counts. */
  public static OfficeRecords union(String office, List<OfficeRecords> all) {
    List<OfficeRecords> sources = all.stream().filter(it -> it.size() > 0).toList();
    if (sources.size() == 1) {
      return sources.getFirst();
    }
    record Cursor(int source, int place, long sequence) {}
    PriorityQueue<Cursor> next =
        new PriorityQueue<>(
            Comparator.comparingLong(Cursor::sequence).thenComparingInt(it -> -it.source()));
    int[] starts = new int[sources.size() + 1];
    for (int source = 0; source < sources.size(); source++) {
      starts[source + 1] = Math.addExact(starts[source], sources.get(source).size());
      next.add(new Cursor(source, 0, sources.get(source).sequence(0)));
    }
    NumberColumn.Builder sequences = new NumberColumn.Builder();
    NumberColumn.Builder offsets = new NumberColumn.Builder();
    long last = -1;
    while (!next.isEmpty()) {
      Cursor least = next.remove();
      OfficeRecords source = sources.get(least.source());
      long until = next.isEmpty() ? Long.MAX_VALUE : next.element().sequence();
      int place = least.place();
      do {
        if (source.sequence(place) != last) {
          last = source.sequence(place);
          offsets.add((long) starts[least.source()] + place - sequences.size());
          sequences.add(last);
        }
      } while (++place < source.size() && source.sequence(place) < until);
      if (place < source.size()) {
        next.add(new Cursor(least.source(), place, source.sequence(place)));
      }
    }
    List<RecordDetails> details = sources.stream().map(OfficeRecords::details).toList();
    return new OfficeRecords(
        office, sequences.build(), new ChosenDetails(details, starts, offsets.build()));
  }

  /** Those with any of the ascending sequence numbers. It copies no id. */
  public OfficeRecords among(NumberColumn wanted) {
    NumberColumn.Builder found = new NumberColumn.Builder();
    NumberColumn.Builder offsets = new NumberColumn.Builder();
    for (int at = 0, place = 0; at < wanted.size() && place < size(); ) {
      int order = Long.compare(wanted.get(at), sequence(place));
      if (order == 0) {
        offsets.add((long) place - found.size());
        found.add(wanted.get(at));
      }
      at += order <= 0 ? 1 : 0;
      place += order >= 0 ? 1 : 0;
    }
    return new OfficeRecords(
        office, found.build(), new ChosenDetails(List.of(details), new int[1], offsets.build()));
  }

  /** The same records, with a copy of their details. */
  public OfficeRecords with(RecordDetails copy) {
    return new OfficeRecords(office, sequences, copy);
  }

  public RecordDetails details() {
    return details;
  }

  public String office() {
    return office;
  }

  public int size() {
    return sequences.size();
  }

  public long sequence(int place) {
    return sequences.get(place);
  }

  /** The place of a version, or {@link RecordTable#ABSENT}. */
  public int find(long sequence) {
    return sequences.indexOf(sequence);
  }

  public RecordRef ref(int place) {
    return new RecordRef(
        office,
        sequence(place),
        StoredIds.text(details.storedId(place)),
        details.kind(place),
        details.digest(place));
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record OnHeap(
      NumberColumn idStarts,
      byte[] ids,
      List<String> kinds,
      NumberColumn kindNumbers,
      NumberColumn digests)
      implements RecordDetails {
    private static final long NUMBERS_BYTES = 8;

    @Override
    public byte[] storedId(int place) {
      return Arrays.copyOfRange(ids, idStarts.getInt(place), idStarts.getInt(place + 1));
    }

    @Override
    public int idLength(int place) {
      return idStarts.getInt(place + 1) - idStarts.getInt(place);
    }

    @Override
    public String kind(int place) {
      return kinds.get(kindNumbers.getInt(place));
    }

    @Override
    public int digest(int place) {
      return digests.getInt(place);
    }

    @Override
    public long heapBytes() {
      return ids.length + NUMBERS_BYTES * digests.size();
    }
  }

  /** Takes versions by ascending sequence number. */
  public static final class Builder {
    private final String office;
    private final NumberColumn.Builder sequences = new NumberColumn.Builder();
    private final NumberColumn.Builder idStarts = new NumberColumn.Builder();
    private final ByteArrayList ids = new ByteArrayList();
    private final Vocabulary kinds = new Vocabulary();
    private final NumberColumn.Builder kindNumbers = new NumberColumn.Builder();
    private final NumberColumn.Builder digests = new NumberColumn.Builder();
    private long lastSequence = -1;

    public Builder(String office) {
      this.office = office;
      idStarts.add(0);
    }

    public void add(RecordRef record) {
      byte[] id = record.id().getBytes(UTF_8);
      add(record.sequence(), id, 0, id.length, record.kind(), record.digest());
    }

    /** Returns the version's new place. */
    public int add(OfficeRecords source, int place) {
      RecordDetails details = source.details;
      byte[] id = details.storedId(place);
      add(source.sequence(place), id, 0, id.length, details.kind(place), details.digest(place));
      return sequences.size() - 1;
    }

    public void add(long sequence, byte[] id, int from, int to, String kind, int digest) {
      if (sequence <= lastSequence) {
        throw malformed("versions out of order");
      }
      lastSequence = sequence;
      sequences.add(sequence);
      if (to - from == StoredIds.UUID_CHARACTERS) {
        ids.add(StoredIds.pack(Arrays.copyOfRange(id, from, to)));
      } else {
        ids.add(id, from, to - from);
      }
      idStarts.add(ids.size());
      kindNumbers.add(kinds.numberOf(kind));
      digests.add(digest);
    }

    public OfficeRecords build() {
      return new OfficeRecords(
          office,
          sequences.build(),
          new OnHeap(
              idStarts.build(),
              ids.toArray(),
              kinds.texts(),
              kindNumbers.build(),
              digests.build()));
    }
  }
}
