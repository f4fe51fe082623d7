package nearjoin.entities;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * An auditor's statement that two records are of one entity, whatever the rules find.
 *
 * <pre>
 * WAITING, DORMANT --a run that has both records--> ACTIVE
 * WAITING, ACTIVE   --a run after one has gone-----> DORMANT
 * any of these     --an auditor-------------------> WITHDRAWN
 * </pre>
 *
 * @param by the name of the auditor's credential
 * @param linked the versions of its two records that were linked. It is empty below cluster version
 *     4
 */
public record Link(
    @JsonUnwrapped Ends ends,
    String by,
    Instant at,
    String note,
    State state,
    @JsonIgnore List<WritePlace> linked) {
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

  public Link(Ends ends, String by, Instant at, String note, State state) {
    this(ends, by, at, note, state, List.of());
  }

  public Link in(State other) {
    return new Link(ends, by, at, note, other, linked);
  }

  /**
   * Tells it from an earlier or later link of its records. It gets into the audit trail, which no
   * erasure reaches, so it has too little of the note to confirm a guess.
   */
  @JsonProperty("revision")
  public long revision() {
    return (at.getEpochSecond() << 12)
        | (Hashes.digest(new ByteWriter().text(by).text(note).toBytes()) & 0xfff);
  }

  public Link between(List<WritePlace> versions) {
    return new Link(ends, by, at, note, state, versions);
  }

  /**
   * Whether it goes with an erased record, and is not that of a newer one under the same id.
   *
   * @param upTo the last write that the erasure covers, or null for all
   */
  public boolean isErasedWith(RecordName name, @Nullable WritePlace upTo) {
    return ends.has(name)
        && (upTo == null
            || linked.isEmpty()
            || !linked.get(ends.a.equals(name) ? 0 : 1).follows(upTo));
  }

  public byte[] encode() {
    ByteWriter out = ends.b.write(ends.a.write(new ByteWriter()));
    out.text(by).number(at.getEpochSecond()).text(note).text(state.name());
    if (!linked.isEmpty()) {
      out.list(linked, it -> out.number(it.incarnation()).number(it.sequence()));
    }
    return out.toBytes();
  }

  public static Link decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Link(
        new Ends(RecordName.read(in), RecordName.read(in)),
        in.text(),
        Instant.ofEpochSecond(in.number()),
        in.text(),
        State.valueOf(in.text()),
        in.remaining() == 0
            ? List.of()
            : in.list(() -> new WritePlace(in.smallNumber(), in.number())));
  }
}
