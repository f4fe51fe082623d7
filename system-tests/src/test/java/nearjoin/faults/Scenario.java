package nearjoin.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import nearjoin.config.BootstrapConfig;
import nearjoin.history.CheckService;
import nearjoin.history.Checker;
import nearjoin.history.Clerks;
import nearjoin.history.Clients;
import nearjoin.history.Edit;
import nearjoin.history.History;
import nearjoin.history.Reviewers;
import nearjoin.history.RunFacts;
import nearjoin.history.Script;
import nearjoin.history.SearchService;
import nearjoin.history.Service;
import nearjoin.history.Users;
import nearjoin.history.Violation;

/**
 * Several nights under faults, then a quiet one. On most nights the faults pass, and the run must
 * complete. On some they outlast a short deadline, and the run may fail. Under the same faults,
 * offices join and retire, voters are replaced and the threshold changes.
 */
public final class Scenario {
  /** The first day's edits, and those that found a duplicate cluster. Later days are smaller. */
  public record Size(int offices, int nights, int records, int clusterMembers) {
    public List<String> officeNames() {
      return IntStream.range(0, offices).mapToObj(Scenario::officeName).toList();
    }
  }

  /** How long things take: a passing fault at most, and a run that faults are meant to outlast. */
  public record Timing(Duration longestFault, Duration shortDeadline, Clients.Pace pace) {}

  /** Decides when tonight's faults strike. */
  public interface Striker {
    void beginNight(int night, Lasting lasting) throws InterruptedException;

    default void beginRun() {}
  }

  /** How long one night's faults last. */
  public record Lasting(Duration least, Duration spread) {
    public Duration draw(Random random) {
      return least.plusMillis(random.nextLong(spread.toMillis() + 1));
    }
  }

  /** More that happens to a cluster, with draws of its own. */
  public interface Subplot {
    /** On the healed cluster, before the night's first fault. */
    default void afternoon(int night, Scenario scenario) throws InterruptedException {}

    /** Under the night's faults, before its writes. */
    default void evening(int night, Scenario scenario) throws InterruptedException {}

    /** It must not wait. */
    default void runIsAskedFor(Scenario scenario) {}

    /** Once the night's run has ended and its faults have passed. */
    default void morning(Scenario scenario) throws InterruptedException {}

    /** Between the last morning and the last run. */
    default void afterTheFaults(Scenario scenario) throws InterruptedException {}
  }

  /** Ends a step that has no value, for {@link Clients#insist}. */
  public interface Order {
    void give() throws InterruptedException;
  }

  private static final List<String> THRESHOLDS = List.of("0.7", "0.75", "0.8", "0.9");
  private static final int LATER_DAYS_SMALLER_BY = 4;
  private static final Duration SLOW_WRITES = Duration.ofSeconds(2);

  private final Cluster cluster;
  private final Service service;
  private final Nemesis nemesis;
  private final Size size;
  private final Timing timing;
  private final Random random;
  private final Script script;
  private final History history;
  private final Clients clients;
  private Optional<Reviewers> reviewers = Optional.empty();
  private Optional<Clerks> clerks = Optional.empty();
  private Optional<Users> users = Optional.empty();
  private List<Subplot> subplots = List.of();
  private Subplot reader = new Subplot() {};

  /** Draws of their own, so that a seed's others stay as they are. */
  private Optional<Random> ruleChanges = Optional.empty();

  public Scenario(Cluster cluster, Nemesis nemesis, Size size, Timing timing, long seed) {
    this.cluster = cluster;
    this.service = cluster.service();
    this.nemesis = nemesis;
    this.size = size;
    this.timing = timing;
    this.script = new Script(seed);
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.history = new History(size.officeNames());
    this.clients = new Clients(service, history, timing.pace());
  }

  /** Adds auditors who give verdicts and an admin who erases records, under the same faults. */
  public Scenario reviewed(long seed) {
    NodeDisks disks = new NodeDisks(cluster, nemesis::gaveOldFilesTo, history);
    reviewers = Optional.of(new Reviewers(clients, history, cluster.review(), disks, seed));
    return this;
  }

  /** Adds clerks who check unsaved records, from now on. */
  public Scenario checked(CheckService checks, long seed) {
    return checked(checks, Clerks.USUAL_PAUSE, seed);
  }

  Scenario checked(CheckService checks, Duration pause, long seed) {
    clerks = Optional.of(new Clerks(checks, history, clients, pause, seed));
    return this;
  }

  /** Adds an auditor who searches for words. */
  public Scenario searched(SearchService searches, long seed) {
    return usedBy(Users.searching(clients, history, searches, seed));
  }

  Scenario usedBy(Users more) {
    users = Optional.of(more);
    return this;
  }

  /** Runs under several rules, of which one changes on about every other night. */
  public Scenario ruled(long seed) {
    ruleChanges = Optional.of(new Random(new SplittableRandom(-seed).split().nextLong()));
    return this;
  }

  /** Runs under a rule by roles, and changes one office's map each night. */
  public static Subplot mapChanges(long seed) {
    var random = new Random(new SplittableRandom(-seed).nextLong());
    return new Subplot() {
      @Override
      public void evening(int night, Scenario scenario) throws InterruptedException {
        scenario.nemesis.note("the rules are " + scenario.clients.changeMap(random));
      }
    };
  }

  public Scenario with(Subplot... more) {
    subplots = List.of(more);
    return this;
  }

  /** Adds one whose morning comes after all other reads. */
  public Scenario readBy(Subplot more) {
    reader = more;
    return this;
  }

