package nearjoin.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.Clients;
import nearjoin.history.History;
import nearjoin.history.LossService;
import nearjoin.history.RollbackHistory;
import nearjoin.history.RunFacts;
import nearjoin.history.Service;

/**
 * Days on which an office, another node, or both go back to the morning's disks, as restored
 * virtual machines do, while clerks write everywhere. Before that, the office may be cut off, a
 * voter may fail, or the witnesses may change. Afterwards a voter may be out of reach while a run
 * takes its cutoffs. Then an operator accepts whatever loss the cluster knows of.
 */
public final class RollbackScenario {
  /**
   * How hard and how long.
   *
   * @param clerks those at each office, who each rest for the pace's pause between two writes
   * @param spell how long they write before a fault, and the longest time for which one lasts
   * @param deadline of a run that a loss may hold up
   */
  public record Load(int days, int clerks, Duration spell, Duration deadline, Clients.Pace pace) {}

  private enum Trouble {
    NONE,
    OFFICE_CUT_OFF,
    VOTER_CRASHES,
    VOTER_PAUSES,
    VOTER_CUT_OFF,
    SETTING_CHANGES,
    VOTER_IS_REPLACED
  }

  private interface Step {
    void run() throws InterruptedException;
  }

  private final Cluster cluster;
  private final Service service;
  private final LossService losses;
  private final Path copies;
  private final Load load;
  private final Random random;
  private final Clients clients;
  private final RollbackHistory history = new RollbackHistory();
  private final List<String> diary = new ArrayList<>();
  private final AtomicLong ids = new AtomicLong();
  private volatile boolean writing;
  private int witnesses = 2;
  private Runnable inEachRun = () -> {};

  /** The cluster has at least four offices and three voters. */
  public RollbackScenario(Cluster cluster, Path copies, Load load, long seed) {
    this.cluster = cluster;
    this.copies = copies;
    this.load = load;
    service = cluster.service();
    losses = cluster.losses();
    random = new Random(new SplittableRandom(seed).nextLong());
    clients = new Clients(service, new History(cluster.offices()), load.pace());
  }

