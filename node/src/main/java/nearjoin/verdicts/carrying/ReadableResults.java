package nearjoin.verdicts.carrying;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.cluster.log.InterimReport;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.verdicts.model.RunSubjects;

/**
 * The results that auditors can open.
 *
 * @param kept oldest first, less those that no voter has any more
 */
record ReadableResults(RunLog log, List<RunSubjects> kept, Optional<RunSubjects> interim) {

  static ReadableResults open(RunLog log, ResultStore results) throws InterruptedException {
    List<RunSubjects> kept = RunSubjects.ofKept(log, results);
    InterimReport offered = log.read(state -> state.runs().interim()).orElse(null);
    return new ReadableResults(
        log,
        kept,
        offered == null
            ? Optional.empty()
            : results
                .result(offered.facts().digest())
                .map(it -> RunSubjects.ofInterim(offered, it, log)));
  }

  /** Those of any run whose report is remembered. */
  Optional<MatchSettings> settingsOf(long run) {
    return log.read(state -> state.runs().find(run)).map(RunReport::settings);
  }

  /** Oldest first. */
  List<RunSubjects> all() {
    return Stream.concat(kept.stream(), interim.stream()).toList();
  }

  Optional<RunSubjects> latest() {
    return kept.reversed().stream().findFirst();
  }

  /** Whether every node knows the facts and questions that came with a cluster version. */
  boolean hasVersion(int version) {
    return log.read(state -> state.roster().clusterVersion() >= version);
  }
}
