package nearjoin.faults;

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
import java.util.function.Predicate;
import nearjoin.cli.Cli;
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

  LossyLoads(Path cluster, Path folder, Nemesis nemesis, long seed) {
    this.cluster = cluster;
    this.folder = folder;
    this.nemesis = nemesis;
    seeds = new Random(seed);
  }

  @Override
  public Counts load(String office, List<Edit> edits) {
    Folders.wipe(folder);
    try (Relays relay = new Relays(losses(office, new Random(seeds.nextLong())))) {
      Path files = Files.createDirectories(folder.resolve("files"));
      Files.write(
          files.resolve(office + ".jsonl"),
          edits.stream().filter(it -> !it.deletes()).map(Edit::json).toList());
      Files.write(
          files.resolve(office + ".deletes"),
          edits.stream().filter(Edit::deletes).map(Edit::id).toList());
      behind(relay, office).write(folder);
      Cli.Outcome outcome = Cli.run("load", "--cluster", folder, "--json", files);
      nemesis.note("load exits " + outcome.exitCode());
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