  public List<String> offices() {
    return List.copyOf(history.members());
  }

  Clients clients() {
    return clients;
  }

  History history() {
    return history;
  }

  /** One more run, with no writes and no new faults. */
  RunFacts calmRun() {
    RunFacts run = clients.night(Map.of(), timing.pace().patience());
    nemesis.note(run.outline());
    run.requireComplete();
    return run;
  }

  void requireWholeChecks() throws InterruptedException {
    clerks.orElseThrow().requireWholeAnswers();
  }

  /** Throws, with the diary of faults, if a promise was broken or the cluster got stuck. */
  public History play(Striker striker) throws InterruptedException {
    try (clients) {
      if (users.isPresent()) {
        users.get().begin();
      }
      for (int night = 0; night < size.nights(); night++) {
        faultyNight(night, striker);
      }
      for (Subplot subplot : subplots) {
        subplot.afterTheFaults(this);
      }
      clients.finish();
      List<Violation> violations = new ArrayList<>();
      if (users.isPresent()) {
        violations.addAll(users.get().finish());
      }
      if (clerks.isPresent()) {
        clerks.get().finish();
      }
      if (reviewers.isPresent()) {
        reviewers.get().finish();
      }
      violations.addAll(Checker.check(history));
      if (!violations.isEmpty()) {
        throw new AssertionError("Broken promises: " + violations);
      }
      return history;
    } catch (AssertionError | CompletionException e) {
      throw new AssertionError(e.getMessage() + "\n" + nemesis.diary(), e);
    } finally {
      clerks.ifPresent(Clerks::close);
      nemesis.heal();
    }
  }

  private void faultyNight(int night, Striker striker) throws InterruptedException {
    for (Subplot subplot : subplots) {
      subplot.afternoon(night, this);
    }
    boolean outage = random.nextInt(4) == 0;
    Duration deadline = outage ? timing.shortDeadline() : timing.pace().patience();
    nemesis.note("night " + night + (outage ? ", with an outage" : ""));
    nemesis.beginNight(outage);
    striker.beginNight(
        night, new Lasting(outage ? deadline : Duration.ZERO, timing.longestFault()));
    if (night > 0) {
      reorganise();
    }
    for (Subplot subplot : subplots) {
      subplot.evening(night, this);
    }
    if (ruleChanges.isPresent() && (night == 0 || ruleChanges.get().nextBoolean())) {
      nemesis.note("the rules are " + clients.changeRules(ruleChanges.get()));
    }
    if (users.isPresent()) {
      users.get().evening();
    }
    RunFacts run =
        reviewers.isPresent()
            ? reviewers.get().night(day(night), deadline, () -> beginRun(striker))
            : clients.night(day(night), deadline, () -> beginRun(striker));
    nemesis.note(run.outline());
    nemesis.heal();
    if (!outage) {
      run.requireComplete();
    }
    for (Subplot subplot : subplots) {
      subplot.morning(this);
    }
    // Their answers also show that every harmed copy is repaired before the next night.
    clients.readFromEveryVoter();
    clients.audit();
    if (reviewers.isPresent()) {
      reviewers.get().morning();
    }
    reader.morning(this);
    if (users.isPresent()) {
      users.get().morning();
    }
  }

  private void beginRun(Striker striker) {
    nemesis.note("the run is asked for");
    striker.beginRun();
    subplots.forEach(it -> it.runIsAskedFor(this));
  }

  private Map<String, List<Edit>> day(int night) {
    if (night == 0) {
      return script.day(history.members(), size.records(), size.clusterMembers());
    }
    return random.nextInt(10) == 0
        ? Map.of()
        : script.day(
            history.members(),
            size.records() / LATER_DAYS_SMALLER_BY,
            random.nextInt(size.clusterMembers()));
  }

  private void reorganise() throws InterruptedException {
    List<String> plainOffices = new ArrayList<>(history.members());
    plainOffices.removeAll(service.voters());
    int choice = random.nextInt(7);
    if (choice == 0 || plainOffices.isEmpty()) {
      String office = officeName(cluster.offices().size());
      BootstrapConfig.Member node = cluster.add(office);
      order(
          "join " + office,
          () -> service.join(office, node.address().toString(), node.api().toString()));
      history.joined(office);
    } else if (choice == 1) {
      String office = pick(plainOffices);
      order("retire " + office, () -> service.retire(office));
      history.retired(office);
    } else if (choice == 2) {
      String leaving = pick(service.voters());
      String joining = pick(plainOffices);
      order("replace " + leaving + " by " + joining, () -> service.replaceVoter(leaving, joining));
    } else if (choice == 3) {
      String threshold = pick(THRESHOLDS);
      order("set the threshold to " + threshold, () -> service.setThreshold(threshold));
      history.thresholdSet(threshold);
    }
  }

  /** Repeats an operator's order until it succeeds. */
  public void order(String aim, Order order) throws InterruptedException {
    nemesis.note(aim);
    clients.insist(
        aim,
        () -> {
          order.give();
          return aim;
        });
  }

  /** The same, while the offices slowly write one more day. */
  void whileWriting(String aim, Order order) throws InterruptedException {
    CompletableFuture<Void> writes =
        clients.write(
            script.day(history.members(), size.records() / LATER_DAYS_SMALLER_BY, 0), SLOW_WRITES);
    order(aim, order);
    writes.join();
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String officeName(int number) {
    return "office-%04d".formatted(number);
  }
}
