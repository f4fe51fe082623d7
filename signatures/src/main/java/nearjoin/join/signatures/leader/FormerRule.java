package nearjoin.join.signatures.leader;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.Blocks;
import nearjoin.results.ListedPairs;
import nearjoin.results.OfficeRecords;
import nearjoin.results.PairSink;
import nearjoin.results.PairTable;
import nearjoin.results.RecordRef;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;

/**
 * The published pairs of a rule from which a new one differs only in its name or threshold. Their
 * scores hold under the new rule, so its interim results can have those of absent offices.
 *
 * @param threshold the new rule's
 */
record FormerRule(OpenRuns.Base base, Result result, Threshold threshold) {
  /** Takes the runs under all rules. */
  static Optional<FormerRule> of(OpenRuns runs, MatchSettings rule) {
    return runs.base()
        .flatMap(
            base ->
                rule.scoringAlikeIn(base.settings())
                    .filter(former -> wasPublishedUnder(base, former))
                    .map(
                        it ->
                            new FormerRule(
                                base, base.result().ofRule(it.rule()), rule.threshold())));
  }

  /**
   * Adds, to a delta from nothing, the pairs that have an end in an absent office.
   *
   * @param offices all of the run's
   */
  ResultDelta withPairsOf(Set<String> absent, List<String> offices, ResultDelta delta) {
    PairTable kept = pairsOf(recordsOf(absent.stream()), recordsOf(offices.stream()));
    BitSet named = new BitSet();
    kept.forEach(
        (a, b, _, _) -> {
          named.set(a);
          named.set(b);
        });
    RecordTable found = delta.pairs().records();
    RecordTable all =
        RecordTable.of(offices.stream().map(office -> named(office, named, found)).toList());
    ResultRecords old = result.records();
    ListedPairs.Builder pairs = new ListedPairs.Builder(all);
    kept.forEach(
        (a, b, overlap, union) ->
            pairs.add(
                all.find(old.office(a), old.sequence(a)),
                all.find(old.office(b), old.sequence(b)),
                overlap,
                union));
    delta
        .pairs()
        .pairs()
        .forEach(
            (a, b, overlap, union) ->
                pairs.add(
                    all.find(found.office(a), found.sequence(a)),
                    all.find(found.office(b), found.sequence(b)),
                    overlap,
                    union));
    return new ResultDelta(true, Set.of(), delta.deadVersions(), pairs.build(), delta.blocks());
  }

  /** A later release may make other tokens under the same settings, which the state covers. */
  private static boolean wasPublishedUnder(OpenRuns.Base base, MatchSettings former) {
    return PublishedState.decode(base.checkpoint()).stream()
        .anyMatch(state -> state.settings() == SampleRequest.digestOf(former));
  }

  /** Less those that an accepted loss has taken, whose sequence numbers may be in use again. */
  private BitSet recordsOf(Stream<String> offices) {
    BitSet records = new BitSet();
    offices.forEach(
        office -> {
          OpenRuns.BaseCutoff cutoff = base.cutoffs().get(office);
          IntPredicate survived =
              record -> cutoff != null && result.records().sequence(record) <= cutoff.survived();
          result.records().ofOffice(office).filter(survived).forEach(records::set);
        });
    return records;
  }

  /** In the result's numbers, in any order, and some of them twice. */
  private PairTable pairsOf(BitSet absent, BitSet valid) {
    PairTable.Builder pairs = new PairTable.Builder();
    PairSink keep =
        (a, b, overlap, union) -> {
          if ((absent.get(a) || absent.get(b))
              && valid.get(a)
              && valid.get(b)
              && threshold.isMetBy(overlap, union)) {
            pairs.accept(a, b, overlap, union);
          }
        };
    result.segments().all().forEach(it -> it.forEachListed(it.live().toBitSet(), keep));
    long fromBlocks = 0;
    for (int record : absent.stream().filter(it -> result.blockOf(it) != Blocks.NONE).toArray()) {
      if (fromBlocks <= BasePairs.MOST_FROM_BLOCKS) {
        List<Result.Partner> partners = result.partners(record);
        partners.forEach(
            it -> keep.accept(record, it.record(), it.score().overlap(), it.score().union()));
        fromBlocks += partners.size();
      }
    }
    return pairs.build();
  }

  private OfficeRecords named(String office, BitSet kept, RecordTable found) {
    ResultRecords old = result.records();
    Stream<RecordRef> published =
        old.ofOffice(office)
            .filter(kept::get)
            .mapToObj(it -> old.ref(it).withDigest(old.digest(it)));
    return OfficeRecords.union(
        office, List.of(OfficeRecords.naming(office, published, it -> it), found.part(office)));
  }
}
