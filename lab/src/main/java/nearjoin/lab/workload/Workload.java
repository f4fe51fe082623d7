package nearjoin.lab.workload;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * A registry's records, day by day. Offices are numbered as in {@link #offices}, and an office's
 * records by an index from 0. Safe for use by many threads; its streams are lazy.
 */
public final class Workload {
  private final WorkloadSpec spec;
  private final History history;
  private final Planting planting;

  public Workload(WorkloadSpec spec) {
    this.spec = spec;
    history = new History(spec);
    planting = new Planting(spec, history);
  }

  public WorkloadSpec spec() {
    return spec;
  }

  public List<String> offices() {
    return IntStream.range(0, spec.offices())
        .mapToObj(office -> "office-" + Identifiers.padded(office, 4))
        .toList();
  }

  /** The place of an office's name in {@link #offices}. */
  public int numberOf(String office) {
    if (office.matches("office-[0-9]{4}")) {
      int number = Integer.parseInt(office.substring("office-".length()));
      if (number < spec.offices()) {
        return number;
      }
    }
    throw new NearjoinException(ErrorCode.BAD_INPUT, "The workload has no " + office + ".");
  }

  public int lastDay() {
    return spec.days().size();
  }

  /** The records that an office adds or corrects on the day. On day 0, that is all it has. */
  public Stream<SyntheticRecord> writes(int office, int day) {
    return writtenIndexes(office, day).mapToObj(index -> record(office, index, day));
  }

  /** The ids that an office deletes on the day. */
  public Stream<String> deletes(int office, int day) {
    return history.of(office).deleted(day).mapToObj(Workload::idOf);
  }

  /** The records that an office holds at the end of the day. */
  public Stream<SyntheticRecord> live(int office, int day) {
    return liveIndexes(office, day).mapToObj(index -> record(office, index, day));
  }

  public IntStream writtenIndexes(int office, int day) {
    return history.of(office).written(day);
  }

  public IntStream liveIndexes(int office, int day) {
    OfficeHistory records = history.of(office);
    return IntStream.range(0, records.end(day)).filter(index -> records.isLive(index, day));
  }

  /** A record as it stands at the end of the day. */
  public SyntheticRecord record(int office, int index, int day) {
    Draft draft = planting.firstVersion(office, index);
    for (int past = 1; past <= day; past++) {
      if (history.of(office).isCorrectedOn(index, past)) {
        Dice dice = Dice.of(spec.seed() + past, "correction", office, index);
        draft = Slips.several(draft, dice.between(1, 3), dice);
        planting.citeStatute(draft, past);
      }
    }
    return new SyntheticRecord(idOf(index), List.copyOf(draft.fields()));
  }

  /** The source of a planted cross-office copy, which it matched when it was written. Else null. */
  public @Nullable RecordPlace sourceOf(RecordPlace copy) {
    return planting.sourceOf(copy);
  }

  public boolean isLive(RecordPlace place, int day) {
    return history.of(place.office()).isLive(place.index(), day);
  }

  public static String idOf(int index) {
    return Identifiers.padded(index, 7);
  }
}
