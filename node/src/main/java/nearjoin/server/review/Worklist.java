package nearjoin.server.review;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.RulesJson;
import nearjoin.results.Score;
import nearjoin.results.query.PairFormat;
import nearjoin.verdicts.model.Standing;

/**
 * Pairs with their cluster, their verdict and chosen fields of both records. The fields come from
 * the records' homes, for many pairs at once, so that a slow link costs few round trips.
 */
public record Worklist(Review review, PairListing listing, WorklistFields fields) {
  /** What a spreadsheet holds under its header. Fields cross thin links, so there is a limit. */
  static final int MAX_PAIRS = 1_048_575;

  private static final int REMEMBERED_CLUSTERS = 1000;
  private static final int PAIRS_IN_A_SAMPLE = 500;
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

  record Pair(int a, int b, Score score) {}

  /** Throws before a download is offered, since a browser would not show why one failed. */
  public Worklist checked() throws InterruptedException {
    int[] count = {0};
    listing
        .pairs()
        .accept(
            (_, _, _, _) -> {
              if (++count[0] > MAX_PAIRS) {
                throw new NearjoinException(
                    ErrorCode.OVER_LIMIT,
                    "A worklist has at most 1,048,575 pairs. Narrow it, for instance to small clusters.");
              }
            });
    if (!fields.columns().isEmpty()) {
      int step = Math.max(1, count[0] / PAIRS_IN_A_SAMPLE);
      fields.requireKnown(step, first -> everyNth(step, first));
    }
    return this;
  }

  void writeTo(OutputStream out, PairFormat format) throws IOException, InterruptedException {
    List<String> columns = new ArrayList<>(COLUMNS);
    columns.addAll(fields.columns());
    columns.addAll(List.of("run", "threshold"));
    if (review.result().hasRules()) {
      columns.addAll(List.of("rule", "definition"));
    }
    Map<String, List<Object>> origins = originsByRule();
    TableWriter table = new TableWriter(columns, format, out);
    Map<Integer, VerdictState> ofClusters = new HashMap<>();
    WorklistRounds rounds =
        new WorklistRounds(
            fields,
            (pairs, batch) -> {
              for (Pair pair : pairs) {
                List<Object> cells =
                    cells(new int[] {pair.a(), pair.b()}, pair.score(), ofClusters);
                cells.addAll(batch.cells(pair));
                cells.addAll(Objects.requireNonNull(origins.get(review.records().rule(pair.a()))));
                table.row(cells);
              }
              out.flush();
              if (ofClusters.size() > REMEMBERED_CLUSTERS) {
                ofClusters.clear();
              }
            });
    listing.forEach(rounds::add);
    rounds.finish();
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

  private List<Object> cells(int[] pair, Score score, Map<Integer, VerdictState> ofLargeClusters) {
    int cluster = review.clusters().numberOf(pair[0]).orElseThrow();
    int size = review.clusters().size(cluster);
    VerdictState own = VerdictState.of(review, pair);
    VerdictState whole =
        size == 2
            ? own
            : ofLargeClusters.computeIfAbsent(
                cluster, it -> VerdictState.of(review, review.clusters().get(it).records()));
    Standing effective = review.verdicts().effective(pair[0], pair[1]).standing();
    VerdictState.Note note = VerdictState.Note.of(effective.verdict());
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
            Export.labelOf(effective),
            note == null ? "" : note.note(),
            note == null ? "" : note.by(),
            Objects.requireNonNullElse(
                own.assignee() != null ? own.assignee() : whole.assignee(), "")));
  }

  private List<Pair> everyNth(int step, int first) {
    List<Pair> sample = new ArrayList<>();
    int[] next = {0};
    listing
        .pairs()
        .accept(
            (a, b, overlap, union) -> {
              if (next[0]++ % step == first) {
                sample.add(new Pair(a, b, new Score(overlap, union)));
              }
            });
    return sample;
  }
}
