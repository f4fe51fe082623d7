package nearjoin.cluster.verdicts;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Rule;
import nearjoin.results.StoredIds;
import org.jspecify.annotations.Nullable;

/**
 * One thing that happened to a subject's verdict. Its bytes are {@code key.all} (8), {@code
 * key.anchor} (8), the kind, {@code versions} (8), and then the other fields in order. The rule is
 * left out if it is empty.
 *
 * @param size how many records the subject has
 * @param names its first records. Like the rule, only an auditor's write has them
 * @param versions those of the {@link Subject} as the event found it
 * @param detail if carried, the versions that it came from. If lapsed, a digest of the tokens on
 *     which it was given
 * @param by empty for what the voters did by themselves
 */
public record VerdictEvent(
    Subject.Key key,
    Kind kind,
    long versions,
    long detail,
    int size,
    List<Subject.Name> names,
    long run,
    String by,
    Instant at,
    @Nullable Verdict verdict,
    String rule) {
  static final int KIND_OFFSET = 2 * Long.BYTES;

  /** Stored by their places here. */
  public enum Kind {
    @JsonProperty("given")
    GIVEN,
    @JsonProperty("withdrawn")
    WITHDRAWN,
    /** Given under a release that kept no history. It yields to any other on those versions. */
    @JsonProperty("imported")
    IMPORTED,
    /** A run has the same tokens under other versions. */
    @JsonProperty("carried")
    CARRIED,
    /** A run no longer has the subject with those tokens. */
    @JsonProperty("lapsed")
    LAPSED,
    @JsonProperty("notes_erased")
    NOTES_ERASED
  }

  /** An event on a subject as a run has it. */
  static VerdictEvent on(
      RunSubjects run,
      Subject subject,
      Kind kind,
      String by,
      Instant at,
      @Nullable Verdict verdict) {
    return new VerdictEvent(
        subject.key(),
        kind,
        subject.versions(),
        0,
        subject.records().length,
        run.names(subject),
        verdict == null ? run.report().run() : verdict.run(),
        by,
        at,
        verdict,
        run.rule(subject));
  }

  VerdictEvent withoutNote() {
    Verdict blank =
        verdict == null
            ? null
            : new Verdict(verdict.finding(), "", by, at, run, verdict.assignee());
    return new VerdictEvent(key, kind, versions, detail, size, names, run, by, at, blank, rule);
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] encode() {
    ByteWriter out = new ByteWriter().fixed(key.all(), Long.BYTES).fixed(key.anchor(), Long.BYTES);
    out.number(kind.ordinal()).fixed(versions, Long.BYTES).number(detail).number(size);
    out.list(names, name -> out.text(name.office()).bytes(StoredIds.of(name.id())));
    out.number(run).text(by).number(at.getEpochSecond()).flag(verdict != null);
    if (verdict != null) {
      out.number(verdict.finding() == null ? 0 : 1 + verdict.finding().ordinal());
      out.text(verdict.note()).text(Objects.requireNonNullElse(verdict.assignee(), ""));
    }
    return (rule.isEmpty() ? out : out.text(rule)).toBytes();
  }

  @SuppressWarnings("EnumOrdinal")
  static VerdictEvent decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Subject.Key key = readKey(in);
    Kind kind = Kind.values()[in.below(Kind.values().length)];
    long versions = in.fixed(Long.BYTES);
    long detail = in.number();
    int size = in.smallNumber();
    List<Subject.Name> names =
        in.list(() -> new Subject.Name(in.text(), StoredIds.text(in.bytes())));
    long run = in.number();
    String by = in.text();
    Instant at = Instant.ofEpochSecond(Math.clamp(in.number(), 0, Instant.MAX.getEpochSecond()));
    Verdict verdict = null;
    if (in.flag()) {
      int finding = in.below(1 + Verdict.Finding.values().length);
      verdict =
          new Verdict(
              finding == 0 ? null : Verdict.Finding.values()[finding - 1],
              in.text(),
              by,
              at,
              run,
              in.text());
    }
    String rule = in.remaining() > 0 ? in.text() : Rule.NONE;
    return new VerdictEvent(key, kind, versions, detail, size, names, run, by, at, verdict, rule);
  }

  static Subject.Key readKey(ByteReader in) {
    long all = in.fixed(Long.BYTES);
    return new Subject.Key(in.fixed(Long.BYTES), all);
  }
}
