package nearjoin.verdicts;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import nearjoin.cluster.entities.DistinctPairs;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.entities.Exclusions;
import nearjoin.results.segment.LiveSegment;
import nearjoin.verdicts.carrying.VerdictCarrier;
import nearjoin.verdicts.model.Precedence;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.store.Indexed;
import nearjoin.verdicts.store.RunVerdicts;
import nearjoin.verdicts.store.SegmentVerdicts;
import nearjoin.verdicts.store.VerdictReader;
import nearjoin.verdicts.store.VerdictStore;

/**
 * The verdicts of <em>distinct</em> that hold, or may hold, in a run that is about to be published.
 */
public record DistinctVerdicts(Optional<Indexed<RunVerdicts>> verdicts) implements DistinctPairs {
  public static DistinctPairs.Source of(VerdictStore store, ResultStore results) {
    return (run, result) -> in(new RunSubjects(run, result), store, results);
  }

  /**
   * A verdict on a record that was written since is pending, and may keep records apart in vain. So
   * the offices are asked now, and only those that do not answer leave one pending.
   */
  public static DistinctVerdicts in(RunSubjects run, VerdictStore store, ResultStore results)
      throws InterruptedException {
    if (store.files().head().serial() == 0) {
      return new DistinctVerdicts(Optional.empty());
    }
    Indexed<RunVerdicts> unsettled = new VerdictReader(store, store.view(), run).index();
    long[] anchors =
        ComputePool.apart(
            () ->
                run.result().segments().all().parallelStream()
                    .flatMapToLong(it -> pendingAnchors(unsettled, it))
                    .toArray());
    if (anchors.length == 0) {
      return new DistinctVerdicts(Optional.of(unsettled));
    }
    VerdictCarrier.settleAhead(store, results, run, anchors);
    return new DistinctVerdicts(Optional.of(new VerdictReader(store, store.view(), run).index()));
  }

  @Override
  public long revision() {
    return verdicts.map(it -> it.index().serial()).orElse(0L);
  }

  @Override
  public Exclusions exclusions(LiveSegment segment) {
    return verdicts.map(it -> exclusions(it, segment)).orElse(Exclusions.NONE);
  }

  private static Exclusions exclusions(Indexed<RunVerdicts> all, LiveSegment segment) {
    SegmentVerdicts own = all.index().of(segment);
    Exclusions.Builder marks = new Exclusions.Builder();
    BitSet distinct = (BitSet) own.having(it -> it.ruling().separates()).clone();
    distinct.stream().forEach(marks::distinctCluster);
    for (int cluster : own.withParts()) {
      Precedence precedence = own.precedenceIn(cluster);
      List<Precedence.Part> parts = precedence.separating();
      if (segment.clusters().size(cluster) > 2) {
        for (int at = 0; at < parts.size(); at++) {
          distinct.set(cluster);
          marks.distinctPart(at, parts.get(at).records());
        }
      } else if (!parts.isEmpty() && !precedence.whole().isKnown()) {
        // A cluster of two is its pair, and has no other mark.
        marks.distinctCluster(cluster);
      }
    }
    own.confirmedPairs()
        .filter(it -> distinct.get(segment.clusters().of(it[0])))
        .forEach(it -> marks.sparedPair(it[0], it[1]));
    own.exceptedPairs()
        .forEach(
            pair -> {
              Ruling ruling = all.reader().on(inResult(pair, segment)).ruling();
              if (ruling.separates()) {
                marks.distinctPair(pair[0], pair[1]);
              } else if (ruling.isKnown() && distinct.get(segment.clusters().of(pair[0]))) {
                marks.sparedPair(pair[0], pair[1]);
              }
            });
    return marks.build();
  }

  private static LongStream pendingAnchors(Indexed<RunVerdicts> all, LiveSegment segment) {
    SegmentVerdicts own = all.index().of(segment);
    VerdictReader reader = all.reader();
    return LongStream.concat(
        reader
            .view()
            .within(segment, own.pending())
            .filter(
                it ->
                    it.size() > 2
                        || it.standing().stream()
                            .anyMatch(word -> word.finding() == Verdict.Finding.DISTINCT))
            .mapToLong(SubjectHistory::anchor),
        own.exceptedPairs()
            .map(it -> inResult(it, segment))
            .filter(it -> reader.on(it).pending())
            .mapToLong(it -> reader.run().of(it).key().anchor()));
  }

  private static int[] inResult(int[] pair, LiveSegment segment) {
    return new int[] {segment.firstRecord() + pair[0], segment.firstRecord() + pair[1]};
  }
}
