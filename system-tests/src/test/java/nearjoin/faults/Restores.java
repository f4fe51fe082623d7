package nearjoin.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.FeatureUsers;

/**
 * Carries out the runbook's restores while clients go on. On every other evening an office loses
 * both disks, and first comes back with an old backup or none. On that it must answer nothing wrong
 * and take no write, while its table goes on changing. On the other mornings all voters lose their
 * state. The last backup is always fresh, so nothing may be lost.
 */
final class Restores implements Scenario.Subplot {
  private static final Duration ON_THE_OLD_BACKUP = Duration.ofSeconds(8);
  private static final List<String> VOTERS_STATE =
      List.of("run-log", "results", "verdicts", "verdict-index", "entities");

  private static final Duration BETWEEN_WRITES = Duration.ofMillis(200);

  private record Backup(Path file, long sequence) {}

  private final ProcessCluster cluster;
  private final Nemesis nemesis;
  private final FeatureUsers users;
  private final Path backups;
  private final Random random;
  private final Map<String, Backup> older = new HashMap<>();
  private int night;
  private int files;

  Restores(ProcessCluster cluster, Nemesis nemesis, FeatureUsers users, Path backups, long seed) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.users = users;
    this.backups = backups;
    random = new Random(seed);
  }

  @Override
  public void evening(int tonight, Scenario scenario) throws InterruptedException {
    night = tonight;
    List<String> offices = new ArrayList<>(scenario.offices());
    offices.removeAll(cluster.service().voters());
    if (night % 2 == 1 && !offices.isEmpty()) {
      String any = offices.get(random.nextInt(offices.size()));
      restoreOffice(
          offices.stream()
              .filter(it -> night == 1 && users.followsATable(it))
              .findAny()
              .orElse(any),
          scenario);
    } else {
      for (String office : offices) {
        older.put(office, backUp(office, scenario));
      }
    }
  }

  @Override
  public void morning(Scenario scenario) throws InterruptedException {
    if (night % 2 == 0) {
      users.whileVotersAreRestored(() -> restoreVoters(scenario));
    }
  }

  private void restoreOffice(String office, Scenario scenario) throws InterruptedException {
    Backup fresh = backUp(office, scenario);
    Optional<Backup> old =
        Optional.ofNullable(older.get(office)).filter(_ -> random.nextInt(3) > 0);
    replaceDisks(office, old.map(Backup::file), scenario);
    // An office that lacks nothing would rightly take writes, which the next restore would lose.
    boolean lacksWrites = old.map(Backup::sequence).orElse(0L) < fresh.sequence();
    CompletableFuture<?> changes =
        lacksWrites && users.followsATable(office)
            ? users.changeTheTableOf(office)
            : CompletableFuture.completedFuture(null);
    long endNanos = System.nanoTime() + ON_THE_OLD_BACKUP.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      if (lacksWrites) {
        var _ = requireRefusal(office);
      }
      Thread.sleep(BETWEEN_WRITES);
    }
    if (lacksWrites) {
      scenario.order("hear " + office + " refuse", () -> hearItRefuse(office));
    }
    replaceDisks(office, Optional.of(fresh.file()), scenario);
    changes.join();
  }

  private NearjoinException requireRefusal(String office) throws InterruptedException {
    try {
      var _ = cluster.losses().create(office, "too-soon");
    } catch (NearjoinException refusal) {
      return refusal;
    }
    throw new AssertionError(office + " took a write, though it lacks acknowledged ones.");
  }

  /** An office that was down all the while has shown nothing. */
  private void hearItRefuse(String office) throws InterruptedException {
    NearjoinException refusal = requireRefusal(office);
    if (refusal.code() == ErrorCode.UNREACHABLE) {
      throw refusal;
    }
    nemesis.note(office + " refuses a write: " + refusal.getMessage());
  }

  private Backup backUp(String office, Scenario scenario) throws InterruptedException {
    Path file = backups.resolve("backup-" + files++);
    scenario.order("back up " + office, () -> command("backup", office, file, "--overwrite"));
    return new Backup(file, scenario.history().lastAcknowledged(office));
  }

  private void replaceDisks(String office, Optional<Path> backup, Scenario scenario)
      throws InterruptedException {
    scenario.order("destroy " + office, () -> requireFree(nemesis.destroy(office)));
    if (backup.isPresent()) {
      Cli.run("restore", office, backup.get(), "--config", cluster.configFile(office)).succeeded();
      nemesis.note(office + " is restored from " + backup.get().getFileName());
    }
    nemesis.rebuild(office);
  }

  private Path restoreVoters(Scenario scenario) throws InterruptedException {
    Path file = backups.resolve("backup-" + files++);
    scenario.order("back up the voters", () -> command("voter", "backup", file, "--overwrite"));
    List<String> voters = cluster.service().voters();
    for (String voter : voters) {
      scenario.order("stop " + voter, () -> requireFree(nemesis.stop(voter)));
      VOTERS_STATE.forEach(it -> Folders.wipe(cluster.dataFolder(voter).resolve(it)));
    }
    for (String voter : voters) {
      nemesis.rebuild(voter);
    }
    scenario.order("restore the voters", () -> command("voter", "restore", file));
    return file;
  }

  private void command(Object... words) {
    Cli.Outcome outcome =
        Cli.run(
            Stream.concat(Stream.of(words), Stream.of("--cluster", cluster.folder())).toArray());
    if (outcome.exitCode() != 0) {
      nemesis.note("it exits " + outcome.exitCode() + ": " + outcome.err().strip());
      throw new NearjoinException(ErrorCode.NOT_READY, outcome.err());
    }
  }

  private static void requireFree(boolean free) {
    if (!free) {
      throw new NearjoinException(ErrorCode.NOT_READY, "It suffers another fault.");
    }
  }
}
