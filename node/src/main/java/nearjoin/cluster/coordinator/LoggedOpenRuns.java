package nearjoin.cluster.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Future;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.InterimResult;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.Publisher;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.join.OpenRuns;
import nearjoin.results.query.Result;

/**
 * What the run log does for a join, from one base.
 *
 * @param cutoffRound runs meanwhile; if it fails, so does the join
 */
record LoggedOpenRuns(
    VoterContext voter,
    Attempt attempt,
    WindowReader windows,
    Publisher publisher,
    Optional<Publisher.Base> published,
    ProgressBoard board,
    Future<?> cutoffRound)
    implements OpenRuns {

  @Override
  public Optional<Base> base() {
    return published.flatMap(
        base -> {
          long run = base.report().run();
          return voter
              .log()
              .read(state -> CheckpointTie.checkpointOf(run, state.runs().protocol(attempt), state))
              .map(
                  checkpoint ->
                      new Base(
                          run,
                          base.report().settings(),
                          base.result(),
                          checkpoint,
                          cutoffsOf(base.report())));
        });
  }

  @Override
  public Window window() {
    Parallel.throwIfFailed(cutoffRound);
    return voter.log().read(windows::read);
  }

  /** Later runs go on to their interim results while the log can take no publication. */
  @Override
  public boolean isHeld(long run) {
    return voter.log().whyUnwitnessed().isPresent();
  }

  @Override
  public Optional<byte[]> kept(String key) {
    return voter.log().read(state -> state.runs().joinState().keptValue(key));
  }

  @Override
  public void keep(String key, byte[] value) throws InterruptedException {
    voter.log().append(new Entry.Keep(attempt, key, value));
  }

  @Override
  public void publishInterim(Interim interim) throws InterruptedException {
    Window window = window();
    RunReport run = voter.log().read(state -> state.runs().report(interim.run()));
    Result result = publisher.interim(run, published, interim.deltas(), window.settings());
    InterimResult facts =
        new InterimResult(
            interim.run(),
            result.digest(),
            result.summary().pairs(),
            voter.clock().millis(),
            interim.behind(),
            interim.lackingOffices(),
            interim.lackingCells());
    voter.log().append(new Entry.OfferInterim(attempt, facts));
    board.noteInterim();
  }

  @Override
  public <T> T onOwnDisk(RetryPolicy.Request<T> work) throws InterruptedException {
    return board.retryUntilSuccess(voter.self(), work);
  }

  @Override
  public void report(Status status) {
    Window now = voter.log().read(windows::read);

    Map<String, String> awaited = new TreeMap<>();
    voter
        .log()
        .silentWitnesses()
        .forEach(it -> awaited.put(it, "The run log needs it as a witness."));
    awaited.putAll(status.awaited());
    board.report(
        new Status(status.phase(), status.detail(), status.owners(), awaited),
        now.runs().getLast().cutoffs().size() == now.offices().size());
  }

  private Map<String, BaseCutoff> cutoffsOf(RunReport base) {
    List<AcceptedLoss> losses = voter.log().read(LogState::losses);
    Map<String, BaseCutoff> cutoffs = new TreeMap<>();
    base.cutoffs()
        .forEach(
            (office, cutoff) -> {
              long survived = AcceptedLoss.lastSurviving(losses, office, cutoff);
              cutoffs.put(office, new BaseCutoff(cutoff, survived));
            });
    return cutoffs;
  }
}
