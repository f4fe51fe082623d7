package nearjoin.server.review;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.RulesJson;
import nearjoin.results.Score;
import nearjoin.results.query.PairFormat;

/**
 * Pairs with their cluster, their verdict and chosen fields of both records. The fields come from
 * the records' homes, for many pairs at once, so that a slow link costs few round trips.
 */
public record Worklist(Review review, PairListing listing, WorklistFields fields) {
  /** What a spreadsheet holds under its header. Fields cross thin links, so there is a limit. */
  static final int MAX_PAIRS = 1_048_575;

  private static final int PAIRS_IN_A_BATCH = 10_000;
  private static final int PAIRS_IN_A_SAMPLE = 500;
  private static final int NUMBERS_IN_A_PAIR = 4;
  private static final List<String> COLUMNS =
      List.of(
          "cluster",
          "records",
          "office_a",
          "id_a",
          "office_b",
          "id_b",
          "overlap",
          "union",
          "jaccard",
          "verdict",
          "note",
          "by",
          "assignee");

  /** Throws before a download is offered, since a browser would not show why one failed. */
  public Worklist checked() throws InterruptedException {
    IntArrayList pairs = collect();
    int count = pairs.size() / NUMBERS_IN_A_PAIR;
    int step = Math.max(1, count / PAIRS_IN_A_SAMPLE);
    fields.requireKnown(recordsOf(pairs, IntStream.iterate(0, at -> at < count, at -> at + step)));
    return this;
  }

  void writeTo(OutputStream out, PairFormat format) throws IOException, InterruptedException {
    IntArrayList pairs = collect();
    List<String> columns = new ArrayList<>(COLUMNS);
    columns.addAll(fields.columns());
    columns.addAll(List.of("run", "threshold"));
    if (review.result().hasRules()) {
      columns.addAll(List.of("rule", "definition"));
    }
    Map<String, List<Object>> origins = originsByRule();
    TableWriter table = new TableWriter(columns, format, out);
    Map<Integer, VerdictState> ofClusters = new HashMap<>();
    int count = pairs.size() / NUMBERS_IN_A_PAIR;
    for (int from = 0; from < count; from += PAIRS_IN_A_BATCH) {
      int to = Math.min(count, from + PAIRS_IN_A_BATCH);
      WorklistFields.Batch batch = fields.fetchToShow(recordsOf(pairs, IntStream.range(from, to)));
      for (int at = from * NUMBERS_IN_A_PAIR;
          at < to * NUMBERS_IN_A_PAIR;
          at += NUMBERS_IN_A_PAIR) {
        int[] pair = {pairs.get(at), pairs.get(at + 1)};
        List<Object> cells =
            cells(pair, new Score(pairs.get(at + 2), pairs.get(at + 3)), ofClusters);
        cells.addAll(batch.cells(pair[0], pair[1]));
        cells.addAll(Objects.requireNonNull(origins.get(review.records().rule(pair[0]))));
        table.row(cells);
      }
    }
  }

  /** Each row says what made it, so that it stands alone when a spreadsheet is sorted or split. */
  private Map<String, List<Object>> originsByRule() {
    Object run = review.interim() == null ? review.run() : review.run() + " (incomplete)";
    Map<String, List<Object>> origins = new HashMap<>();
    for (MatchSettings rule : review.pinned().report().settings().byRule()) {
      List<Object> cells = new ArrayList<>(List.of(run, rule.threshold().toString()));
      if (review.result().hasRules()) {
        cells.addAll(List.of(rule.rule(), RulesJson.inFull(rule).toString()));
      }
      origins.put(rule.rule(), cells);
    }
    return origins;
  }

  /** A pair without a verdict of its own has its cluster's. */
  private List<Object> cells(int[] pair, Score score, Map<Integer, VerdictState> ofLargeClusters) {
    int cluster = review.clusters().numberOf(pair[0]).orElseThrow();
    int size = review.clusters().size(cluster);
    VerdictState own = VerdictState.of(review, pair);
    VerdictState whole =
        size == 2
            ? own
            : ofLargeClusters.computeIfAbsent(
                cluster, it -> VerdictState.of(review, review.clusters().get(it).records()));
    VerdictState state = own.decides() ? own : whole;
    Verdict verdict = state.verdict();
    PairName name = PairName.of(review.records(), pair[0], pair[1]);
    return new ArrayList<>(
        List.of(
            cluster,
            size,
            name.officeA(),
            name.idA(),
            name.officeB(),
            name.idB(),
            score.overlap(),
            score.union(),
            score.jaccard(),
            state.label(),
            verdict == null ? "" : verdict.note(),
            verdict == null ? "" : verdict.by(),
            Objects.requireNonNullElse(
                own.assignee() != null ? own.assignee() : whole.assignee(), "")));
  }

  private IntArrayList collect() {
    IntArrayList pairs = new IntArrayList();
    listing
        .pairs()
        .accept(
            (a, b, overlap, union) -> {
              if (pairs.size() == MAX_PAIRS * NUMBERS_IN_A_PAIR) {
                throw new NearjoinException(
                    ErrorCode.OVER_LIMIT,
                    "A worklist has at most 1,048,575 pairs. Narrow it, for instance to small clusters.");
              }
              pairs.add(a, b, overlap, union);
            });
    return pairs;
  }

  private static IntStream recordsOf(IntArrayList pairs, IntStream places) {
    return places.flatMap(
        at ->
            IntStream.of(pairs.get(at * NUMBERS_IN_A_PAIR), pairs.get(at * NUMBERS_IN_A_PAIR + 1)));
  }
}
