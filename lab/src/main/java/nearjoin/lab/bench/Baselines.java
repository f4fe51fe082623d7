package nearjoin.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import nearjoin.lab.bench.BenchPlan.Rival;
import nearjoin.lab.bench.BenchReport.Alternative;
import nearjoin.lab.bench.BenchReport.Compressed;
import nearjoin.lab.bench.BenchReport.Peer;
import nearjoin.lab.oracle.Cores;
import nearjoin.records.tokens.MatchSettings;

/** What it would cost to bring the data to one site instead. */
public final class Baselines {
  private static final double CENTRE_BYTES_PER_SECOND = 100e6 / 8;
  private static final long LEAST_DAY_SAMPLE = 500_000;
  private static final int TRAINING_RECORDS = 50_000;
  private static final int LEAST_TRAINING_RECORDS = 10_000;

  private final BenchPlan plan;
  private final Rival rival;
  private final Consumer<String> progress;

  Baselines(BenchPlan plan, Rival rival, Consumer<String> progress) {
    this.plan = plan;
    this.rival = rival;
    this.progress = progress;
  }

  /** Each day's compressed size, from day 0, with no cluster. So the workload may have any size. */
  public static List<Compressed> alone(BenchPlan plan, Rival rival, Consumer<String> progress)
      throws IOException, InterruptedException {
    var baselines = new Baselines(plan, rival, progress);
    List<Compressed> days = new ArrayList<>(List.of(smallest(baselines.firstDay())));
    for (int day = 1; day <= plan.input().lastDay(); day++) {
      days.add(baselines.changes(day));
    }
    return days;
  }

  /**
   * The smaller of the day's changes under plain zstd, and with a dictionary of earlier records.
   */
  Compressed changes(int day) throws IOException, InterruptedException {
    progress.accept("Compressing the changes of day " + day + ".");
    List<Codec> codecs = new ArrayList<>(List.of(Codec.ZSTD_19_LONG));
    trained().ifPresent(codecs::add);
    // A day's changes sit in a few offices, which a small sample could miss.
    var shipment =
        new Shipment(plan.input(), day, Math.max(LEAST_DAY_SAMPLE, rival.sampleRecords()));
    return smallest(shipment.compress(codecs));
  }

  private Shipment.Sizes firstDay() throws IOException, InterruptedException {
    progress.accept("Compressing day 0: about a core-minute for every 50,000 records sampled.");
    return new Shipment(plan.input(), 0, rival.sampleRecords()).compress(Codec.GENERAL);
  }

  private static Compressed smallest(Shipment.Sizes sizes) {
    return Collections.min(sizes.codecs(), Comparator.comparingLong(Compressed::bytes));
  }

  private Optional<Codec> trained() {
    int offices = plan.input().offices().size();
    List<String> lines =
        IntStream.range(0, offices)
            .boxed()
            .flatMap(at -> plan.input().writtenValues(at, 0).limit(TRAINING_RECORDS / offices))
            .toList();
    return lines.size() < LEAST_TRAINING_RECORDS
        ? Optional.empty()
        : Optional.of(Codec.trainedOn(lines));
  }

  /** The rival gets its best codec for bytes, its best for time, and the faster of two joins. */
  Alternative firstRun(MatchSettings settings, double oracleSeconds)
      throws IOException, InterruptedException {
    Shipment.Sizes sizes = firstDay();
    Compressed fastest =
        Collections.min(
            sizes.codecs(), Comparator.comparingDouble(c -> compressSeconds(c) + shipSeconds(c)));
    Peer peer = null;
    if (rival.peer() != null) {
      progress.accept("Timing the peer.");
      peer = PeerJoin.time(rival.peer(), plan, settings);
    }
    double joinSeconds =
        peer == null || peer.pairs() == null
            ? oracleSeconds
            : Math.min(oracleSeconds, peer.seconds());
    return new Alternative(
        sizes.codecs(),
        sizes.smallestBytes(),
        fastest.codec(),
        compressSeconds(fastest),
        shipSeconds(fastest),
        oracleSeconds,
        peer,
        compressSeconds(fastest) + shipSeconds(fastest) + joinSeconds);
  }

  private static double compressSeconds(Compressed compressed) {
    return compressed.cpuSeconds() / Cores.count();
  }

  private static double shipSeconds(Compressed compressed) {
    return compressed.bytes() / CENTRE_BYTES_PER_SECOND;
  }
}
