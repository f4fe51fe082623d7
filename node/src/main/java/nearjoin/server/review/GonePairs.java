package nearjoin.server.review;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.Legibilities;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.PairSink;
import nearjoin.results.Score;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.node.voter.PinnedResult;
import org.jspecify.annotations.Nullable;

/**
 * Explains pairs of the base run that a run lacks. A changed rule or a retired office explains a
 * pair by itself, whatever else happened to its records. For the rest, their homes are asked.
 */
final class GonePairs {
  private static final List<String> COLUMNS =
      List.of("office_a", "id_a", "office_b", "id_b", "overlap", "union", "jaccard", "rule", "why");

  /** If both records have a cause, the first of these is given. */
  private static final List<WhyGone> CAUSES =
      List.of(
          WhyGone.RECORDS_LOST,
          WhyGone.DELETED,
          WhyGone.COLUMN_LOST,
          WhyGone.CORRECTED_OR_DELETED,
          WhyGone.CORRECTED);

  /** Their ids and versions are on the heap together. */
  private static final int ASKED_AT_ONCE = 20_000;

  private static final long ASKED_RECORD_BYTES = 500;

  private final Review review;
  private final RunReport base;
  private final ResultRecords records;
  private final Map<String, Boolean> changedByRule = new HashMap<>();
  private final Map<WhyGone, BitSet> recordsByCause = new EnumMap<>(WhyGone.class);

  private final BitSet asked = new BitSet();

  /** The pairs whose offices are asked together. Rounds begin small, so that rows flow at once. */
  private final List<Worklist.Pair> round = new ArrayList<>();

  private int pairsInARound = 32;

  /** Offices that could not tell. Asking again would only wait as long again. */
  private final Map<String, HeldRecords> failures = new ConcurrentHashMap<>();

  /**
   * @param pairs a few gone ones, of the base result's records
   */
  GonePairs(Review review, PinnedResult base, Consumer<PairSink> pairs)
      throws InterruptedException {
    this(review, base);
    pairs.accept(
        (a, b, overlap, union) -> round.add(new Worklist.Pair(a, b, new Score(overlap, union))));
    explainRound();
  }

  private GonePairs(Review review, PinnedResult base) {
    this.review = review;
    this.base = base.report();
    records = base.result().records();
  }

  /** Beyond the listing's own. */
  static long heapBytes(PairListing listing) {
    long records = listing.holder().segments().recordLimit();
    // A set of bits for each cause, and one for all.
    return ASKED_RECORD_BYTES * Math.min(ASKED_AT_ONCE, records)
        + (CAUSES.size() + 1) * records / Byte.SIZE;
  }

  private void explainRound() throws InterruptedException {
    List<Integer> some =
        round.stream()
            .filter(it -> byTheRun(it.a(), it.b()) == null)
            .flatMap(it -> Stream.of(it.a(), it.b()))
            .filter(it -> !asked.get(it))
            .distinct()
            .toList();
    some.forEach(asked::set);
    Map<String, List<Integer>> byOffice =
        some.stream().collect(Collectors.groupingBy(records::office));
    List<String> offices = List.copyOf(byOffice.keySet());
    Parallel.map(
            offices.size(),
            at -> causes(offices.get(at), Objects.requireNonNull(byOffice.get(offices.get(at)))))
        .forEach(causes -> causes.forEach((record, cause) -> recordsWith(cause).set(record)));
  }

  private BitSet recordsWith(WhyGone cause) {
    return recordsByCause.computeIfAbsent(cause, _ -> new BitSet());
  }

  /** Writes the listing's pairs, each with its reason. A first run has no base. */
  static void write(
      Review review,
      Optional<PinnedResult> base,
      PairListing listing,
      OutputStream out,
      PairFormat format)
      throws IOException, InterruptedException {
    TableWriter table = new TableWriter(COLUMNS, format, out);
    if (base.isPresent()) {
      GonePairs gone = new GonePairs(review, base.get());
      listing.forEach(
          pair -> {
            gone.round.add(pair);
            if (gone.round.size() >= gone.pairsInARound) {
              gone.writeRound(table);
              out.flush();
            }
          });
      gone.writeRound(table);
    }
  }

