package nearjoin.verdicts.model;

import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Position;

/**
 * Something that a {@link VerdictEvent} records about a {@link Judgement}. Its bytes are the number
 * of its kind, and then its fields in order. None names a serial number, since a repair of the run
 * log may give events others.
 */
public sealed interface Fact {
  void write(ByteWriter out);

  /** A digest would confirm a guess at a record's words, so an erasure removes it. */
  default boolean isADigest() {
    return this instanceof Digest || this instanceof ByField || this instanceof Texts;
  }

  static Fact read(ByteReader in) {
    return switch (in.smallNumber()) {
      case Basis.KIND -> new Basis(in.number(), Reading.read(in), in.list(() -> Share.read(in)));
      case Assigned.KIND -> new Assigned(in.text(), VerdictEvent.readTime(in));
      case Digest.KIND -> new Digest(Reading.read(in), in.fixed(Long.BYTES));
      case Compared.KIND -> new Compared(Reading.read(in), in.fixed(Long.BYTES), in.flag());
      case Excused.KIND -> new Excused(BitSet.valueOf(in.bytes()));
      case Members.KIND -> new Members(in.list(() -> Subject.Name.read(in)));
      case AllPairs.KIND -> new AllPairs(in.fixed(Long.BYTES), in.smallNumber());
      case Pairs.KIND -> new Pairs(in.smallNumber(), in.bytes());
      case ByField.KIND -> ByField.read(in);
      case Texts.KIND -> new Texts(ByField.read(in));
      case Parted.KIND -> new Parted(BitSet.valueOf(in.bytes()), BitSet.valueOf(in.bytes()));
      case Corrected.KIND -> new Corrected(BitSet.valueOf(in.bytes()));
      case FewPartners.KIND -> FewPartners.read(in);
      case OnePartner.KIND -> OnePartner.read(in);
      case About.KIND -> new About(in.number());
      case Rules.KIND -> new Rules(in.list(in::text));
      case LastHeld.KIND -> new LastHeld(in.number());
      case Presences.KIND -> new Presences(in.list(() -> Presence.read(in)));
      case OnAClusterOfTwo.KIND -> new OnAClusterOfTwo();
      case Contested.KIND -> new Contested();
      case BesideOutdated.KIND -> new BesideOutdated();
      default -> throw ByteReader.malformed("an unknown fact of a verdict");
    };
  }

  /**
   * One office's part in a subject.
   *
   * @param cutoff as of which a result has the subject's records of that office
   * @param newest the highest of their sequence numbers there
   */
  record Share(String office, Position cutoff, long newest) {
    /** Whether its cutoff includes a write of the other's history. */
    private boolean reaches(long sequence, Share other, Timeline timeline) {
      return sequence
          <= Math.min(
              cutoff.sequence(),
              timeline.lastShared(office, cutoff.incarnation(), other.cutoff.incarnation()));
    }

    private static Share read(ByteReader in) {
      return new Share(in.text(), Position.read(in), in.number());
    }
  }

  /**
   * What was judged: enough to ask the offices for those very tokens, whatever runs are kept.
   *
   * @param run the one that was on show
   * @param shares ascending by office. There are none if the result may have two records of one
   *     office as of different cutoffs, so that no one question gives their tokens
   */
  record Basis(long run, Reading reading, List<Share> shares) implements Fact {
    private static final int KIND = 1;

    @Override
    public void write(ByteWriter out) {
      reading.write(out.number(KIND).number(run));
      out.list(shares, it -> it.cutoff().write(out.text(it.office())).number(it.newest()));
    }

    public boolean isKnown() {
      return !shares.isEmpty();
    }

    /**
     * Whether another result names the same records by writes that came before these cutoffs, and
     * no earlier than the judged ones. A name lasts only while its tokens do, so those are the
     * judged tokens: under any settings if that result is no older, and else under those that these
     * vouch for. Across an accepted loss, only the writes that survived it count.
     */
    boolean spans(Basis result, Timeline timeline) {
      return (reading.vouchesFor(result.reading) || isNoLaterThan(result.shares, timeline))
          && allOf(
              result.shares,
              (own, other) ->
                  own.newest() <= other.newest() && own.reaches(other.newest(), other, timeline));
    }