  /** Throws, with the diary of faults, if the cluster gets stuck. */
  public RollbackHistory play() throws InterruptedException {
    try (clients) {
      for (int day = 0; day < load.days(); day++) {
        day();
      }
      return history;
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "\n" + diary(), e);
    }
  }

  /** For faults of the caller's own. */
  public void inEachRun(Runnable strike) {
    inEachRun = strike;
  }

  public String diary() {
    return String.join("\n", diary);
  }

  private void day() throws InterruptedException {
    List<String> nodes = new ArrayList<>(cluster.offices());
    nodes.removeIf(cluster::isHub);
    Collections.shuffle(nodes, random);
    String office = nodes.getFirst();
    List<String> voters = nodes.stream().skip(1).filter(service.voters()::contains).toList();
    // Mostly a voter, since those witness the most.
    String other = random.nextInt(4) == 0 ? nodes.get(1) : voters.getFirst();
    List<String> victims =
        List.of(List.of(office), List.of(other), List.of(office, other), List.of(office, other))
            .get(random.nextInt(4));
    // Its mirror then saves its records, but not what it has witnessed.
    boolean otherKeepsMirror = random.nextBoolean();
    diary.add("a day on which " + victims + " go back");
    for (String victim : victims) {
      copyDisks(victim);
    }
    for (String node : nodes) {
      clients.insist("write to " + node, () -> write(node));
    }
    try (ExecutorService clerks = Executors.newVirtualThreadPerTaskExecutor()) {
      writing = true;
      try {
        for (String node : nodes) {
          for (int clerk = 0; clerk < load.clerks(); clerk++) {
            clerks.execute(() -> keepWriting(node));
          }
        }
        Thread.sleep(load.spell());
        Step trouble = cause(office, voters.getLast(), victims);
        rest();
        victims.forEach(cluster::crash);
        trouble.run();
        for (String victim : victims) {
          putBack(victim, victim.equals(other) && otherKeepsMirror);
        }
        comeBackDuringARun(victims, voters.getLast());
        recover(nodes);
      } finally {
        writing = false;
      }
    }
    Map<String, Set<String>> held = new HashMap<>();
    for (String node : nodes) {
      held.put(node, clients.insist("list " + node, () -> service.records(node)).keySet());
    }
    history.endDay(held);
  }

  private Step cause(String office, String voter, List<String> victims)
      throws InterruptedException {
    Trouble trouble = Trouble.values()[random.nextInt(Trouble.values().length)];
    diary.add(trouble + ", with the office " + office + " and the voter " + voter);
    switch (trouble) {
      case NONE -> {}
      case OFFICE_CUT_OFF -> {
        return isolate(office);
      }
      case VOTER_CUT_OFF -> {
        return isolate(voter);
      }
      case VOTER_PAUSES -> {
        cluster.pause(voter);
        return () -> cluster.resume(voter);
      }
      case VOTER_CRASHES -> {
        cluster.crash(voter);
        return () -> {
          if (!victims.contains(voter)) {
            cluster.awaitExit(voter);
            cluster.start(voter);
          }
        };
      }
      case SETTING_CHANGES -> {
        witnesses = witnesses == 2 ? 3 : 2;
        order("set the witnesses to " + witnesses, () -> losses.setWitnesses(witnesses));
      }
      case VOTER_IS_REPLACED -> replace(voter, victims);
    }
    return () -> {};
  }

  /** Never so that most voters go back, which the run log is not meant to survive. */
  private void replace(String voter, List<String> victims) throws InterruptedException {
    Optional<String> joining =
        cluster.offices().stream()
            .filter(
                it -> !service.voters().contains(it) && !victims.contains(it) && !cluster.isHub(it))
            .findFirst();
    if (joining.isPresent() && !service.voters().containsAll(victims)) {
      order(
          "replace " + voter + " by " + joining.get(),
          () -> service.replaceVoter(voter, joining.get()));
    }
  }

  /** The voter that is away may be the only one left that knows of the lost writes. */
  private void comeBackDuringARun(List<String> victims, String voter) throws InterruptedException {
    boolean away = random.nextBoolean();
    diary.add(away ? "they come back while " + voter + " is cut off" : "they come back");
    Step cut = away ? isolate(voter) : () -> {};
    for (String victim : victims) {
      cluster.start(victim);
    }
    long lasting = random.nextLong(load.spell().toMillis());
    Thread mending =
        Thread.startVirtualThread(
            () -> {
              try {
                Thread.sleep(load.spell().plusMillis(lasting));
                cut.run();
              } catch (InterruptedException e) {
                throw new IllegalStateException(e);
              }
            });
    run(load.deadline());
    mending.join();
  }

  private void recover(List<String> nodes) throws InterruptedException {
    for (String node : nodes) {
      String reason = UUID.randomUUID().toString();
      clients
          .insist("accept any loss at " + node, () -> losses.acceptLoss(node, reason))
          .ifPresent(
              loss -> {
                diary.add("the operator accepts " + loss);
                history.accepted(loss);
              });
    }
    // A run log that went back fails one run, to skip the numbers that offices have seen.
    if (!run(load.pace().patience()).complete()) {
      run(load.pace().patience()).requireComplete();
    }
  }

  private RunFacts run(Duration deadline) throws InterruptedException {
    String key = UUID.randomUUID().toString();
    long run = clients.insist("start a run", () -> service.startRun(key, deadline));
    inEachRun.run();
    RunFacts facts = clients.insistOnValue("finish run " + run, () -> service.outcome(run));
    diary.add(facts.outline());
    if (facts.complete()) {
      history.completed(run, clients.insist("read run " + run, () -> losses.lossesOf(run)));
    }
    return facts;
  }

  private void keepWriting(String office) {
    try {
      while (writing) {
        try {
          write(office);
        } catch (NearjoinException refused) {
          // A refused write promises nothing, and is not repeated.
        }
        Thread.sleep(load.pace().pause());
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private long write(String office) throws InterruptedException {
    String id = "r" + ids.incrementAndGet();
    long sequence = losses.create(office, id);
    history.acknowledged(office, id, sequence);
    return sequence;
  }

  private void copyDisks(String node) throws InterruptedException {
    cluster.crash(node);
    cluster.awaitExit(node);
    Folders.replace(copies.resolve(node + "-data"), cluster.dataFolder(node));
    Folders.replace(copies.resolve(node + "-mirror"), cluster.mirrorFolder(node));
    cluster.start(node);
    clients.insist("write to " + node, () -> write(node));
  }

  private void putBack(String node, boolean keepsMirror) throws InterruptedException {
    cluster.awaitExit(node);
    Folders.replace(cluster.dataFolder(node), copies.resolve(node + "-data"));
    if (!keepsMirror) {
      Folders.replace(cluster.mirrorFolder(node), copies.resolve(node + "-mirror"));
      history.wentBack(node);
    }
    diary.add(node + (keepsMirror ? "'s data disk goes back" : " goes back whole"));
  }

  private Step isolate(String node) {
    List<String> others = cluster.offices().stream().filter(it -> !it.equals(node)).toList();
    for (String other : others) {
      cluster.cut(node, other);
      cluster.cut(other, node);
    }
    return () -> {
      for (String other : others) {
        cluster.mend(node, other);
        cluster.mend(other, node);
      }
    };
  }

  private void order(String aim, Step order) throws InterruptedException {
    diary.add(aim);
    clients.insist(
        aim,
        () -> {
          order.run();
          return aim;
        });
  }

  /** Often hardly at all, so that the disks go back before a change has settled. */
  private void rest() throws InterruptedException {
    Thread.sleep((long) (load.spell().toMillis() * Math.pow(random.nextDouble(), 2)));
  }
}
