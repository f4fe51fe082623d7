package nearjoin.join;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.Result;

/** What the run log does for a {@link Join}. Writes may throw {@code NOT_LEADER}. */
public interface OpenRuns {
  /** The latest published run, unless nothing can carry over from it. */
  Optional<Base> base();

  /** The runs as they are logged now. It is cheap to ask often. */
  Window window();

  /** Whether the run cannot be published for now, even if it is complete. It is cheap to ask. */
  default boolean isHeld(long run) {
    return false;
  }

  /** The value last kept under this key, by any leader in any run. */
  Optional<byte[]> kept(String key);

  /** Logs a value that outlasts the run, even if that fails. Returns once a majority has it. */
  void keep(String key, byte[] value) throws InterruptedException;

  /** Offers auditors what is verified so far, in place of the last such offer. */
  void publishInterim(Interim interim) throws InterruptedException;

  /** Tells the status view where the work stands. It is not logged, and costs nothing. */
  void report(Status standing);

  /**
   * Repeats work for as long as the leader's disk fails it. Meanwhile the status names that disk,
   * and the lead may pass to another voter. Any thread may call it.
   */
  default <T> T onOwnDisk(RetryPolicy.Request<T> work) throws InterruptedException {
    return work.make();
  }

  /** A published run, with what its {@link Join.Outcome} left. */
  record Base(
      long run,
      MatchSettings settings,
      Result result,
      byte[] checkpoint,
      Map<String, BaseCutoff> cutoffs) {}

  /**
   * An office's cutoff in the base.
   *
   * @param survived the last write up to it that no accepted loss has taken since
   */
  record BaseCutoff(Position position, long survived) {
    public boolean isIntact() {
      return survived == position.sequence();
    }
  }

  /**
   * The open runs. They share their settings and offices.
   *
   * @param newestBegun the number of the last run that began, which may have failed since
   * @param latestPublished the latest complete run, even if nothing carries over from it, or 0
   * @param offices sorted
   * @param runs oldest first; never empty
   * @param clusterVersion every node reads the messages that came with it
   * @param planFor the number of records that an operator expects, or 0
   */
  record Window(
      long newestBegun,
      long latestPublished,
      MatchSettings settings,
      List<String> offices,
      Pool pool,
      Duration deadline,
      List<Run> runs,
      int clusterVersion,
      long planFor) {
    public boolean atThirdVersion() {
      return clusterVersion >= 3;
    }

    public boolean atFourthVersion() {
      return clusterVersion >= 4;
    }

    public boolean atFifthVersion() {
      return clusterVersion >= 5;
    }
  }

  /**
   * The nodes that own cells.
   *
   * @param candidates those that may be given a cell, the preferred ones first; never empty. They
   *     are all hubs, or all offices
   * @param keepers those that may keep a cell which they have
   * @param hubs all members without records
   * @param sites the site of each hub that has one
   * @param unerased the hubs that may still hold an erased record, and so must not be copied
   * @param copiesAtTwoSites whether each cell is to have a standby away from its head's site too
   */
  record Pool(
      List<String> candidates,
      Set<String> keepers,
      List<String> hubs,
      Map<String, String> sites,
      Set<String> unerased,
      boolean copiesAtTwoSites) {
    public boolean areNeighbours(String hub, String other) {
      return sites.containsKey(hub) && sites.get(hub).equals(sites.get(other));
    }

    public boolean offersHubs() {
      return hubs.contains(candidates.getFirst());
    }
  }

  /**
   * An open run.
   *
   * @param scheduled nobody waits for this very run, so a newer one may take its place
   * @param cutoffs those logged so far. An office that has cut for a run has cut for all before it
   */
  record Run(long number, boolean scheduled, SortedMap<String, Position> cutoffs) {}

  /**
   * An incomplete result.
   *
   * @param run the newest open run
   * @param deltas by rule
   * @param behind the offices that it does not have as of the newest run, each with the run as of
   *     which it does: an open one, the base, or 0 for none
   * @param lackingOffices those and any others whose pairs may be missing
   * @param lackingCells the owner of each cell whose pairs may be missing
   */
  record Interim(
      long run,
      Map<String, ResultDelta> deltas,
      SortedMap<String, Long> behind,
      List<String> lackingOffices,
      SortedMap<Integer, String> lackingCells) {}

  /**
   * Where the work stands.
   *
   * @param detail a sentence or two on who is working, how far they are, and how long it may take
   * @param awaited the offices that do not answer, each with the reason
   */
  record Status(String phase, String detail, List<String> owners, Map<String, String> awaited) {}
}
