package nearjoin.cluster.verdicts.store;

import static nearjoin.results.RecordTable.ABSENT;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.findings.FormerFinding;
import nearjoin.cluster.verdicts.findings.FormerFinding.Outcome;
import nearjoin.cluster.verdicts.findings.LapsedConfirmation;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.SubjectHistory;
import nearjoin.cluster.verdicts.model.VerdictEvent;
import nearjoin.results.NumberColumn;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;

/**
 * Where to find each {@link FormerFinding} of one run, as of one event, in about 40 bytes. It never
 * changes.
 *
 * <p>A record is listed as fixed only if no confirmation of it stands, under any rule, and it
 * matches nothing that it was ever confirmed with, under the rule of that confirmation, and its
 * last match did not go through new terms alone. It is listed as reopened only while it waits for
 * an auditor.
 */
public final class FormerFindings implements LatestState.State {
  private static final OfOffice NONE =
      new OfOffice(new Entries(), new BitSet(), new BitSet(), new int[0], new int[0]);

  private final long serial;
  private final Map<String, OfOffice> byOffice;

  /**
   * One office's entries, and those of them that are listed.
   *
   * @param confirmed the entries whose records are confirmed again, or may be
   * @param decided those whose records no longer wait for an auditor
   */
  private record OfOffice(
      Entries entries, BitSet confirmed, BitSet decided, int[] fixed, int[] reopened) {
    int[] listed(boolean asFixed) {
      return asFixed ? fixed : reopened;
    }
  }

  private FormerFindings(long serial, Map<String, OfOffice> byOffice) {
    this.serial = serial;
    this.byOffice = byOffice;
  }

  /** Reads every subject history in which a verdict has lapsed. */
  static FormerFindings of(VerdictReader reader, RunVerdicts verdicts) {

    return new FormerFindings(0, Map.of())
        .with(reader, verdicts, new ConcurrentHashMap<>(), reader.view().withLapses());
  }

  public int count(String office, boolean fixed) {
    return byOffice.getOrDefault(office, NONE).listed(fixed).length;
  }

  /** Whether a record of the office {@link FormerFinding#mayChange}. */
  public boolean mayChange(String office) {
    return !byOffice.getOrDefault(office, NONE).entries().mayChange.isEmpty();
  }

  /** An office's, in an order that holds from run to run. The list is for one thread. */
  public IntFunction<FormerFinding> list(VerdictReader reader, String office, boolean fixed) {
    OfOffice own = byOffice.getOrDefault(office, NONE);
    Entries entries = own.entries();
    // Going through a large cluster is not worth doing for each of its records.
    Map<Long, Map<Long, List<FormerFinding>>> large = new HashMap<>();
    return index -> {
      int at = own.listed(fixed)[index];
      long anchor = entries.anchors.get(at);
      Map<Long, List<FormerFinding>> byRecord = large.get(anchor);
      if (byRecord == null) {
        byRecord = byRecord(reader.view().subjectHistoriesAt(anchor), reader.run(), fixed);
        if (byRecord.size() > VerdictEvent.NAMED_RECORDS) {
          large.put(anchor, byRecord);
        }
      }
      return Objects.requireNonNull(byRecord.get(entries.records.get(at))).stream()
          .filter(
              it ->
                  it.outcome() == entries.outcome(at)
                      && it.rule().hashCode() == entries.rules.get(at))
          .findFirst()
          .orElseThrow();
    };
  }

  @Override
  public long serial() {
    return serial;
  }