    /**
     * Whether an earlier result read the same records in the same way, as of cutoffs by which they
     * had the judged names' writes. It may itself name them by earlier ones.
     */
    boolean reachesBackTo(Basis earlier, Timeline timeline) {
      return reading.equals(earlier.reading)
          && allOf(
              earlier.shares,
              (own, other) ->
                  own.newest() <= other.cutoff().sequence()
                      && own.reaches(other.cutoff().sequence(), other, timeline));
    }

    /** Whether a field that counts in an older result, and did not here, may differ by one name. */
    boolean mayHaveChangedUnseenSince(Occurrence older, Timeline timeline) {
      return !reading.vouchesFor(older.reading())
          && !isNoLaterThan(older.basis().shares(), timeline);
    }

    private boolean isNoLaterThan(List<Share> others, Timeline timeline) {
      return allOf(others, (own, other) -> other.reaches(own.cutoff().sequence(), own, timeline));
    }

    private boolean allOf(List<Share> others, BiPredicate<Share, Share> test) {
      return shares.size() == others.size()
          && IntStream.range(0, shares.size())
              .allMatch(at -> test.test(shares.get(at), others.get(at)));
    }
  }

  /** The judgement repeats the one before it, with another assignee or none. */
  record Assigned(String by, Instant at) implements Fact {
    private static final int KIND = 2;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).text(by).number(at.getEpochSecond());
    }
  }

  /**
   * Voters whose states differed took this judgement and one with another finding in the same
   * second, so nobody can tell which is the newer.
   */
  record Contested() implements Fact {
    private static final int KIND = 13;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND);
    }
  }

  /** The cluster on show also had an older version of a judged record, which a note may quote. */
  record BesideOutdated() implements Fact {
    private static final int KIND = 14;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND);
    }
  }

  /**
   * Since cluster version 4. The judged pair was a whole cluster, and so is a part once that grows.
   */
  record OnAClusterOfTwo() implements Fact {
    private static final int KIND = 18;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND);
    }
  }

  /** A digest of the judged records' tokens under one reading. */
  record Digest(Reading reading, long value) implements Fact {
    private static final int KIND = 3;

    @Override
    public void write(ByteWriter out) {
      reading.write(out.number(KIND)).fixed(value, Long.BYTES);
    }
  }

  /**
   * The same for each field apart, which tells whether the records are as they were judged under
   * settings that are yet to come. Under a reading by roles, the digests are of the fields' texts.
   */
  record ByField(Reading reading, SortedMap<String, Long> values) implements Fact {
    private static final int KIND = 7;

    @Override
    public void write(ByteWriter out) {
      writeFields(out.number(KIND));
    }

    private void writeFields(ByteWriter out) {
      reading
          .write(out)
          .list(values.entrySet(), it -> out.text(it.getKey()).fixed(it.getValue(), Long.BYTES));
    }

    /** Whether other records have the same digest in each of some fields. */
    public boolean agreesWith(ByField other, Predicate<String> fields) {
      return Stream.concat(values.keySet().stream(), other.values.keySet().stream())
          .filter(fields)
          .allMatch(it -> Objects.equals(values.get(it), other.values.get(it)));
    }

    private static ByField read(ByteReader in) {
      Reading reading = Reading.read(in);
      SortedMap<String, Long> values = new TreeMap<>();
      for (int left = in.count(); left > 0; left--) {
        values.put(in.text(), in.fixed(Long.BYTES));
      }
      return new ByField(reading, values);
    }
  }

  /**
   * Since cluster version 4. Digests of the fields' texts under any reading, which outlast a change
   * of tokeniser.
   */
  record Texts(ByField digests) implements Fact {
    private static final int KIND = 17;

    @Override
    public void write(ByteWriter out) {
      digests.writeFields(out.number(KIND));
    }
  }

  /** Whether some {@link Subject#versions} have the judged tokens under one reading. */
  record Compared(Reading reading, long versions, boolean same) implements Fact {
    private static final int KIND = 4;

    @Override
    public void write(ByteWriter out) {
      reading.write(out.number(KIND)).fixed(versions, Long.BYTES).flag(same);
    }
  }

  /**
   * What tells of a confirmation's records, and not of whether it holds. They go by their places
   * among {@link SubjectHistory#names}.
   */
  sealed interface OfRecords extends Fact {}

  /** Since cluster version 5. How the offices have the records, from the event's run on. */
  record Presences(List<Presence> byPlace) implements OfRecords {
    private static final int KIND = 25;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).list(byPlace, it -> it.write(out));
    }
  }

  /** Only voters of 0.6.0 read it. They list none of these records as fixed. */
  record Excused(BitSet places) implements OfRecords {
    private static final int KIND = 5;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).bytes(places.toByteArray());
    }
  }

  /** Releases up to 0.6.0 logged it, and nothing reads it. */
  record Parted(BitSet places, BitSet matching) implements OfRecords {
    private static final int KIND = 8;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).bytes(places.toByteArray()).bytes(matching.toByteArray());
    }
  }

  /** Likewise. */
  record Corrected(BitSet places) implements OfRecords {
    private static final int KIND = 9;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).bytes(places.toByteArray());
    }
  }

  /** The partners that some of a cluster's records had. For the others, any member may be one. */
  record FewPartners(SortedMap<Integer, List<Integer>> byPlace) implements OfRecords {
    private static final int KIND = 10;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND)
          .list(
              byPlace.entrySet(),
              it -> out.number(it.getKey()).list(it.getValue(), at -> out.number(at)));
    }

    private static FewPartners read(ByteReader in) {
      SortedMap<Integer, List<Integer>> byPlace = new TreeMap<>();
      for (int left = in.count(); left > 0; left--) {
        byPlace.put(in.smallNumber(), in.list(in::smallNumber));
      }
      return new FewPartners(byPlace);
    }
  }

  /** One partner each of records that {@link FewPartners} leaves out, for a finding to name. */
  record OnePartner(SortedMap<Integer, Integer> byPlace) implements OfRecords {
    private static final int KIND = 16;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND)
          .list(byPlace.entrySet(), it -> out.number(it.getKey()).number(it.getValue()));
    }

    private static OnePartner read(ByteReader in) {
      SortedMap<Integer, Integer> byPlace = new TreeMap<>();
      for (int left = in.count(); left > 0; left--) {
        byPlace.put(in.smallNumber(), in.smallNumber());
      }
      return new OnePartner(byPlace);
    }
  }

  /** Releases up to 0.6.0 logged it, and nothing reads it. */
  record LastHeld(long run) implements OfRecords {
    private static final int KIND = 15;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).number(run);
    }
  }

  /**
   * The rules that had a judgement's records together. Its basis is of the first. A {@link
   * Compared} follows for each of the others. Release 0.6.0 logged this with lapses alone, and
   * passes over it here.
   */
  record Rules(List<String> names) implements OfRecords {
    private static final int KIND = 11;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).list(names, out::text);
    }
  }

  /**
   * The run of the judgement that is meant. Judgements under other settings may have the same
   * versions.
   */
  record About(long run) implements Fact {
    private static final int KIND = 12;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).number(run);
    }
  }

  /** Since cluster version 4. Where the {@link PairGraph} of a distinct cluster is filed. */
  record AllPairs(long anchor, int bytes) implements Fact {
    private static final int KIND = 23;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).fixed(anchor, Long.BYTES).number(bytes);
    }
  }

  /** Since cluster version 4. One of the {@link PairGraphParts}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Pairs(int offset, byte[] bytes) implements Fact {
    private static final int KIND = 24;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).number(offset).bytes(bytes);
    }
  }

  /** A part of a {@link MemberList}. */
  record Members(List<Subject.Name> names) implements Fact {
    private static final int KIND = 6;

    @Override
    public void write(ByteWriter out) {
      out.number(KIND).list(names, name -> name.write(out));
    }
  }
}
