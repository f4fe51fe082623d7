package nearjoin.simulation.scale;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.lab.oracle.Exactness;
import nearjoin.lab.oracle.ResultTotals;
import nearjoin.results.query.Result;
import nearjoin.server.node.Node;

/** What the benchmark reads inside a voter's JVM. */
final class VoterProbe {
  /** Enough to meet a snapshot of the run log. */
  private static final int READS = 300;

  /**
   * @param atRest whether the newest run is complete, or has an interim result
   * @param completed since the last look
   */
  record Runs(boolean leads, long newest, int open, boolean atRest, List<Completed> completed) {}

  /** The cutoffs are sequence numbers, by office. */
  record Completed(long run, Map<String, Long> cutoffs, Exactness.Total total) {}

  /** A read is that of the latest result, which a quorum confirms. */
  record State(
      long heapBytes,
      long snapshotBytes,
      long logFolderBytes,
      long meanReadMillis,
      long slowestReadMillis) {}

  private long lastCompleted;

  Runs runs(Node voter) throws InterruptedException {
    RunLog log = voter.runLog().orElseThrow();
    Map.Entry<List<RunReport>, Boolean> seen =
        log.read(it -> Map.entry(it.runs().newest(Integer.MAX_VALUE), it.runs().areAtRest()));
    List<RunReport> runs = seen.getKey();
    List<Completed> completed = new ArrayList<>();
    for (RunReport run : runs.reversed()) {
      if (run.state() == RunReport.State.COMPLETE && run.run() > lastCompleted) {
        lastCompleted = run.run();
        Map<String, Long> cutoffs = new TreeMap<>();
        run.cutoffs().forEach((office, cutoff) -> cutoffs.put(office, cutoff.sequence()));
        Result result = voter.openResult(OptionalLong.of(run.run())).result();
        completed.add(new Completed(run.run(), cutoffs, ResultTotals.of(result)));
      }
    }
    return new Runs(
        log.leads(),
        runs.isEmpty() ? 0 : runs.getFirst().run(),
        (int) runs.stream().filter(run -> !run.finished()).count(),
        seen.getValue(),
        completed);
  }

  static State state(Node voter, Path data) throws IOException, InterruptedException {
    LongSummaryStatistics millis = new LongSummaryStatistics();
    for (int read = 0; read < READS; read++) {
      long start = System.nanoTime();
      voter.openResult(OptionalLong.empty());
      millis.accept(Duration.ofNanos(System.nanoTime() - start).toMillis());
    }
    System.gc();
    long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    try (Stream<Path> files = Files.walk(data.resolve("run-log"))) {
      return new State(
          heap,
          voter.runLog().orElseThrow().read(ControlCodec::encode).length,
          files.filter(Files::isRegularFile).mapToLong(it -> it.toFile().length()).sum(),
          Math.round(millis.getAverage()),
          millis.getMax());
    }
  }
}