  /**
   * The state for a reader of the same run.
   *
   * @param changed the subject histories that differ between this state's view and the reader's
   */
  FormerFindings movedTo(VerdictReader reader, RunVerdicts verdicts, List<SubjectHistory> changed) {
    LongHashSet anchors = new LongHashSet();
    changed.stream().filter(SubjectHistory::hasEverLapsed).forEach(it -> anchors.add(it.anchor()));

    changed.stream()
        .filter(it -> it.size() == 2 || it.wasADistinctCluster())
        .flatMapToLong(this::mayOverrule)
        .forEach(anchors::add);
    List<SubjectHistory> again =
        Arrays.stream(anchors.toArray())
            .boxed()
            .flatMap(it -> reader.view().subjectHistoriesAt(it).stream())
            .toList();
    Map<String, Entries> found = new ConcurrentHashMap<>();
    again.stream()
        .flatMap(subjectHistory -> subjectHistory.names().stream())
        .forEach(
            name ->
                found.computeIfAbsent(
                    name.office(),
                    it -> byOffice.getOrDefault(it, NONE).entries().without(anchors)));
    return new FormerFindings(serial, byOffice).with(reader, verdicts, found, again.stream());
  }

  /**
   * The anchors of the lapsed confirmations that have two or more of a subject history's records.
   */
  private LongStream mayOverrule(SubjectHistory subjectHistory) {
    LongHashSet once = new LongHashSet();
    return subjectHistory.names().stream()
        .flatMapToLong(
            it -> byOffice.getOrDefault(it.office(), NONE).entries().anchorsOf(it.hash()))
        .filter(it -> !once.add(it));
  }

  /**
   * A lone pair that is fixed has neither record matched, which spares a search of all segments.
   */
  private Map<Long, List<FormerFinding>> byRecord(
      List<SubjectHistory> subjectHistories, RunSubjects run, boolean fixed) {
    SubjectHistory first = subjectHistories.getFirst();
    return (fixed
                && subjectHistories.size() == 1
                && first.size() == 2
                && first.histories().size() == 1
            ? LapsedConfirmation.allUnmatchedIn(first, run).stream()
            : subjectHistories.stream().flatMap(it -> LapsedConfirmation.allIn(it, run).stream()))
        .collect(Collectors.groupingBy(it -> it.record().hash()));
  }

  private FormerFindings with(
      VerdictReader reader,
      RunVerdicts verdicts,
      Map<String, Entries> found,
      Stream<SubjectHistory> subjectHistories) {
    Result result = reader.run().result();
    subjectHistories
        .parallel()
        .forEach(
            subjectHistory -> {
              for (FormerFinding it : LapsedConfirmation.allIn(subjectHistory, reader.run())) {
                Subject.Name name = it.record();
                Entries entries = found.computeIfAbsent(name.office(), _ -> new Entries());
                // One entry for each rule under which the result has the record, or one for none.
                int[] numbers = result.records().versionsOf(name.office(), name.id()).toArray();
                for (int number : numbers.length == 0 ? new int[] {ABSENT} : numbers) {
                  entries.add(
                      name.hash(),
                      it.rule().hashCode(),
                      subjectHistory.anchor(),
                      it.outcome(),
                      it.since(),
                      it.mayChange(),
                      number);
                }
              }
            });
    Map<String, OfOffice> all = new ConcurrentHashMap<>(byOffice);
    found.entrySet().parallelStream()
        .forEach(
            it ->
                all.put(
                    it.getKey(),
                    new OfOffice(
                        it.getValue().sorted(),
                        new BitSet(),
                        new BitSet(),
                        new int[0],
                        new int[0])));
    all.replaceAll((office, own) -> listed(own, found.containsKey(office), result, verdicts));
    return new FormerFindings(reader.view().serial(), all);
  }

