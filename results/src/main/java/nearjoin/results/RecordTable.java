package nearjoin.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.codec.ByteReader.malformed;

import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Record versions, sorted by office (bytewise) and then by sequence number. */
public final class RecordTable implements RecordOffices {
  public static final int ABSENT = -1;
  public static final Comparator<String> BYTEWISE =
      Comparator.comparing(office -> office.getBytes(UTF_8), Arrays::compareUnsigned);
  private static final int STRIDE_BITS = 8;
  private static final long SEQUENCE_BYTES = 4;

  private final OfficeRecords[] parts;
  private final List<String> offices;

  private final ObjectIntHashMap<String> officeNumbers = new ObjectIntHashMap<>();
  private final int[] officeStarts;

  /** The office of every 256th record, from which any record's is a step or two away. */
  private final int[] officeOfStride;

  private RecordTable(OfficeRecords[] parts) {
    this.parts = parts;
    offices = Arrays.stream(parts).map(OfficeRecords::office).toList();

    officeStarts = new int[parts.length + 1];
    for (int office = 0; office < parts.length; office++) {
      if (!officeNumbers.putIfAbsent(offices.get(office), office)) {
        throw malformed("an office that is named twice");
      }
      officeStarts[office + 1] = Math.addExact(officeStarts[office], parts[office].size());
    }
    officeOfStride = new int[Math.ceilDiv(size(), 1 << STRIDE_BITS)];
    for (int stride = 1; stride < officeOfStride.length; stride++) {
      officeOfStride[stride] = officeFrom(officeOfStride[stride - 1], stride << STRIDE_BITS);
    }
  }

  /** Takes offices in any order, and leaves out those without a record. */
  public static RecordTable of(Collection<OfficeRecords> offices) {
    return new RecordTable(
        offices.stream()
            .filter(part -> part.size() > 0)
            .sorted(Comparator.comparing(OfficeRecords::office, BYTEWISE))
            .toArray(OfficeRecords[]::new));
  }

  /** Takes versions in any order, and names each once. */
  public static RecordTable naming(Stream<RecordRef> versions) {
    return of(
        versions.collect(Collectors.groupingBy(RecordRef::office)).values().parallelStream()
            .map(OfficeRecords::naming)
            .toList());
  }

  public int size() {
    return officeStarts[parts.length];
  }

  public List<String> offices() {
    return offices;
  }

  /** In the order in which they first occur. */
  public List<String> kinds() {
    return IntStream.range(0, size()).mapToObj(this::kind).distinct().toList();
  }

  public long heapBytes() {
    return SEQUENCE_BYTES * size()
        + Arrays.stream(parts).mapToLong(it -> it.details().heapBytes()).sum();
  }

  public String office(int record) {
    return offices.get(officeNumber(record));
  }

  public long sequence(int record) {
    int office = officeNumber(record);
    return parts[office].sequence(record - officeStarts[office]);
  }

  public String id(int record) {
    return StoredIds.text(storedId(record));
  }

  /** Of its {@link #storedId}. */
  public int idLength(int record) {
    int office = officeNumber(record);
    return parts[office].details().idLength(record - officeStarts[office]);
  }

  /** In the form of {@link StoredIds}. */
  public byte[] storedId(int record) {
    int office = officeNumber(record);
    return parts[office].details().storedId(record - officeStarts[office]);
  }

  public String kind(int record) {
    int office = officeNumber(record);
    return parts[office].details().kind(record - officeStarts[office]);
  }

  /** See {@link RecordRef#digest}. */
  public int digest(int record) {
    int office = officeNumber(record);
    return parts[office].details().digest(record - officeStarts[office]);
  }

  public RecordRef ref(int record) {
    int office = officeNumber(record);
    return parts[office].ref(record - officeStarts[office]);
  }

  public IntStream ofOffice(String office) {
    return IntStream.range(start(office), start(office) + part(office).size());
  }

  /** The index of a version, or {@link #ABSENT}. */
  public int find(String office, long sequence) {
    int number = officeNumbers.getOrDefault(office, ABSENT);
    int place = number == ABSENT ? ABSENT : parts[number].find(sequence);
    return place == ABSENT ? ABSENT : officeStarts[number] + place;
  }

  /** With the same id, kind and digest. */
  public boolean has(RecordRef version) {
    int record = find(version.office(), version.sequence());
    return record != ABSENT && ref(record).equals(version);
  }

  @Override
  public int officeNumber(int record) {
    return officeFrom(officeOfStride[record >>> STRIDE_BITS], record);
  }

  /** Empty if the table does not name the office. */
  public OfficeRecords part(String office) {
    int number = officeNumbers.getOrDefault(office, ABSENT);
    return number == ABSENT ? new OfficeRecords.Builder(office).build() : parts[number];
  }

  /** The index of an office's first record. */
  public int start(String office) {
    return officeStarts[officeNumbers.getOrDefault(office, 0)];
  }

  @Override
  public long checksum(int record) {
    return PairChecksum.ofRecord(office(record), id(record));
  }

  private int officeFrom(int earlierOffice, int record) {
    int office = earlierOffice;
    while (officeStarts[office + 1] <= record) {
      office++;
    }
    return office;
  }
}
