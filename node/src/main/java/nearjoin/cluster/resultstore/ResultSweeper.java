package nearjoin.cluster.resultstore;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of the results folder's files stay: those that the log names, and those that a run
 * under way may be about to name. Callers take turns.
 */
final class ResultSweeper {
  private final RunLog log;
  private final ResultFiles files;
  private final OpenResults results;

  /** By file name, and by a result's digest: the runs for which each was saved. */
  private final Map<String, Set<Long>> sparedFiles = new HashMap<>();

  private final Map<String, Unpublished> sparedResults = new HashMap<>();
  private final Set<String> restoring = new HashSet<>();

  /** The results that erasures have built, each with the one that it is to replace. */
  private final Map<String, String> replacements = new HashMap<>();

  private @Nullable String newestInterim;
  private boolean sweptBefore;

  /** A folder that was empty needs no mark to show that all its files came from this log. */
  private final boolean beganEmpty;

  private record Unpublished(Set<Long> runs, List<String> update) {}

  private record View(Holdings named, Sweeper.Mark mark, boolean passedMark) {}

  ResultSweeper(RunLog log, ResultFiles files, OpenResults results) {
    this.log = log;
    this.files = files;
    this.results = results;
    beganEmpty = files.sweeper().list().isEmpty();
  }

  String spareFile(String digest) {
    sparedFiles.put(digest, unfinished());
    return digest;
  }

  void spareForRestore(String name) {
    restoring.add(name);
  }

  void spareResult(String digest, List<String> update, boolean interim) {
    if (interim) {
      newestInterim = digest;
    } else {
      // The leader also asks itself to hold the result, while others still fetch its update.
      Unpublished earlier = sparedResults.get(digest);
      List<String> parts = update.isEmpty() && earlier != null ? earlier.update() : update;
      sparedResults.put(digest, new Unpublished(unfinished(), parts));
    }
  }

  void spareReplacement(String digest, String replaced) {
    replacements.put(digest, replaced);
  }

  /**
   * Returns whether no file is left that may be of a result which an erasure has replaced. Call it
   * once every voter has been asked for the missing manifests.
   */
  boolean sweepAfterErasure() {
    newestInterim = null;
    // A restore that is under way notices that its files are gone.
    restoring.clear();
    sweep().forEach(files.sweeper()::setAside);
    return sparedFiles.isEmpty() && restoring.isEmpty();
  }

  /** Returns the files that stay only because a kept result's manifest is missing. */
  Set<String> sweep() {
    Optional<Sweeper.Mark> mark = files.sweeper().mark();
    View view = log.read(state -> view(state.runs(), state.lastEndedEpoch(), mark));
    Holdings named = view.named();
    if (!sweptBefore && (view.passedMark() || mark.isEmpty())) {
      // Before it restarted, this voter may have promised any of them to a run that is still open.
      files.sweeper().list().forEach(name -> sparedFiles.putIfAbsent(name, named.unfinished()));
      // Or it may have taken them from a backup whose state is yet to be logged.
      if (view.passedMark()) {
        restoring.addAll(files.sweeper().list());
      }
    }
    sweptBefore = true;
    sparedFiles.values().removeIf(runs -> Collections.disjoint(runs, named.unfinished()));
    sparedResults.values().removeIf(it -> Collections.disjoint(it.runs(), named.unfinished()));
    sparedResults.keySet().removeAll(named.results());
    replacements.values().retainAll(named.results());
    newestInterim = named.unfinished().isEmpty() ? null : newestInterim;

    Set<String> wanted = new HashSet<>(named.results());
    wanted.addAll(named.interim());
    wanted.addAll(sparedResults.keySet());
    wanted.addAll(replacements.keySet());
    Optional.ofNullable(newestInterim).ifPresent(wanted::add);
    Set<String> paged = new HashSet<>();
    boolean lacksManifest = false;
    for (String result : wanted) {
      Optional<Set<String>> parts = results.filesOf(result);
      lacksManifest |= parts.isEmpty() && named.results().contains(result);
      parts.ifPresent(paged::addAll);
    }
    results.closeAllBut(wanted);
    files.pages().closeAllBut(paged);
    if (!named.results().isEmpty()) {
      restoring.clear();
    }
    sparedResults.values().forEach(it -> wanted.addAll(it.update()));
    wanted.addAll(restoring);
    wanted.addAll(named.files());
    wanted.addAll(sparedFiles.keySet());
    paged.forEach(digest -> wanted.add(PagedStore.fileName(digest)));
    boolean deletes = view.passedMark() || (beganEmpty && mark.isEmpty());
    Set<String> doubtful = new HashSet<>();
    if (lacksManifest && deletes) {
      // Any pages may be that result's, and a copy of its manifest may still turn up.
      files.sweeper().list().stream().filter(PagedStore::isFileName).forEach(doubtful::add);
      doubtful.removeAll(wanted);
      wanted.addAll(doubtful);
    }
    files.sweeper().sweep(wanted, view.mark(), deletes);
    return doubtful;
  }

  private Set<Long> unfinished() {
    return log.read(state -> Holdings.of(state.runs())).unfinished();
  }

  private static View view(RunStateMachine runs, long epoch, Optional<Sweeper.Mark> before) {
    Sweeper.Mark none = new Sweeper.Mark(epoch, 0, "");
    Set<Sweeper.Mark> passed = new HashSet<>(Set.of(none));
    runs.newest(Integer.MAX_VALUE).stream()
        .filter(run -> run.published() != null)
        .forEach(
            run -> {
              passed.add(markOf(epoch, run));
              runs.formerDigests(run.run())
                  .forEach(it -> passed.add(new Sweeper.Mark(epoch, run.run(), it)));
            });
    return new View(
        Holdings.of(runs),
        runs.latestComplete().map(run -> markOf(epoch, run)).orElse(none),
        before.filter(passed::contains).isPresent());
  }

  private static Sweeper.Mark markOf(long epoch, RunReport run) {
    return new Sweeper.Mark(epoch, run.run(), run.facts().digest());
  }
}