  private static OfOffice listed(OfOffice own, boolean isNew, Result result, RunVerdicts verdicts) {
    Entries entries = own.entries();
    BitSet confirmed = new BitSet();
    BitSet decided = new BitSet();
    entries.present.stream()
        .forEach(
            at -> {
              int record = entries.numbers.get(at);
              LiveSegment home = result.segments().ofRecord(record);
              SegmentVerdicts.State state = verdicts.of(home).stateOf(home, record);
              confirmed.set(
                  at,
                  state == SegmentVerdicts.State.CONFIRMED
                      || state == SegmentVerdicts.State.PENDING);
              // A part decides only its own pairs, and a reopened record has one outside it.
              boolean open =
                  state == SegmentVerdicts.State.OPEN
                      || (state == SegmentVerdicts.State.CLEARED
                          && verdicts.of(home).stateByParts(home, record) == state);
              decided.set(at, !open || home.rule().hashCode() != entries.rules.get(at));
            });
    if (!isNew && confirmed.equals(own.confirmed()) && decided.equals(own.decided())) {
      return own;
    }
    IntArrayList fixed = new IntArrayList();
    IntArrayList reopened = new IntArrayList();
    for (int from = 0, to = 0; from < entries.records.size(); from = to) {
      boolean isFixed = true;
      long parted = 0;
      for (;
          to < entries.records.size() && entries.records.get(to) == entries.records.get(from);
          to++) {
        Outcome outcome = entries.outcome(to);
        isFixed &=
            outcome != Outcome.REOPENED && outcome != Outcome.OVERRULED && !confirmed.get(to);
        if (outcome == Outcome.PARTED || outcome == Outcome.UNDECIDED) {
          parted = Math.max(parted, entries.since.get(to));
        }
      }
      IntArrayList list = isFixed ? fixed : reopened;
      for (int at = from, last = -1; at < to; at++) {
        boolean listed =
            isFixed
                ? entries.outcome(at) == Outcome.FIXED && entries.since.get(at) > parted
                : entries.outcome(at) == Outcome.REOPENED && !decided.get(at);
        if (listed && (last < 0 || entries.rules.get(last) != entries.rules.get(at))) {
          list.add(at);
          last = at;
        }
      }
    }
    return new OfOffice(entries, confirmed, decided, fixed.toArray(), reopened.toArray());
  }

  /**
   * Former findings in columns: the hashes of record and rule, and the subject history's anchor.
   */
  private static final class Entries {
    private final LongArrayList records = new LongArrayList();
    private final IntArrayList rules = new IntArrayList();
    private final LongArrayList anchors = new LongArrayList();
    private final List<Outcome> outcomes = new ArrayList<>();
    private final LongArrayList since = new LongArrayList();

    /** The result's numbers for the records that are present in it. */
    private final IntArrayList numbers = new IntArrayList();

    private final BitSet present = new BitSet();
    private final BitSet mayChange = new BitSet();

    synchronized void add(
        long record, int rule, long anchor, Outcome outcome, long run, boolean open, int number) {
      outcomes.add(outcome);
      mayChange.set(records.size(), open);
      since.add(run);
      present.set(records.size(), number != ABSENT);
      records.add(record);
      rules.add(rule);
      anchors.add(anchor);
      numbers.add(number);
    }

    Outcome outcome(int at) {
      return outcomes.get(at);
    }

    /** Each once. The entries are sorted. */
    LongStream anchorsOf(long record) {
      return IntStream.range(
              NumberColumn.firstAtLeast(record, records.size(), records::get), records.size())
          .takeWhile(at -> records.get(at) == record)
          .mapToLong(anchors::get)
          .distinct();
    }

    Entries without(LongHashSet stale) {
      return chosen(
          IntStream.range(0, records.size()).filter(at -> !stale.contains(anchors.get(at))));
    }

    Entries sorted() {
      return chosen(Arrays.stream(IndirectSort.mergesort(0, records.size(), this::compare)));
    }

    private int compare(int a, int b) {
      int order = Long.compare(records.get(a), records.get(b));
      order = order != 0 ? order : Integer.compare(rules.get(a), rules.get(b));
      return order != 0 ? order : Long.compare(anchors.get(a), anchors.get(b));
    }

    private Entries chosen(IntStream places) {
      Entries copy = new Entries();
      places.forEach(
          at ->
              copy.add(
                  records.get(at),
                  rules.get(at),
                  anchors.get(at),
                  outcome(at),
                  since.get(at),
                  mayChange.get(at),
                  numbers.get(at)));
      return copy;
    }
  }
}
