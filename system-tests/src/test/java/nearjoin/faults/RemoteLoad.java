package nearjoin.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import nearjoin.config.ClusterAccess;
import nearjoin.history.Checker;
import nearjoin.history.Clients;
import nearjoin.history.Disks;
import nearjoin.history.History;
import nearjoin.history.Reviewers;
import nearjoin.history.RunFacts;
import nearjoin.history.Script;
import nearjoin.history.Violation;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The clients and the checker alone, for a cluster whose faults come from elsewhere. */
@Command(
    name = "scripts/check-promises",
    showDefaultValues = true,
    mixinStandardHelpOptions = true,
    description =
        "Writes to an empty cluster, starts runs, reads results, gives verdicts and erases records,"
            + " then checks all that it saw."
            + " Break the cluster meanwhile, and heal it in the end.")
public final class RemoteLoad implements Callable<Integer> {
  private static final int LATER_DAYS_SMALLER_BY = 20;

  @Option(names = "--cluster", required = true, description = "The folder with cluster.json.")
  Path folder;

  @Option(names = "--seconds", description = "How long to go on from night to night.")
  int seconds = 60;

  @Option(names = "--records", description = "The first day's edits.")
  int records = 10_000;

  @Option(names = "--cluster-members", description = "The near-copies of the first day.")
  int clusterMembers = 200;

  @Option(names = "--patience-seconds", description = "How long one request or run may take.")
  int patienceSeconds = 600;

  @Option(names = "--seed")
  long seed = 1;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new RemoteLoad()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    History history = new History(List.copyOf(ClusterAccess.read(folder).offices().keySet()));
    Clients.Pace pace =
        new Clients.Pace(50, Duration.ofMillis(100), Duration.ofSeconds(patienceSeconds));
    try (HttpService service = new HttpService(folder);
        Clients clients = new Clients(service, history, pace)) {
      for (String office : history.members()) {
        if (!clients.insist("list " + office, () -> service.records(office)).isEmpty()) {
          System.err.println(office + " has records. The check needs a new, empty cluster.");
          return 2;
        }
      }
      Reviewers reviewers =
          new Reviewers(clients, history, new HttpReview(service), Disks.OUT_OF_REACH, seed);
      load(reviewers, history.members(), pace.patience());
      clients.finish();
      reviewers.finish();
    }
    List<Violation> violations = Checker.check(history);
    violations.forEach(System.out::println);
    System.out.println(history + ": " + violations.size() + " broken promises");
    return violations.isEmpty() ? 0 : 1;
  }

  private void load(Reviewers reviewers, List<String> offices, Duration deadline)
      throws InterruptedException {
    Script script = new Script(seed);
    Instant end = Instant.now().plusSeconds(seconds);
    for (int divisor = 1; Instant.now().isBefore(end); divisor = LATER_DAYS_SMALLER_BY) {
      RunFacts run =
          reviewers.night(
              script.day(offices, records / divisor, clusterMembers / divisor), deadline, () -> {});
      reviewers.morning();
      System.err.println(Instant.now() + " " + run.outline());
    }
  }
}
