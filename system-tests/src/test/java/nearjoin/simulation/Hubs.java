package nearjoin.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import nearjoin.cluster.log.Member;
import nearjoin.faults.Fault;
import nearjoin.faults.Nemesis;
import nearjoin.faults.Scenario;

/**
 * An operator who adds hubs and moves cells and voters to them, and a fire that takes a hub. The
 * night's run must complete without that hub, which is retired only in the morning.
 */
final class Hubs implements Scenario.Subplot {
  static final String PREFIX = "hub-";
  static final String SITE = "head";
  private static final String ADDRESS = "127.0.0.1:1";

  /** In some nights it is longer than the time after which a hub's copies are made again. */
  private static final int LONGEST_PAUSE_MS = 1500;

  enum Kind {
    NONE,
    WHOLE_CELLS,
    SLICES
  }

  private final Kind kind;
  private final SimulatedCluster cluster;
  private final DirectService service;
  private final Nemesis nemesis;
  private final Random random;
  private final List<String> alive = new ArrayList<>();
  private final List<String> destroyed = new ArrayList<>();
  private int named;

  /**
   * Call it before any node starts. The cluster is founded with none to five hubs, or one more for
   * slices.
   */
  Hubs(SimulatedCluster cluster, Nemesis nemesis, Kind kind, long seed) {
    this.kind = kind;
    this.cluster = cluster;
    this.service = cluster.direct();
    this.nemesis = nemesis;
    random = new Random(new SplittableRandom(~seed).nextLong());
    if (kind == Kind.SLICES) {
      cluster.useSlices();
    }
    while (named < seed % 6 + (kind == Kind.SLICES ? 1 : 0)) {
      alive.add(PREFIX + named++);
    }
    cluster.useHubs(List.copyOf(alive));
  }

  @Override
  public void evening(int night, Scenario scenario) throws InterruptedException {
    if (night == 0) {
      return;
    }
    if (spare().isEmpty() || random.nextBoolean()) {
      add(scenario);
    }
    for (String office : scenario.offices()) {
      if (random.nextBoolean()) {
        Member unfit = new Member(office, ADDRESS, "http://" + ADDRESS, false, false);
        scenario.order(office + " is to own no cell", () -> service.put(unfit));
      }
    }
    if (night == 2 && alive.size() > 2) {
      Member unfit =
          new Member(
              alive.get(alive.size() - 2), ADDRESS, "http://" + ADDRESS, false, false, true, SITE);
      scenario.order(unfit.office() + " is to hand its cells over", () -> service.put(unfit));
    }
    List<String> spare = spare();
    int choice = random.nextInt(4);
    if (choice == 0 && spare.size() >= 2 && service.voters().size() == 3) {
      scenario.order("add two voters", () -> service.addVoters(spare.get(0), spare.get(1)));
    } else if (choice <= 1) {
      String leaving = service.voters().get(random.nextInt(service.voters().size()));
      scenario.order(
          "replace " + leaving + " by " + spare.getLast(),
          () -> service.replaceVoter(leaving, spare.getLast()));
    } else {
      destroyOne(spare);
    }
    if (kind == Kind.SLICES && random.nextBoolean()) {
      Duration lasting = Duration.ofMillis(random.nextInt(LONGEST_PAUSE_MS));
      nemesis.strike(
          Fault.PAUSE, alive.get(random.nextInt(alive.size())), lasting, random, "in the evening");
    }
  }

  @Override
  public void morning(Scenario scenario) throws InterruptedException {
    for (String hub : destroyed) {
      scenario.order("retire " + hub, () -> service.retire(hub));
    }
    destroyed.clear();
  }

  private void add(Scenario scenario) throws InterruptedException {
    Member hub =
        new Member(PREFIX + named++, ADDRESS, "http://" + ADDRESS, false, true, true, SITE);
    cluster.start(hub.office());
    scenario.order("join " + hub.office(), () -> service.put(hub));
    alive.add(hub.office());
  }

  /**
   * Not the first hub, which is a witness: the night's other faults may take its fellows' disks.
   */
  private void destroyOne(List<String> spare) throws InterruptedException {
    for (String hub : spare) {
      if (!hub.equals(alive.getFirst()) && nemesis.destroy(hub)) {
        alive.remove(hub);
        destroyed.add(hub);
        return;
      }
    }
  }

  /** Those that do not vote, and so are the first to be given cells. */
  private List<String> spare() {
    return alive.stream().filter(hub -> !service.voters().contains(hub)).toList();
  }
}
