package nearjoin.lab.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** How large the offices are, and how each day's changes fall among them. */
final class History {
  private static final double LARGEST_TO_SMALLEST = 32;
  private static final int OFFICES_PER_BUSY_OFFICE = 10;
  private static final double BUSY_SHARE = 0.6;

  private final WorkloadSpec spec;
  private final List<OfficeHistory> offices;
  private final List<Shares> sharesByDay = new ArrayList<>();
  private final long[][] addedBefore;

  History(WorkloadSpec spec) {
    this.spec = spec;
    sharesByDay.add(initialShares(spec));
    offices =
        Arrays.stream(sharesByDay.getFirst().split(spec.records()))
            .mapToObj(OfficeHistory::new)
            .toList();
    spec.days().forEach(this::addDay);
    addedBefore = new long[sharesByDay.size()][spec.offices()];
    for (int day = 0; day < addedBefore.length; day++) {
      for (int office = 1; office < spec.offices(); office++) {
        OfficeHistory previous = offices.get(office - 1);
        addedBefore[day][office] =
            addedBefore[day][office - 1] + previous.end(day) - previous.firstAdded(day);
      }
    }
  }

  /** How many records the offices before this one add on the day. */
  long addedBefore(int office, int day) {
    return addedBefore[day][office];
  }

  /** Numbers all offices' records that were added on one day, from 0. */
  long placeInItsDay(int office, int index) {
    int day = of(office).dayAdded(index);
    return addedBefore(office, day) + index - of(office).firstAdded(day);
  }

  OfficeHistory of(int office) {
    return offices.get(office);
  }

  /** An office, drawn by the number of records that it has had up to the day. */
  int drawOffice(int day, Dice dice) {
    return sharesByDay.get(day).draw(dice);
  }

  /** The latest day of the kind up to this one, or 0. */
  int latest(DayKind kind, int day) {
    return spec.days().subList(0, day).lastIndexOf(kind) + 1;
  }

  /** Sizes are evenly spaced on a log scale, which puts the largest under 4 times the mean. */
  private static Shares initialShares(WorkloadSpec spec) {
    double spread = spec.equalOffices() ? 1 : LARGEST_TO_SMALLEST;
    List<Double> weights = new ArrayList<>();
    for (double step = 0; step < spec.offices(); step++) {
      weights.add(StrictMath.pow(spread, step / Math.max(1, spec.offices() - 1)));
    }
    Collections.shuffle(weights, new Random(spec.seed()));
    return new Shares(weights.stream().mapToDouble(Double::doubleValue).toArray());
  }

  private void addDay(DayKind kind) {
    int day = sharesByDay.size();
    Dice dice = Dice.of(spec.seed(), "day", day, 0);
    long live = offices.stream().mapToLong(OfficeHistory::liveAtEnd).sum();
    int changes =
        kind == DayKind.ONE_MORE ? ManyClusters.COUNT : (int) Math.round(live * kind.changes);
    int rush = (int) (changes * BUSY_SHARE);
    int[] usual = sharesByDay.getLast().split(changes - rush);
    int[] extra = busyOffices(day, dice).split(rush);
    for (int office = 0; office < usual.length; office++) {
      of(office).addDay(kind, usual[office] + extra[office], dice);
    }
    sharesByDay.add(Shares.of(offices.stream().mapToInt(office -> office.end(day)).toArray()));
  }

  private Shares busyOffices(int day, Dice dice) {
    int[] picks = new int[spec.offices()];
    IntStream.generate(() -> drawOffice(day - 1, dice))
        .limit(Math.ceilDiv(spec.offices(), OFFICES_PER_BUSY_OFFICE))
        .forEach(office -> picks[office]++);
    return Shares.of(picks);
  }
}
