package nearjoin.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.bench.BenchReport.Peer;
import nearjoin.lab.oracle.RankedSets;
import nearjoin.records.tokens.MatchSettings;

/**
 * Times GroupJoin in Mann, Augsten and Bouros's {@code set_sim_join}. We tokenise and sort for it
 * on all cores, and charge it nothing for writing and reading the file in between.
 */
final class PeerJoin {
  /** At the threshold itself, its floating point loses pairs. So 0.8 is given as 0.79999999. */
  private static final double MARGIN = 1e-8;

  private PeerJoin() {}

  static Peer time(Path binary, BenchPlan plan, MatchSettings settings)
      throws IOException, InterruptedException {
    Path input = plan.folder().resolve("peer-input.txt");
    Path output = plan.folder().resolve("peer-output.txt");
    double preparing = prepare(plan, settings, input);
    double least = (double) settings.threshold().p() / settings.threshold().q() - MARGIN;
    String threshold = String.format(Locale.ROOT, "%.8f", least);
    Process peer =
        new ProcessBuilder(binary.toString(), "--timings", input.toString(), "groupjoin", threshold)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try (var _ = new ExitHook(peer::destroyForcibly)) {
      if (!peer.waitFor(plan.deadline().toSeconds(), TimeUnit.SECONDS)) {
        return new Peer(preparing + plan.deadline().toSeconds(), null);
      }
    } finally {
      Files.delete(input);
    }
    long millis = figure("algoindex", output) + figure("algojoin", output);
    return new Peer(preparing + millis / 1e3, figure("Result pair count:", output));
  }

  private static double prepare(BenchPlan plan, MatchSettings settings, Path input)
      throws IOException {
    var clock = new JoinClock(plan.input(), 0);
    var sets = new RankedSets(clock.batches(), settings);
    double seconds = clock.seconds();
    sets.write(input);
    return seconds;
  }

  private static long figure(String label, Path output) throws IOException {
    Matcher found = Pattern.compile(label + " +([0-9]+)").matcher(Files.readString(output));
    if (!found.find()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The peer printed no '" + label + "'. Its output is in " + output + ".");
    }
    return Long.parseLong(found.group(1));
  }
}
