package nearjoin.entities;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * An auditor's statement that two records are of one entity, whatever the rules find.
 *
 * <pre>
 * WAITING, DORMANT --a run that has both records--> ACTIVE
 * WAITING, ACTIVE  --a run that lacks one---------> DORMANT
 * any of these     --an auditor-------------------> WITHDRAWN
 * </pre>
 *
 * @param by the name of the auditor's credential
 */
public record Link(@JsonUnwrapped Ends ends, String by, Instant at, String note, State state) {
  /** Stored by their names. */
  public enum State {
    @JsonProperty("waiting")
    WAITING,
    @JsonProperty("active")
    ACTIVE,
    @JsonProperty("dormant")
    DORMANT,
    @JsonProperty("withdrawn")
    WITHDRAWN
  }

  /** Two records, of which {@code a} is the first by name. */
  public record Ends(RecordName a, RecordName b) {
    public static Ends of(RecordName one, RecordName other) {
      return one.compareTo(other) < 0 ? new Ends(one, other) : new Ends(other, one);
    }

    public Stream<RecordName> both() {
      return Stream.of(a, b);
    }

    public boolean has(RecordName name) {
      return a.equals(name) || b.equals(name);
    }
  }

  public Link in(State other) {
    return new Link(ends, by, at, note, other);
  }

  public byte[] encode() {
    ByteWriter out = ends.b.write(ends.a.write(new ByteWriter()));
    return out.text(by).number(at.getEpochSecond()).text(note).text(state.name()).toBytes();
  }

  public static Link decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Link(
        new Ends(RecordName.read(in), RecordName.read(in)),
        in.text(),
        Instant.ofEpochSecond(in.number()),
        in.text(),
        State.valueOf(in.text()));
  }
}
