package nearjoin.cluster.erasure;

import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.ResultReplacement;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultEraser;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.entities.RecordName;

/**
 * Rewrites the kept runs and fails the open ones for an erasure, and lists both for its receipt.
 */
final class AffectedRuns {
  private final StoreContext context;
  private final ResultStore results;
  private final InstantSource clock;
  private final SortedSet<Long> rewrittenRuns = new TreeSet<>();
  private final SortedSet<Long> failedRuns = new TreeSet<>();

  AffectedRuns(StoreContext context, ResultStore results, InstantSource clock) {
    this.context = context;
    this.results = results;
    this.clock = clock;
  }

  List<Long> rewritten() {
    return List.copyOf(rewrittenRuns);
  }

  List<Long> failed() {
    return List.copyOf(failedRuns);
  }

  void submitFailingRuns(Entry entry) throws InterruptedException {
    List<RunReport> open = context.log().read(state -> state.runs().unfinished());
    context.log().submit(entry);
    for (RunReport run : open) {
      if (context.log().read(state -> state.runs().report(run.run())).failure() != null) {
        failedRuns.add(run.run());
      }
    }
  }

  /**
   * Counts again if the results have changed meanwhile. A new run was counted against one that had
   * the record, and another erasure may have replaced one that this has counted against.
   */
  void replaceResults(RecordName name, long lastRun) throws InterruptedException {
    Set<Map.Entry<Long, String>> counted = new HashSet<>();
    do {
      counted.addAll(heldDigests());
      List<ResultReplacement> replacements =
          new ResultEraser(results).prepare(name.office(), name.id(), lastRun);
      publish(replacements);
      replacements.forEach(it -> counted.add(Map.entry(it.run(), it.facts().digest())));
    } while (!counted.containsAll(heldDigests()));
  }

  private List<Map.Entry<Long, String>> heldDigests() {
    return context.log().read(state -> state.runs().held()).stream()
        .map(run -> Map.entry(run.run(), run.facts().digest()))
        .toList();
  }

  private void publish(List<ResultReplacement> replacements) throws InterruptedException {
    for (List<ResultReplacement> part : ResultReplacement.inParts(replacements)) {
      submitFailingRuns(new Entry.ReplaceResults(part, clock.millis()));
    }
    List<Long> kept =
        context.log().read(state -> state.runs().kept()).stream().map(RunReport::run).toList();
    replacements.stream()
        .filter(it -> kept.contains(it.run()))
        .filter(it -> !it.from().equals(it.facts().digest()))
        .forEach(it -> rewrittenRuns.add(it.run()));
  }
}
