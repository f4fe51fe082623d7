package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunDoubt;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.Parallel;
import nearjoin.net.transport.Route;

/**
 * Tells the offices that a run is about to be published, so that they can show its loss to voters
 * that have gone back. Their cutoffs cannot, since an old log may have the run as unfinished.
 *
 * @param doubt the epoch of the log's present {@link RunDoubt}, or 0
 */
public record PublicationNotice(long run, long doubt) {
  public static final Route ROUTE = new Route(146, "publication");

  /** How many of the offices that do not vote must have saved it. */
  public static int needed(int offices) {
    return Math.ceilDiv(offices, 2);
  }

  public static PublicationNotice decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new PublicationNotice(in.number(), in.number());
  }

  /** Returns once enough have saved it. They need not be up together. */
  static void give(long run, VoterContext context, ProgressBoard board)
      throws InterruptedException {
    if (context.clusterVersion() < Release.FOURTH_VERSION) {
      return;
    }
    long doubt = context.log().read(LogState::runDoubt).map(RunDoubt::epoch).orElse(0L);
    byte[] notice = new ByteWriter().number(run).number(doubt).toBytes();
    Set<String> told = ConcurrentHashMap.newKeySet();
    long startNanos = System.nanoTime();
    while (true) {
      Map<String, String> absent = tellOthers(notice, told, context);
      List<String> hearers = context.log().read(LogState::roster).officesWithoutVote();
      if (hearers.stream().filter(told::contains).count() >= needed(hearers.size())) {
        board.enter(RunDriver.PUBLISHING);
        return;
      }
      board.report(RunDriver.PUBLISHING, board.progress().owners(), absent);
      Thread.sleep(
          context.timing().pauseForUntold(Duration.ofNanos(System.nanoTime() - startNanos)));
    }
  }

  /** Returns why each of the rest was not told. A late answer still counts. */
  private static Map<String, String> tellOthers(
      byte[] notice, Set<String> told, VoterContext context) throws InterruptedException {
    Map<String, String> reasons = new TreeMap<>();
    Parallel.askEachUntilQuiet(
            context.log().read(LogState::roster).offices().stream()
                .filter(it -> !told.contains(it))
                .toList(),
            context.timing().slowLeader(),
            office -> {
              var _ =
                  context.transport().call(office, ROUTE, notice, context.timing().briefPatience());
              return told.add(office);
            })
        .failures()
        .forEach((office, e) -> reasons.put(office, String.valueOf(e.getMessage())));
    return reasons;
  }
}
