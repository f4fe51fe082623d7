package nearjoin.lab.workload;

/**
 * The clusters profile: five records in seven are refiled and respelt copies of 200 deeds. So
 * 140,000 records are 200 clusters of 500 among 40,000 others.
 */
final class ManyClusters {
  static final int COUNT = 200;

  private static final int PERIOD = 7;
  private static final int MEMBERS_PER_PERIOD = 5;

  private final WorkloadSpec spec;
  private final History history;
  private final Originals originals;

  ManyClusters(WorkloadSpec spec, History history, Originals originals) {
    this.spec = spec;
    this.history = history;
    this.originals = originals;
  }

  boolean includes(int office, int index) {
    return spec.profile() == Profile.CLUSTERS
        && (isExtraMember(office, index)
            || history.placeInItsDay(office, index) % PERIOD < MEMBERS_PER_PERIOD);
  }

  Draft member(int office, int index) {
    long place = history.placeInItsDay(office, index);
    long member =
        isExtraMember(office, index) ? place : place / PERIOD * MEMBERS_PER_PERIOD + place % PERIOD;
    int cluster = (int) (member % COUNT);
    Dice shared = Dice.of(spec.seed(), "many", cluster, 0);
    Draft deed = originals.deed(history.drawOffice(0, shared), cluster, shared);
    Dice own = Dice.of(spec.seed(), "member", office, index);
    deed.edit("document", _ -> Identifiers.document(office, index));
    return Slips.several(deed, own.between(0, 3), own);
  }

  private boolean isExtraMember(int office, int index) {
    int day = history.of(office).dayAdded(index);
    return day > 0 && spec.days().get(day - 1) == DayKind.ONE_MORE;
  }
}
