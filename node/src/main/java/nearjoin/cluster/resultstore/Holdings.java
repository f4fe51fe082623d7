package nearjoin.cluster.resultstore;

import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;

/**
 * The files that the run log names.
 *
 * @param results those of the kept runs and their bases, which every voter holds
 * @param files those results' manifests, and the join's files
 * @param interim results that a voter keeps if it has them, and fetches only for a reader
 * @param unfinished the runs that may yet name more
 */
record Holdings(Set<String> results, Set<String> files, Set<String> interim, Set<Long> unfinished) {
  static Holdings of(RunStateMachine runs) {
    return new Holdings(
        runs.held().stream().map(run -> run.facts().digest()).collect(Collectors.toSet()),
        runs.files(),
        runs.interim().stream().map(it -> it.facts().digest()).collect(Collectors.toSet()),
        runs.unfinished().stream().map(RunReport::run).collect(Collectors.toSet()));
  }
}
