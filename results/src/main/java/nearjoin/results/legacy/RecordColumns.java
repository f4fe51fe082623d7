package nearjoin.results.legacy;

import static nearjoin.common.codec.ByteReader.malformed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordTable;
import nearjoin.results.TokenDigest;
import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;

/**
 * A {@link RecordTable} as releases up to 0.3.0 stored it: the kinds, the offices, each office's
 * ascending sequence numbers, and each id as the bytes that it shares with the one before, and the
 * rest.
 */
final class RecordColumns {
  private static final int MAX_SHARED_ID_BYTES = 127;

  /** The id that was last read. */
  private byte[] id = new byte[MAX_SHARED_ID_BYTES];

  private int idLength;

  private RecordColumns() {}

  static RecordTable read(Columns.Reader in) {
    ByteReader structure = in.column(Name.STRUCTURE);
    List<String> kinds = structure.list(structure::text);
    RecordColumns columns = new RecordColumns();
    List<OfficeRecords> parts = new ArrayList<>();
    for (String office : structure.list(structure::text)) {
      if (!parts.isEmpty() && RecordTable.BYTEWISE.compare(parts.getLast().office(), office) > 0) {
        throw malformed("offices out of order");
      }
      parts.add(columns.readOffice(office, kinds, in));
    }
    return RecordTable.of(parts);
  }

  private OfficeRecords readOffice(String office, List<String> kinds, Columns.Reader in) {
    OfficeRecords.Builder part = new OfficeRecords.Builder(office);
    ByteReader lengths = in.column(Name.ID_LENGTHS);
    for (long sequence : in.column(Name.SEQUENCES).ascending()) {
      int shared = lengths.below(Math.min(idLength, MAX_SHARED_ID_BYTES) + 1);
      replaceEnd(shared, in.column(Name.ID_TEXT).raw(lengths.smallNumber()));
      String kind = kinds.get(in.column(Name.KINDS).below(kinds.size()));
      part.add(sequence, id, 0, idLength, kind, TokenDigest.UNKNOWN);
    }
    return part.build();
  }

  private void replaceEnd(int shared, byte[] rest) {
    idLength = shared + rest.length;
    id = idLength > id.length ? Arrays.copyOf(id, idLength) : id;
    System.arraycopy(rest, 0, id, shared, rest.length);
  }
}
