package nearjoin.simulation;

import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import nearjoin.cluster.log.LogSizes;
import nearjoin.config.Protocol;
import nearjoin.faults.Nemesis;
import nearjoin.faults.Scenario;
import nearjoin.history.Clients;
import nearjoin.history.History;
import nearjoin.join.postings.order.Layout;
import nearjoin.net.transport.MemoryNetwork.Faults;

/** One seed's cluster and scenario. */
final class Simulation {
  static final Clients.Pace PACE =
      new Clients.Pace(25, Duration.ofMillis(25), Duration.ofSeconds(60));

  private static final Scenario.Timing TIMING =
      new Scenario.Timing(Duration.ofMillis(600), Duration.ofMillis(800), PACE);
  static final Faults BAD_LINKS = new Faults(0.005, 0.005, 0.02, 3);

  private static final int COLLIDING_HASH_BITS = 12;

  /** A snapshot comes within any fault, so voters catch up by one. It takes no draw from a seed. */
  private static final LogSizes TINY_LOGS = new LogSizes(16, 1 << 10);

  private static final int SNAPSHOTS_EVERY = Integer.getInteger("snapshots.every", 3);

  /** In those, offices take writes while they are cut off. */
  private static final int WITHOUT_WITNESSES_EVERY = 5;

  /** What changes from night to night. */
  enum Rules {
    NONE,
    BY_FIELDS,
    BY_ROLES
  }

  /** Who asks questions all through the nights. */
  enum Askers {
    NONE,
    CLERKS,
    SEARCHER
  }

  private Simulation() {}

  static History play(
      Protocol protocol,
      boolean reviewed,
      Rules rules,
      Hubs.Kind kind,
      long seed,
      Path folder,
      Coverage coverage)
      throws InterruptedException {
    return play(protocol, reviewed, Askers.NONE, rules, kind, seed, folder, coverage);
  }

  static History play(
      Protocol protocol,
      boolean reviewed,
      Askers askers,
      Rules rules,
      Hubs.Kind kind,
      long seed,
      Path folder,
      Coverage coverage)
      throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed).split();
    Scenario.Size size =
        new Scenario.Size(
            random.nextInt(4, 7),
            random.nextInt(2, 5),
            random.nextInt(100, 400),
            random.nextInt(30, 101));
    int voters = size.offices() == 6 && random.nextInt(3) == 0 ? 5 : 3;
    try (SimulatedCluster cluster =
        new SimulatedCluster(folder.resolve("nodes"), size.officeNames(), voters, seed)) {
      Nemesis nemesis = new Nemesis(cluster, folder.resolve("old"), _ -> {});
      StepStriker striker = new StepStriker(seed, nemesis, coverage);
      cluster.network().setFaults(random.nextInt(3) == 0 ? BAD_LINKS : Faults.NONE);
      cluster.tune(
          random.nextInt(5, 30),
          random.nextInt(5) == 0 ? COLLIDING_HASH_BITS : Layout.FULL_HASH_BITS);
      if (seed % SNAPSHOTS_EVERY == 0) {
        cluster.sizeLogs(TINY_LOGS);
      }
      if (protocol == Protocol.SIGNATURES) {
        cluster.useSignatures(1 + (int) (seed / SNAPSHOTS_EVERY % 3));
      }
      if (seed % WITHOUT_WITNESSES_EVERY == 0) {
        cluster.useWitnesses(0);
      }
      Scenario.Subplot hubs =
          kind != Hubs.Kind.NONE
              ? new Hubs(cluster, nemesis, kind, seed)
              : new Scenario.Subplot() {};
      cluster.useDatagrams(seed % 2 == 1);
      cluster.watch(striker);
      cluster.startAll();
      Scenario scenario =
          new Scenario(cluster, nemesis, size, TIMING, seed)
              .with(hubs)
              .readBy(new EntityReader(cluster));
      if (rules == Rules.BY_FIELDS) {
        scenario = scenario.ruled(seed);
      } else if (rules == Rules.BY_ROLES) {
        scenario = scenario.with(Scenario.mapChanges(seed));
      }
      if (askers == Askers.CLERKS) {
        scenario = scenario.checked(new DirectChecks(cluster), seed);
      } else if (askers == Askers.SEARCHER) {
        scenario = scenario.searched(new DirectSearch(cluster), seed);
      }
      History history = (reviewed ? scenario.reviewed(seed) : scenario).play(striker);
      cluster.reports().forEach(coverage::ran);
      return history;
    }
  }
}
