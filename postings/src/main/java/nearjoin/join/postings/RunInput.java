package nearjoin.join.postings;

import java.util.List;
import java.util.SortedMap;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.Blocks;
import org.jspecify.annotations.Nullable;

/**
 * A run as the run log fixes it.
 *
 * @param cutoffs every office of the run
 * @param owners the offices fit to own a shard, best first; never empty
 * @param base the latest published run, if there is one
 * @param withDigests whether every office can send the digests of its records' tokens
 * @param atFourthVersion whether every node reads the messages of cluster version 4
 * @param atFifthVersion likewise
 */
public record RunInput(
    long run,
    MatchSettings settings,
    SortedMap<String, Position> cutoffs,
    List<String> owners,
    @Nullable Base base,
    boolean withDigests,
    boolean atFourthVersion,
    boolean atFifthVersion) {

  /** A published run, with what its outcome left. */
  public record Base(SortedMap<String, Position> cutoffs, Blocks blocks, byte[] checkpoint) {}
}
