package nearjoin.verdicts.store;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.results.NumberColumn;
import nearjoin.results.RecordTable;
import nearjoin.verdicts.findings.FormerFinding;
import nearjoin.verdicts.findings.LapsedConfirmation;
import nearjoin.verdicts.findings.Outcome;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.VerdictEvent;
import org.jspecify.annotations.Nullable;

/**
 * Where to find each {@link FormerFinding} of one run, as of one event, in about 30 bytes. It never
 * changes.
 *
 * <p>A record is listed once, with the first {@link Outcome} that any of its lapsed confirmations
 * gives it. It is left out while another confirmation of it holds, or may.
 */
public final class FormerFindings implements LatestState.State {
  private static final OfOffice NONE = new OfOffice(new Entries(), new BitSet(), Map.of());

  private final long serial;
  private final Map<String, OfOffice> byOffice;

  /** The lists that records are in. */
  public enum Kind {
    REOPENED,
    PENDING,
    UNPAIRED,
    FIXED;

    static Kind of(Outcome outcome) {
      return outcome.isUnpaired() ? UNPAIRED : valueOf(outcome.name());
    }
  }

  /**
   * One office's entries, and those of them that are listed.
   *
   * @param confirmed the entries whose records are confirmed again, or may be
   */
  private record OfOffice(Entries entries, BitSet confirmed, Map<Kind, IntArrayList> lists) {
    IntArrayList listed(Kind kind) {
      return lists.getOrDefault(kind, new IntArrayList(0));
    }
  }

  private FormerFindings(long serial, Map<String, OfOffice> byOffice) {
    this.serial = serial;
    this.byOffice = byOffice;
  }

  /** Reads every subject history in which a verdict has lapsed. */
  static FormerFindings of(VerdictReader reader, RecordStates states) {
    return new FormerFindings(0, Map.of())
        .with(reader, states, new ConcurrentHashMap<>(), reader.view().withLapses());
  }

  public int count(String office, Kind kind) {
    return byOffice.getOrDefault(office, NONE).listed(kind).size();
  }

