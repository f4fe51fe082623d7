package nearjoin.verdicts.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Rule;
import org.jspecify.annotations.Nullable;

/**
 * One thing that happened to a subject's verdict. Its bytes are {@code key.all} (8), {@code
 * key.anchor} (8), the kind, {@code versions} (8), and then the other fields in order. Without
 * facts, an empty rule is left out. Release 0.4.0 writes no facts, and passes over them.
 *
 * @param size how many records the subject has
 * @param names its first records. Like the rule, only an auditor's write has them, but see {@link
 *     #listing}
 * @param versions those of the {@link Subject} as the event found it
 * @param detail if carried, the versions that it came from. If lapsed under 0.4.0, a digest of the
 *     tokens on which it was given. If notes were erased, whether a record was too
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
    String rule,
    List<Fact> facts) {
  static final int KIND_OFFSET = 2 * Long.BYTES;

  /** The others of a larger cluster are in a {@link MemberList}. */
  public static final int NAMED_RECORDS = 16;

  /** Stored by their places here. */
  public enum Kind {
    @JsonProperty("given")
    GIVEN,
    @JsonProperty("withdrawn")
    WITHDRAWN,
    /** Given under a release that kept no history. It yields to any other on those versions. */
    @JsonProperty("imported")
    IMPORTED,
    /** A run has the same tokens, under other versions or again. See also {@link #isHidden}. */
    @JsonProperty("carried")
    CARRIED,
    /** A run no longer has the subject with those tokens. */
    @JsonProperty("lapsed")
    LAPSED,
    @JsonProperty("notes_erased")
    NOTES_ERASED
  }

  /**
   * An auditor's judgement on a subject as a result has it. Its basis comes before any other facts.
   */
  public static VerdictEvent on(
      Occurrence occurrence,
      Kind kind,
      String by,
      Instant at,
      @Nullable Verdict verdict,
      Fact... more) {
    Subject subject = occurrence.subject();
    List<Fact> facts = new ArrayList<>(List.of(occurrence.basis()));
    facts.addAll(List.of(more));
    if (subject.judged().length < subject.records().length) {
      facts.add(new Fact.BesideOutdated());
    }
    return new VerdictEvent(
        subject.key(),
        kind,
        subject.versions(),
        0,
        subject.judged().length,
        occurrence.firstNames(),
        verdict == null ? occurrence.run().number() : verdict.run(),
        by,
        at,
        verdict,
        occurrence.rule(),
        facts);
  }

  /** One that only records a fact about the judgement on these versions. */
  static VerdictEvent noting(Subject.Key key, long versions, long run, Fact... facts) {
    return noting(key, versions, List.of(), run, facts);
  }

  /**
   * A part of a {@link MemberList} or {@link PairGraph}, which is a history of its own. During an
   * upgrade, voters of 0.4.0 look up the first name of every history, so it has one that no record
   * can have.
   */
  static VerdictEvent listing(Subject.Key key, long run, Fact part) {
    return noting(key, 0, List.of(new Subject.Name("", "")), run, part);
  }

  private static VerdictEvent noting(
      Subject.Key key, long versions, List<Subject.Name> names, long run, Fact... facts) {
    return new VerdictEvent(
        key,
        Kind.CARRIED,
        versions,
        0,
        0,
        names,
        run,
        "",
        Instant.EPOCH,
        null,
        Rule.NONE,
        List.of(facts));
  }

  public static VerdictEvent erasing(
      VerdictHistory history, long run, String by, boolean withARecord) {
    return new VerdictEvent(
        history.key(),
        Kind.NOTES_ERASED,
        0,
        withARecord ? 1 : 0,
        history.size(),
        List.of(),
        run,
        by,
        Instant.now(),
        null,
        Rule.NONE,
        List.of());
  }

  /** Whether it only gave the subject an assignee, or took that away. */
  public boolean isAnAssignment() {
    return fact(Fact.Assigned.class).isPresent()
        || (fact(Fact.Basis.class).isEmpty() && verdict != null && verdict.finding() == null);
  }

  /** For an assignment, {@link #by} is the author of the verdict that it repeats. */
  public String doneBy() {
    return fact(Fact.Assigned.class).map(Fact.Assigned::by).orElse(by);
  }

  public Instant doneAt() {
    return fact(Fact.Assigned.class).map(Fact.Assigned::at).orElse(at);
  }

  /** For an assignment, {@link #run} is that of the verdict that it repeats. */
  public long runOnShow() {
    return fact(Fact.Basis.class).map(Fact.Basis::run).orElse(run);
  }

  /** Of a pair that was judged below cluster version 4, nobody can tell. */
  public boolean isKnownToBeOnACluster() {
    return size > 2 || fact(Fact.OnAClusterOfTwo.class).isPresent();
  }

  boolean givesACluster(Verdict.Finding finding) {
    return verdict != null && verdict.finding() == finding && isKnownToBeOnACluster();
  }

  /** Up to 0.6.0, a judgement was about its records under one rule. */
  boolean isForAllRules() {
    return fact(Fact.Rules.class).isPresent();
  }

  /** Whether it begins a {@link Judgement}. */
  public boolean isAJudgement() {
    return kind == Kind.GIVEN || kind == Kind.WITHDRAWN || kind == Kind.IMPORTED;
  }

  /** One that only records a fact is a carrying from no versions, which 0.4.0 takes for nothing. */
  boolean isHidden() {
    return kind == Kind.CARRIED && detail == 0;
  }

  boolean erasesARecord() {
    return kind == Kind.NOTES_ERASED && detail != 0;
  }

  /** Whether a subject may stand otherwise after it, in some result. */
  boolean bearsOnWhatHolds() {
    return facts.isEmpty()
        || !facts.stream()
            .allMatch(
                it -> it.isADigest() || it instanceof Fact.OfRecords || it instanceof Fact.About);
  }

  public <T extends Fact> Optional<T> fact(Class<T> type) {
    return facts.stream().filter(type::isInstance).map(type::cast).findFirst();
  }

  public VerdictEvent withoutNote() {
    Verdict blank = verdict == null ? null : verdict.withoutNote();
    return new VerdictEvent(
        key, kind, versions, detail, size, names, run, by, at, blank, rule, facts);
  }

  /**
   * Since cluster version 5. Under the key that these records have in any run, so that two writes
   * which race always meet.
   */
  public VerdictEvent underNoRule() {
    Subject.Key plain = new Subject.Key(key.anchor(), key.records(rule));
    return new VerdictEvent(
        plain, kind, versions, detail, size, names, run, by, at, verdict, Rule.NONE, facts);
  }

  /** With or without the mark of being {@link Fact.Contested}. */
  public VerdictEvent contested(boolean is) {
    List<Fact> all = new ArrayList<>(facts);
    all.remove(new Fact.Contested());
    if (is) {
      all.add(new Fact.Contested());
    }
    return new VerdictEvent(
        key, kind, versions, detail, size, names, run, by, at, verdict, rule, all);
  }

  public VerdictEvent withoutDigest() {
    return new VerdictEvent(
        key,
        kind,
        versions,
        kind == Kind.LAPSED ? TokenDigests.UNKNOWN : detail,
        size,
        names,
        run,
        by,
        at,
        verdict,
        rule,
        facts.stream().filter(it -> !it.isADigest()).toList());
  }

  @SuppressWarnings("EnumOrdinal")
  public byte[] encode() {
    ByteWriter out = new ByteWriter().fixed(key.all(), Long.BYTES).fixed(key.anchor(), Long.BYTES);
    out.number(kind.ordinal()).fixed(versions, Long.BYTES).number(detail).number(size);
    out.list(names, name -> name.write(out));
    out.number(run).text(by).number(at.getEpochSecond()).flag(verdict != null);
    if (verdict != null) {
      out.number(verdict.finding() == null ? 0 : 1 + verdict.finding().ordinal());
      out.text(verdict.note()).text(Objects.requireNonNullElse(verdict.assignee(), ""));
    }
    if (!rule.isEmpty() || !facts.isEmpty()) {
      out.text(rule);
    }
    facts.forEach(fact -> fact.write(out));
    return out.toBytes();
  }

  @SuppressWarnings("EnumOrdinal")
  public static VerdictEvent decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Subject.Key key = readKey(in);
    Kind kind = Kind.values()[in.below(Kind.values().length)];
    long versions = in.fixed(Long.BYTES);
    long detail = in.number();
    int size = in.smallNumber();
    List<Subject.Name> names = in.list(() -> Subject.Name.read(in));
    long run = in.number();
    String by = in.text();
    Instant at = readTime(in);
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
    List<Fact> facts = new ArrayList<>();
    while (in.remaining() > 0) {
      facts.add(Fact.read(in));
    }
    return new VerdictEvent(
        key, kind, versions, detail, size, names, run, by, at, verdict, rule, facts);
  }

  static Instant readTime(ByteReader in) {
    return Instant.ofEpochSecond(Math.clamp(in.number(), 0, Instant.MAX.getEpochSecond()));
  }

  static Subject.Key readKey(ByteReader in) {
    long all = in.fixed(Long.BYTES);
    return new Subject.Key(in.fixed(Long.BYTES), all);
  }
}
