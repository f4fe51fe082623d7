package nearjoin.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.ClusterAccess;
import nearjoin.history.Edit;
import nearjoin.history.LoadService;

/**
 * Runs {@code load} through a relay that loses answers to bulk writes: an early one of each file,
 * while later batches are under way, and about half of the next. Sometimes the office dies too.
 */
final class LossyLoads implements LoadService {
  /** With no end to the losses, a load spends most of a minute in the pauses between tries. */
  private static final int ANSWERS_AT_RISK = 12;

  private final Path cluster;
  private final Path folder;
  private final Nemesis nemesis;
  private final Random seeds;
  private final AtomicInteger lost = new AtomicInteger();

  private final List<String> endings;
  private int loads;

  /** The files take the formats of the endings in turn. */
  LossyLoads(Path cluster, Path folder, List<String> endings, Nemesis nemesis, long seed) {
    this.endings = endings;
    this.cluster = cluster;
    this.folder = folder;
    this.nemesis = nemesis;
    seeds = new Random(seed);
  }

  @Override
  public boolean loadsTables() {
    return !endings.equals(List.of(".jsonl"));
  }

  @Override
  public Counts load(String office, List<Edit> edits) {
    Folders.wipe(folder);
    try (Relays relay = new Relays(losses(office, new Random(seeds.nextLong())))) {
      behind(relay, office).write(Files.createDirectories(folder));
      String ending = endings.get(loads % endings.size());
      Counts counts = load(folder, folder.resolve("files"), office, ending, edits, nemesis::note);
      loads++;
      return counts;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the edits into the folder {@code files}, and loads that with no fault of its own. */
  static Counts load(
      Path cluster,
      Path files,
      String office,
      String ending,
      List<Edit> edits,
      Consumer<String> diary) {
    Folders.wipe(files);
    try {
      Files.createDirectories(files);
      RecordFiles.write(
          files.resolve(office + ending), edits.stream().filter(it -> !it.deletes()).toList());
      Files.write(
          files.resolve(office + ".deletes"),
          edits.stream().filter(Edit::deletes).map(Edit::id).toList());
      Cli.Outcome outcome = Cli.run("load", "--cluster", cluster, "--json", files);
      diary.accept("load exits " + outcome.exitCode());
      assertThat(outcome.exitCode()).as(outcome.err()).isNotIn(ExitCode.BUG, ExitCode.BAD_INPUT);
      if (outcome.exitCode() != 0) {
        throw new NearjoinException(ErrorCode.NOT_READY, outcome.err());
      }
      JsonNode saved = outcome.json().required("saved");
      return new Counts(
          saved.required("records").asLong(),
          saved.required("written").asLong(),
          saved.required("deletions").asLong(),
          saved.required("deleted").asLong());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int lostAnswers() {
    return lost.get();
  }

  private ClusterAccess behind(Relays relay, String office) throws IOException {
    ClusterAccess direct = ClusterAccess.read(cluster);
    TreeMap<String, URI> offices = new TreeMap<>(direct.offices());
    URI api = offices.get(office);
    int port = relay.open(new InetSocketAddress(api.getHost(), api.getPort()));
    offices.put(office, URI.create("http://" + api.getHost() + ":" + port));
    return new ClusterAccess(
        offices, direct.voters(), direct.tokenFile(), direct.authority(), direct.hubs());
  }

  private Predicate<String> losses(String office, Random random) {
    AtomicInteger untilLoss = new AtomicInteger(random.nextInt(2, 4));
    AtomicBoolean dies = new AtomicBoolean(random.nextBoolean());
    AtomicBoolean deleting = new AtomicBoolean();
    return text -> {
      if (text.startsWith("POST") && text.contains("/deletions?") && !deleting.getAndSet(true)) {
        untilLoss.set(1);
      }
      int left = text.contains("\"saved_lines\"") ? untilLoss.decrementAndGet() : 1;
      if (left > 0 || left < -ANSWERS_AT_RISK || (left < 0 && random.nextBoolean())) {
        return false;
      }
      if (left == 0 && dies.getAndSet(false)) {
        nemesis.strike(Fault.CRASH, office, Duration.ZERO, random, "during a load");
      }
      lost.incrementAndGet();
      return true;
    };
  }
}
