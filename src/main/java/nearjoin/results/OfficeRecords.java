package nearjoin.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.codec.ByteReader.malformed;

import com.carrotsearch.hppc.ByteArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** One office's part of a {@link RecordTable}: about 10 bytes a version, plus its id. */
public final class OfficeRecords {
  private static final int SORTED_AT_ONCE = 1 << 14;

  private final String office;
  private final NumberColumn sequences;
  private final NumberColumn idStarts;
  private final byte[] ids;
  private final List<String> kinds;
  private final NumberColumn kindNumbers;
  private final NumberColumn digests;

  private OfficeRecords(Builder built) {
    office = built.office;
    sequences = built.sequences.build();
    idStarts = built.idStarts.build();
    ids = built.ids.toArray();
    kinds = built.kinds.texts();
    kindNumbers = built.kindNumbers.build();
    digests = built.digests.build();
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

  /** The same for any number, of which only a few are objects at a time. */
  public static OfficeRecords naming(String office, Stream<RecordRef> versions) {
    record Cursor(OfficeRecords part, int place, long sequence) {}
    PriorityQueue<Cursor> next = new PriorityQueue<>(Comparator.comparingLong(Cursor::sequence));
    versions
        .gather(Gatherers.windowFixed(SORTED_AT_ONCE))
        .map(OfficeRecords::naming)
        .forEach(part -> next.add(new Cursor(part, 0, part.sequence(0))));
    Builder merged = new Builder(office);
    merged.ids.ensureCapacity(next.stream().mapToInt(it -> it.part().ids.length).sum());
    while (!next.isEmpty()) {
      Cursor least = next.remove();
      if (least.sequence() != merged.lastSequence) {
        merged.add(least.part(), least.place());
      }
      int place = least.place() + 1;
      if (place < least.part().size()) {
        next.add(new Cursor(least.part(), place, least.part().sequence(place)));
      }
    }
    return merged.build();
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
    int place = NumberColumn.firstAtLeast(sequence, size(), sequences::get);
    return place < size() && sequence(place) == sequence ? place : RecordTable.ABSENT;
  }

  /** Where an id starts among the {@link StoredIds}, and the one before it ends. */
  private int idStart(int place) {
    return idStarts.getInt(place);
  }

  public String id(int place) {
    return StoredIds.text(storedId(place));
  }

  byte[] storedId(int place) {
    return Arrays.copyOfRange(ids, idStart(place), idStart(place + 1));
  }

  /** In the order in which they first occur. */
  public List<String> kinds() {
    return kinds;
  }

  public int kindNumber(int place) {
    return kindNumbers.getInt(place);
  }

  String kind(int place) {
    return kinds.get(kindNumber(place));
  }

  int digest(int place) {
    return digests.getInt(place);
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
      int from = source.idStart(place);
      int to = source.idStart(place + 1);
      add(source.sequence(place), source.ids, from, to, source.kind(place), source.digest(place));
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
      return new OfficeRecords(this);
    }
  }
}
