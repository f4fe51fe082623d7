package nearjoin.join.postings.filters;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Takes one list through a run as its host and its owner would, and notes what that costs. */
final class ListRun {
  enum Figure {
    POSTINGS,
    /** Those that reach the owner and, at night, wake. */
    COMPARED,
    /** Those with a new posting that the leads alone do not refute. */
    PAIRS,
    OWNER_SECONDS,
    HOST_SECONDS,
    /** Parity bits alone, without sizes, selections or guests. */
    SKETCH_BYTES,
    /** How often an old posting is named and asked for more. */
    OLD_ASKED,
    /** Pairs that survive the top level, true or false, once for each list that has them. */
    CANDIDATES
  }

  /** As in {@code owner.Push}. */
  private static final int GUEST_COST = 5;

  final Map<Figure, Double> figures = new EnumMap<>(Figure.class);
  private final PooledList list;
  private final Bounds bounds;
  private final int[] levels;

  /**
   * @param levels what each posting has revealed, which this run raises
   */
  ListRun(PooledList list, Bounds bounds, int[] levels) {
    this.list = list;
    this.bounds = bounds;
    this.levels = levels;
    int[] present = where(handle -> list.isNight || !list.isAddedAtNight(handle));
    add(Figure.POSTINGS, present.length);
    refine(awake(isHosted() ? pushed(present) : present));
  }

  private boolean isHosted() {
    int guests = where(this::isGuest).length;
    return guests * GUEST_COST < list.length() - guests;
  }

  private boolean isGuest(int handle) {
    return list.office(handle) != PooledList.HOME;
  }

  /** The guests, and those of the host's postings that they have ever left in doubt. */
  private int[] pushed(int[] present) {
    int[] guests = Handles.where(present, this::isGuest);
    for (int guest : guests) {
      levels[guest] = Math.max(levels[guest], RefinementLevels.GUEST);
    }
    double start = cpuSeconds();
    PostingList everyone = asGuests(guests);
    PostingList arrivals = list.isNight ? asGuests(Handles.where(guests, list::isNew)) : everyone;
    int[] pushed =
        Handles.where(
            present,
            handle ->
                isGuest(handle)
                    || (list.isNew(handle) ? everyone : arrivals).admits(list.posting(handle))
                    || levels[handle] > RefinementLevels.COUNTED);
    add(Figure.HOST_SECONDS, cpuSeconds() - start);
    return pushed;
  }

  private PostingList asGuests(int[] handles) {
    List<Posting> postings = Arrays.stream(handles).mapToObj(list::posting).toList();
    return new AnonymousPostings(postings).at(RefinementLevels.GUEST, bounds);
  }

  private int[] awake(int[] handles) {
    int leastLead =
        Arrays.stream(handles)
            .filter(list::isNew)
            .map(handle -> Bounds.leastLeadToMeet(list.lead(handle)))
            .min()
            .orElse(Integer.MAX_VALUE);
    int[] awake =
        Handles.where(handles, handle -> list.isNew(handle) || list.lead(handle) >= leastLead);
    add(Figure.COMPARED, awake.length);
    add(Figure.PAIRS, pairs(awake) - pairs(Handles.where(awake, handle -> !list.isNew(handle))));
    return awake;
  }

  private double pairs(int[] handles) {
    int[] leads = Arrays.stream(handles).map(list::lead).sorted().toArray();
    double pairs = 0;
    for (int low = 0, high = leads.length - 1; low < high; ) {
      if (leads[low] >= Bounds.leastLeadToMeet(leads[high])) {
        pairs += high - low;
        high--;
      } else {
        low++;
      }
    }
    return pairs;
  }

  private void refine(int[] awake) {
    int[] doubted = awake;
    for (int level = RefinementLevels.LEAD; level <= RefinementLevels.TOP; level++) {
      for (int handle : doubted) {
        raise(handle, level);
      }
      double start = cpuSeconds();
      doubted = new CandidateFilter(bounds, level, list).inDoubt(doubted);
      add(Figure.OWNER_SECONDS, cpuSeconds() - start);
    }
    double start = cpuSeconds();
    new Grouping(new PostingList(bounds, RefinementLevels.TOP, list, doubted))
        .forEachPair((_, _) -> add(Figure.CANDIDATES, 1));
    add(Figure.OWNER_SECONDS, cpuSeconds() - start);
  }

  private void raise(int handle, int level) {
    if (levels[handle] < level) {
      double bits = RefinementLevels.buckets(level) - RefinementLevels.buckets(levels[handle]);
      add(Figure.SKETCH_BYTES, bits / Byte.SIZE);
      add(Figure.OLD_ASKED, list.isNew(handle) ? 0 : 1);
      levels[handle] = level;
    }
  }

  private int[] where(IntPredicate wanted) {
    return Handles.where(Handles.range(0, list.length()), wanted);
  }

  private void add(Figure figure, double amount) {
    figures.merge(figure, amount, Double::sum);
  }

  private static double cpuSeconds() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9;
  }
}
