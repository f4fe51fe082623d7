package nearjoin.verdicts.store;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.results.segment.LiveSegment;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.store.SegmentVerdicts.State;

/**
 * What the verdicts make of each office's records. A result may have a record under several rules,
 * and an interim one in two versions. Here it counts once. Any number of threads may read it.
 */
public final class RecordStates {
  private final RunSubjects run;
  private final RunVerdicts verdicts;
  private final Map<String, OfOffice> byOffice = new ConcurrentHashMap<>();

  /** The counts, and one of the result's numbers for each confirmed record, ascending. */
  @SuppressWarnings("ArrayRecordComponent")
  private record OfOffice(Map<State, Integer> counts, int[] confirmed) {}

  RecordStates(RunSubjects run, RunVerdicts verdicts) {
    this.run = run;
    this.verdicts = verdicts;
  }

  public RunVerdicts verdicts() {
    return verdicts;
  }

  /** Takes any state but cleared. */
  public int count(String office, State state) {
    if (run.hasSeveralRules() || !run.isComplete()) {
      return of(office).counts().getOrDefault(state, 0);
    }
    return run.result().segments().all().stream()
        .mapToInt(it -> verdicts.of(it).count(it, office, state))
        .sum();
  }

  /** The result's number for one of an office's confirmed records, under a rule that has it so. */
  public int confirmed(String office, int index) {
    return of(office).confirmed()[index];
  }

  private OfOffice of(String office) {
    return byOffice.computeIfAbsent(office, this::read);
  }

  private OfOffice read(String office) {
    LongIntHashMap chosen = new LongIntHashMap();
    boolean onlyConfirmed = !run.hasSeveralRules() && run.isComplete();
    run.result()
        .records()
        .ofOffice(office)
        .forEach(
            record -> {
              State state = stateOf(record);
              if (state == State.CONFIRMED || (state != State.CLEARED && !onlyConfirmed)) {
                long name = run.hash(record);
                if (!chosen.containsKey(name) || state.compareTo(stateOf(chosen.get(name))) < 0) {
                  chosen.put(name, record);
                }
              }
            });
    int[] records = chosen.values().toArray();
    Map<State, Integer> counts = new EnumMap<>(State.class);
    Arrays.stream(records).forEach(it -> counts.merge(stateOf(it), 1, Integer::sum));
    return new OfOffice(
        counts,
        Arrays.stream(records).filter(it -> stateOf(it) == State.CONFIRMED).sorted().toArray());
  }

  State stateOf(int record) {
    LiveSegment home = run.result().segments().ofRecord(record);
    return verdicts.of(home).stateOf(home, record);
  }
}
