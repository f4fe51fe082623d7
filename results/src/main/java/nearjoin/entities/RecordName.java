package nearjoin.entities;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.RecordTable;

/** A record, whatever its version. Names are ordered bytewise, by office and then by id. */
public record RecordName(@JsonProperty("office") String office, @JsonProperty("id") String id)
    implements Comparable<RecordName> {
  private static final Comparator<RecordName> ORDER =
      Comparator.comparing(RecordName::office, RecordTable.BYTEWISE)
          .thenComparing(RecordName::id, RecordTable.BYTEWISE);

  static RecordName read(ByteReader in) {
    return new RecordName(in.text(), in.text());
  }

  ByteWriter write(ByteWriter out) {
    return out.text(office).text(id);
  }

  @Override
  public int compareTo(RecordName other) {
    return ORDER.compare(this, other);
  }
}
