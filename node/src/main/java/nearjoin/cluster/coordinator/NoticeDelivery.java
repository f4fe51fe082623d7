package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunDoubt;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.Parallel;

/**
 * Gives the offices a {@link PublicationNotice} while the cluster is being upgraded from version 4,
 * whose members hold no marks.
 */
record NoticeDelivery(VoterContext context, long run) {

  /** Returns true once enough have saved it, or false if the run has ended. */
  boolean give(ProgressBoard board) throws InterruptedException {
    if (context.clusterVersion() != Release.FOURTH_VERSION) {
      return true;
    }
    context.log().append(new Entry.AnnounceRun(run));
    Set<String> told = ConcurrentHashMap.newKeySet();
    for (Map<String, String> untold = tell(told);
        isOpen() && !areEnough(told);
        untold = tell(told)) {
      board.report(RunDriver.PUBLISHING, board.progress().owners(), untold);
      Thread.sleep(context.timing().election());
    }
    board.enter(RunDriver.PUBLISHING);
    return isOpen();
  }

  private boolean isOpen() {
    return !context.log().read(state -> state.runs().report(run)).finished();
  }

  private boolean areEnough(Set<String> told) {
    List<String> hearers = context.log().read(LogState::roster).officesWithoutVote();
    return hearers.stream().filter(told::contains).count()
            >= PublicationNotice.needed(hearers.size())
        || context.clusterVersion() != Release.FOURTH_VERSION
        || context.log().read(state -> state.isExcusedFromNotice(run));
  }

  /** Returns why the others have not heard of it. A late answer still counts. */
  private Map<String, String> tell(Set<String> told) throws InterruptedException {
    long doubt = context.log().read(LogState::runDoubt).map(RunDoubt::epoch).orElse(0L);
    byte[] notice = new PublicationNotice(run, doubt).encode();
    Duration patience = context.timing().briefPatience();
    Map<String, String> reasons = new TreeMap<>();
    Parallel.askEachUntilQuiet(
            context.log().read(LogState::roster).offices().stream()
                .filter(it -> !told.contains(it))
                .toList(),
            context.timing().slowLeader(),
            office -> {
              byte[] answer =
                  context.transport().call(office, PublicationNotice.ROUTE, notice, patience);
              noteEarlierRun(new ByteReader(answer).number(), doubt);
              return told.add(office);
            })
        .failures()
        .forEach(
            (office, e) ->
                reasons.put(
                    office,
                    "It has not heard of the result, which `nearjoin voter trust` publishes anyway. "
                        + e.getMessage()));
    return reasons;
  }

  /** A resumed run may have been published in lost entries. This fails it in time. */
  private void noteEarlierRun(long earlier, long doubt) throws InterruptedException {
    if (context
        .log()
        .read(LogState::runDoubt)
        .filter(it -> it.epoch() == doubt && it.showsNewLoss(earlier))
        .isPresent()) {
      context.log().append(new Entry.NoteSeenRun(doubt, earlier, false, context.clock().millis()));
    }
  }
}