  /** With both records and the settings as they were, a new release must read them differently. */
  WhyGone why(int a, int b) {
    WhyGone ofRun = byTheRun(a, b);
    return ofRun != null
        ? ofRun
        : CAUSES.stream()
            .filter(it -> recordsWith(it).get(a) || recordsWith(it).get(b))
            .findFirst()
            .orElse(WhyGone.SETTINGS_CHANGED);
  }

  private void writeRound(TableWriter table) throws IOException, InterruptedException {
    explainRound();
    for (Worklist.Pair pair : round) {
      PairName name = PairName.of(records, pair.a(), pair.b());
      Score score = pair.score();
      table.row(
          List.of(
              name.officeA(),
              name.idA(),
              name.officeB(),
              name.idB(),
              score.overlap(),
              score.union(),
              score.jaccard(),
              name.rule(),
              why(pair.a(), pair.b()).label()));
    }
    round.clear();
    pairsInARound = Math.min(2 * pairsInARound, ASKED_AT_ONCE / 2);
  }

  private @Nullable WhyGone byTheRun(int a, int b) {
    RunReport now = review.pinned().report();
    if (!now.cutoffs().containsKey(records.office(a))
        || !now.cutoffs().containsKey(records.office(b))) {
      return WhyGone.OFFICE_RETIRED;
    } else if (!changedByRule.computeIfAbsent(
        records.rule(a),
        rule ->
            !base.settings()
                .asChosen()
                .ofRule(rule)
                .equals(now.settings().asChosen().ofRule(rule)))) {
      return null;
    }
    boolean anyRules = !base.settings().rules().isEmpty() || !now.settings().rules().isEmpty();
    return anyRules ? WhyGone.RULE_CHANGED : WhyGone.SETTINGS_CHANGED;
  }

  /** Leaves out the records that are as they were. */
  private Map<Integer, WhyGone> causes(String office, List<Integer> own)
      throws InterruptedException {
    Position before = Objects.requireNonNull(base.cutoffs().get(office));
    Position now = Objects.requireNonNull(review.pinned().report().cutoffs().get(office));
    Map<Integer, WhyGone> causes = new HashMap<>();
    if (now.equals(before)) {
      return causes;
    }
    HeldRecords held = failures.get(office);
    if (held == null) {
      held =
          HeldRecords.fetch(
              review, office, own.stream().map(records::id).distinct().toList(), List.of());
    }
    if (held.failure() != null) {
      failures.put(office, held);
    }
    long survived =
        AcceptedLoss.lastSurviving(review.pinned().report().facts().losses(), office, before);
    for (int record : own) {
      Version version = held.versions().get(records.id(record));
      if (records.sequence(record) > survived) {
        causes.put(record, WhyGone.RECORDS_LOST);
      } else if (held.failure() != null) {
        causes.put(record, WhyGone.CORRECTED_OR_DELETED);
      } else if (version == null) {
        causes.put(record, WhyGone.DELETED);
      } else if (version.sequence() > survived) {
        causes.put(record, WhyGone.CORRECTED);
      }
    }
    tellLostColumns(office, before, now, causes);
    return causes;
  }

  /** A renamed column is written like a correction. */
  private void tellLostColumns(
      String office, Position before, Position now, Map<Integer, WhyGone> causes)
      throws InterruptedException {
    MatchSettings settings = review.pinned().report().settings();
    StoreContext context = review.control().verdicts().context();
    if (!Legibilities.namesColumns(settings)
        || context.log().read(it -> it.roster().clusterVersion() < Release.FIFTH_VERSION)) {
      return;
    }
    List<Integer> written =
        causes.keySet().stream().filter(it -> causes.get(it) == WhyGone.CORRECTED).toList();
    try {
      Map<String, List<String>> lost =
          new Legibilities(settings, now, written.stream().map(records::id).distinct().toList())
              .askForColumnsLostSince(before, context, office);
      for (int record : written) {
        MatchSettings rule = settings.ofRule(records.rule(record)).orElse(settings);
        if (lost.getOrDefault(records.id(record), List.of()).stream().anyMatch(rule::readsField)) {
          causes.put(record, WhyGone.COLUMN_LOST);
        }
      }
    } catch (NearjoinException e) {
      failures.put(office, new HeldRecords(Map.of(), HeldRecords.explain(office, e)));
      written.forEach(it -> causes.put(it, WhyGone.CORRECTED_OR_DELETED));
    }
  }
}
