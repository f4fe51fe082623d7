package nearjoin.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.Exactness;
import nearjoin.lab.oracle.Oracle;
import nearjoin.lab.workload.Workload;
import nearjoin.records.tokens.MatchSettings;

/** The writes that offices have acknowledged, to which each complete run is held. */
final class Ledger {
  private final Workload workload;

  /** For each office, the day that each of its sequence numbers ended. */
  private final Map<String, Map<Long, Integer>> days = new HashMap<>();

  private final Map<String, Long> acknowledged = new HashMap<>();
  private final Map<Long, Map<String, Long>> owedByRun = new HashMap<>();

  Ledger(Workload workload) {
    this.workload = workload;
  }

  void note(NodeHost.Written it) {
    days.computeIfAbsent(it.office(), _ -> new HashMap<>()).put(it.sequence(), it.day());
    acknowledged.put(it.office(), it.sequence());
  }

  void noteRequest(long run) {
    owedByRun.put(run, Map.copyOf(acknowledged));
  }

  /** Checks the cutoffs at once. The join that it returns may run on another thread. */
  Runnable checkOf(VoterProbe.Completed run) {
    List<Batch> batches = new ArrayList<>();
    for (String office : workload.offices()) {
      long cutoff = run.cutoffs().get(office);
      assertThat(cutoff).as(office).isGreaterThanOrEqualTo(owedByRun.get(run.run()).get(office));
      int day = days.get(office).get(cutoff);
      batches.add(
          new Batch(
              office,
              records ->
                  workload
                      .live(workload.numberOf(office), day)
                      .forEach(it -> records.accept(Setup.valid(it)))));
    }
    return () ->
        assertThat(run.total())
            .as("run " + run.run())
            .isEqualTo(Exactness.Total.of(new Oracle(batches, MatchSettings.DEFAULT).tally()));
  }
}
