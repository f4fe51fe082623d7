package nearjoin.results.segment;

import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.PairChecksum;
import nearjoin.results.RecordOffices;
import nearjoin.results.RecordTable;
import nearjoin.results.StoredIds;
import nearjoin.results.Vocabulary;
import nearjoin.results.format.ByteStrings;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;

/** A segment's records, sorted by office (bytewise) and then by sequence number. */
public final class SegmentRecords implements RecordOffices {
  private final List<String> offices;
  private final List<String> kinds;
  private final int[] officeStarts;
  private final ObjectIntHashMap<String> officeNumbers = new ObjectIntHashMap<>();
  private final PackedNumbers sequences;
  private final PackedNumbers kindNumbers;
  private final ByteStrings ids;
  private final IdIndex index;

  SegmentRecords(PagedReader in) {
    ByteReader directory = in.directory();
    offices = directory.list(directory::text);
    officeStarts = new int[offices.size() + 1];
    for (int office = 0; office < offices.size(); office++) {
      officeNumbers.put(offices.get(office), office);
      officeStarts[office + 1] = officeStarts[office] + directory.smallNumber();
    }
    kinds = directory.list(directory::text);
    sequences = in.numbers();
    kindNumbers = in.numbers();
    ids = in.strings();
    index = new IdIndex(in.numbers(), in.numbers());
  }

  static void write(RecordTable records, PagedWriter out) {
    ByteWriter directory = out.directory();
    directory.list(records.offices(), directory::text);
    records.offices().forEach(office -> directory.number(records.part(office).size()));
    out.inParallel(
        List.of(
            it -> writeNumbers(records, it),
            it -> it.strings(records.size(), records::storedId),
            it -> IdIndex.write(records, it)));
  }

  private static void writeNumbers(RecordTable records, PagedWriter out) {
    Vocabulary kinds = new Vocabulary();
    records.kinds().forEach(kinds::numberOf);
    out.directory().list(kinds.texts(), out.directory()::text);
    out.numbers(records.size(), records::sequence)
        .numbers(records.size(), at -> kinds.numberOf(records.kind(at)));
  }

  public int size() {
    return sequences.size();
  }

  public List<String> offices() {
    return offices;
  }

  public List<String> kinds() {
    return kinds;
  }

  @Override
  public int officeNumber(int record) {
    int found = Arrays.binarySearch(officeStarts, record);
    return found >= 0 ? found : -found - 2;
  }

  /** An office's place in {@link #offices}, or {@link RecordTable#ABSENT}. */
  public int numberOf(String office) {
    return officeNumbers.getOrDefault(office, RecordTable.ABSENT);
  }

  public String office(int record) {
    return offices.get(officeNumber(record));
  }

  /** An office's records are those from here up to {@link #end}: none, if it is not named. */
  public int start(String office) {
    return officeStarts[officeNumbers.getOrDefault(office, 0)];
  }

  public int end(String office) {
    return officeStarts[officeNumbers.getOrDefault(office, -1) + 1];
  }

  public PackedNumbers sequences() {
    return sequences;
  }

  /** In the form of {@link StoredIds}. */
  public byte[] storedId(int record) {
    return ids.get(record);
  }

  public IdIndex index() {
    return index;
  }

  public ByteStrings storedIds() {
    return ids;
  }

  /** Those of a range of records that have the kind, counted from {@code from}. */
  public BitSet ofKind(int kindNumber, int from, int to) {
    return kindNumbers.between(kindNumber, kindNumber, from, to);
  }

  public int kindNumber(int record) {
    return kindNumbers.getInt(record);
  }

  public String kind(int record) {
    return kinds.get(kindNumber(record));
  }

  @Override
  public long checksum(int record) {
    return PairChecksum.ofRecord(office(record), StoredIds.text(storedId(record)));
  }

  /** Reports an office's records with the id, dead or alive. */
  public void forEachWithId(String office, byte[] storedId, IntConsumer sink) {
    forEachWithId(storedId, IdIndex.hash(storedId), start(office), end(office), sink);
  }

  /** Reports, ascending, those of a range of records that have the id. */
  void forEachWithId(byte[] storedId, long hash, int from, int to, IntConsumer sink) {
    index.forEachLike(
        hash,
        from,
        to,
        record -> {
          if (Arrays.equals(storedId(record), storedId)) {
            sink.accept(record);
          }
        });
  }
}
