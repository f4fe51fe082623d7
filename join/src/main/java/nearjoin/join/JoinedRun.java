package nearjoin.join;

import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/**
 * The newest run that has a result, complete or interim.
 *
 * @param endedUpTo no run up to this one will have another result
 * @param offices all that belong to the run, with or without a cutoff
 * @param behind the offices whose cutoff is that of an earlier run, each with that run
 * @param kept all of {@link OpenRuns#kept}
 */
public record JoinedRun(
    long run,
    boolean complete,
    long endedUpTo,
    MatchSettings settings,
    SortedSet<String> offices,
    Map<String, Position> cutoffs,
    SortedMap<String, Long> behind,
    Map<String, byte[]> kept) {}
