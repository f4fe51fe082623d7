package nearjoin.results;

import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.ResultDelta.BlockChange;
import nearjoin.results.query.Cluster;
import nearjoin.results.query.PairDiffCounts;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.PairWriter;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultFile;
import nearjoin.results.query.ResultSummary;
import nearjoin.results.update.ResultUpdate;

/**
 * Times a storm result from first run to reader. The arguments are the number of listed pairs, and
 * of members in each of two blocks: one of drifting copies and one of exact copies.
 */
final class ResultsBenchmark {
  private static final int DRIFT = Integer.getInteger("drift", 7);
  private static final int STREAMED_ROWS = 1000;

  private ResultsBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    int pairs = Integer.parseInt(arguments[0]);
    int members = Integer.parseInt(arguments[1]);
    Deltas deltas = new Deltas(7);
    Result first = publish("first run", Result.EMPTY, () -> firstRun(deltas, pairs, members));

    Map<String, long[]> dead = new HashMap<>();
    RecordTable records = first.records();
    for (String office : records.offices()) {
      dead.put(
          office,
          records
              .ofOffice(office)
              .filter(at -> at % 400 == 0)
              .mapToLong(records::sequence)
              .toArray());
    }
    List<BlockChange> growth =
        members == 0
            ? List.of()
            : List.of(deltas.copies(members / 100, DRIFT, 0), deltas.copies(members / 100, 0, 1));
    Result night =
        publish(
            "night",
            first,
            () ->
                new ResultDelta(
                    false,
                    Set.of(),
                    dead,
                    ListedPair.inColumns(deltas.lonePairs(pairs / 100)),
                    growth));
    read(night);
  }

  private static ResultDelta firstRun(Deltas deltas, int pairs, int members) {
    ListedPairs listed = pairs == 0 ? ListedPairs.NONE : deltas.lonePairsInColumns(pairs);
    List<BlockChange> blocks = List.of(deltas.copies(members, DRIFT), deltas.copies(members, 0));
    return new ResultDelta(true, Set.of(), Map.of(), listed, blocks);
  }

  /** Each step drops what the one before made, as it runs on another node or after a restart. */
  private static Result publish(String name, Result base, Callable<ResultDelta> day)
      throws Exception {
    byte[] update = lead(name, base, timed(name + ": make up the pairs", day));
    byte[] file =
        timed(
            name + ": voter, with file", () -> ResultFile.encode(ResultUpdate.apply(base, update)));
    Result result = timed(name + ": open the file", () -> ResultFile.decode(file));
    ResultSummary summary = timed(name + ": summary", result::summary);
    PairDiffCounts turnover =
        timed(name + ": turnover", () -> PairDiffCounts.between(base, result));
    System.out.printf(
        "%s: %,d pairs (%,d new, %,d gone), update %,d bytes, file %,d bytes%n%n",
        name,
        summary.pairs(),
        turnover.newPairs(),
        turnover.gonePairs(),
        update.length,
        file.length);
    return result;
  }

  private static byte[] lead(String name, Result base, ResultDelta delta) throws Exception {
    return timed(name + ": leader", () -> ResultUpdate.prepare(base, delta, Threshold.DEFAULT))
        .bytes();
  }

  private static void read(Result result) throws Exception {
    Cluster largest = timed("index the clusters", result::clusters).get(1);
    timed("partners in the largest cluster", () -> result.partners(largest.records()[0]));
    int step = Math.max(1, largest.records().length * 2 / STREAMED_ROWS);
    long[] streamed = new long[1];
    Consumer<PairSink> source =
        sink ->
            result.forEachPairAmong(
                record -> result.blockOf(record) == Blocks.NONE || record % step == 0,
                (a, b, overlap, union) -> {
                  streamed[0]++;
                  sink.accept(a, b, overlap, union);
                });
    long start = System.nanoTime();
    PairWriter.write(result, source, PairFormat.CSV, OutputStream.nullOutputStream());
    System.out.printf(
        "CSV: %,d pairs, %.1f million a second%n",
        streamed[0], 1e3 * streamed[0] / (System.nanoTime() - start));
  }

  private static <T> T timed(String what, Callable<T> work) throws Exception {
    long start = System.nanoTime();
    T value = work.call();
    System.out.printf("%-32s %8.3f s%n", what, (System.nanoTime() - start) / 1e9);
    return value;
  }
}
