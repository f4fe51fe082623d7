package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.InterimResult;
import nearjoin.server.node.voter.PinnedInterim;

/**
 * What every answer from an interim result says about it.
 *
 * @param id names this state of it, since its clusters are numbered anew as it grows
 * @param lackingCells the owner of each cell whose pairs may be missing
 * @param rulesAfresh those that have changed so that it may lack an absent office's old pairs too
 * @param losses the accepted ones, which only its summary states
 */
public record InterimLabel(
    String id,
    long run,
    long pairs,
    Instant madeAt,
    List<String> lackingOffices,
    SortedMap<Integer, String> lackingCells,
    List<String> rulesAfresh,
    @JsonIgnore List<AcceptedLoss> losses) {
  private static final int DIGEST_CHARACTERS = 12;

  public static InterimLabel of(PinnedInterim interim) {
    InterimResult facts = interim.facts();
    return new InterimLabel(
        facts.run() + "-" + facts.digest().substring(0, DIGEST_CHARACTERS),
        facts.run(),
        facts.pairs(),
        Instant.ofEpochMilli(facts.atMillis()),
        facts.lackingOffices(),
        facts.lackingCells(),
        interim.rulesAfresh(),
        interim.losses());
  }
}