  /** An office's, in an order that holds from run to run. The list is for one thread. */
  public IntFunction<FormerFinding> list(VerdictReader reader, String office, Kind kind) {
    OfOffice own = byOffice.getOrDefault(office, NONE);
    Entries entries = own.entries();
    // Going through a large cluster is not worth doing for each of its records.
    Map<Long, Map<Long, FormerFinding>> large = new HashMap<>();
    return index -> {
      int at = own.listed(kind).get(index);
      long anchor = entries.anchors.get(at);
      Map<Long, FormerFinding> byRecord = large.get(anchor);
      if (byRecord == null) {
        byRecord =
            reader.view().subjectHistoriesAt(anchor).stream()
                .flatMap(it -> LapsedConfirmation.allIn(it, reader.run()).stream())
                .collect(
                    Collectors.toMap(
                        it -> it.record().hash(),
                        it -> it,
                        BinaryOperator.minBy(Comparator.comparing(FormerFinding::outcome))));
        if (byRecord.size() > VerdictEvent.NAMED_RECORDS) {
          large.put(anchor, byRecord);
        }
      }
      return Objects.requireNonNull(byRecord.get(entries.records.get(at)));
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
  FormerFindings movedTo(VerdictReader reader, RecordStates states, List<SubjectHistory> changed) {
    LongHashSet anchors = new LongHashSet();
    for (SubjectHistory subject : changed) {
      if (subject.hasEverLapsed()) {
        anchors.add(subject.anchor());
      }
      mayOverrule(subject).forEach(anchors::add);
    }
    List<SubjectHistory> again =
        Arrays.stream(anchors.toArray())
            .boxed()
            .flatMap(it -> reader.view().subjectHistoriesAt(it).stream())
            .toList();
    Map<String, Entries> found = new ConcurrentHashMap<>();
    again.stream()
        .flatMap(subject -> subject.names().stream())
        .forEach(
            name ->
                found.computeIfAbsent(
                    name.office(),
                    it -> byOffice.getOrDefault(it, NONE).entries().without(anchors)));
    return with(reader, states, found, again.stream());
  }

  /** The anchors of the lapsed confirmations that have two or more of a subject's records. */
  private LongStream mayOverrule(SubjectHistory subject) {
    LongHashSet once = new LongHashSet();
    return subject.names().stream()
        .flatMapToLong(
            it -> byOffice.getOrDefault(it.office(), NONE).entries().anchorsOf(it.hash()))
        .filter(it -> !once.add(it));
  }

  private FormerFindings with(
      VerdictReader reader,
      RecordStates states,
      Map<String, Entries> found,
      Stream<SubjectHistory> subjects) {
    subjects.parallel().forEach(it -> add(it, reader.run(), found));
    Map<String, OfOffice> all = new ConcurrentHashMap<>(byOffice);
    found.entrySet().parallelStream()
        .forEach(
            it ->
                all.put(it.getKey(), new OfOffice(it.getValue().sorted(), new BitSet(), Map.of())));
    all.replaceAll((office, own) -> listed(own, found.containsKey(office), states));
    return new FormerFindings(reader.view().serial(), all);
  }

  private static void add(SubjectHistory subject, RunSubjects run, Map<String, Entries> found) {
    Set<Subject.Name> left = new HashSet<>(subject.names());
    BiConsumer<Subject.Name, @Nullable Outcome> add =
        (name, outcome) -> {
          Entries entries = found.computeIfAbsent(name.office(), _ -> new Entries());
          // One entry for each rule under which the result has the record, or one for none.
          int[] numbers = run.result().records().versionsOf(name.office(), name.id()).toArray();
          for (int number : numbers.length == 0 ? new int[] {RecordTable.ABSENT} : numbers) {
            entries.add(name.hash(), subject.anchor(), outcome, number);
          }
        };
    for (FormerFinding it : LapsedConfirmation.allIn(subject, run)) {
      add.accept(it.record(), it.outcome());
      left.remove(it.record());
    }
    if (!left.isEmpty() && LapsedConfirmation.of(subject, run).isPresent()) {
      // These get a finding again if the verdict that excepts their pairs is withdrawn.
      left.forEach(it -> add.accept(it, null));
    }
  }

  private static OfOffice listed(OfOffice own, boolean isNew, RecordStates states) {
    Entries entries = own.entries();
    BitSet confirmed = new BitSet();
    entries.present.stream()
        .filter(
            at ->
                states.stateOf(entries.numbers.get(at)).compareTo(SegmentVerdicts.State.PENDING)
                    <= 0)
        .forEach(confirmed::set);
    if (!isNew && confirmed.equals(own.confirmed())) {
      return own;
    }
    Map<Kind, IntArrayList> lists = new EnumMap<>(Kind.class);
    for (int from = 0, to = 0; from < entries.records.size(); from = to) {
      boolean hidden = false;
      while (to < entries.records.size() && entries.records.get(to) == entries.records.get(from)) {
        hidden |= confirmed.get(to++);
      }
      Outcome first = entries.outcomes.get(from);
      if (!hidden && first != null) {
        lists.computeIfAbsent(Kind.of(first), _ -> new IntArrayList()).add(from);
      }
    }
    return new OfOffice(entries, confirmed, lists);
  }

  /** Former findings in columns: the record's hash, and the subject history's anchor. */
  private static final class Entries {
    private static final Comparator<@Nullable Outcome> ORDER =
        Comparator.nullsLast(Comparator.<Outcome>naturalOrder());

    private final LongArrayList records = new LongArrayList();
    private final LongArrayList anchors = new LongArrayList();
    private final List<@Nullable Outcome> outcomes = new ArrayList<>();

    /** The result's numbers for the records that are present in it. */
    private final IntArrayList numbers = new IntArrayList();

    private final BitSet present = new BitSet();

    synchronized void add(long record, long anchor, @Nullable Outcome outcome, int number) {
      present.set(records.size(), number != RecordTable.ABSENT);
      records.add(record);
      anchors.add(anchor);
      outcomes.add(outcome);
      numbers.add(number);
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
      order = order != 0 ? order : ORDER.compare(outcomes.get(a), outcomes.get(b));
      return order != 0 ? order : Long.compare(anchors.get(a), anchors.get(b));
    }

    private Entries chosen(IntStream places) {
      Entries copy = new Entries();
      places.forEach(
          at -> copy.add(records.get(at), anchors.get(at), outcomes.get(at), numbers.get(at)));
      return copy;
    }
  }
}
