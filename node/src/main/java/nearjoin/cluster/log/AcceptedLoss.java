package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import nearjoin.records.store.Position;

/**
 * An operator's decision to go on without some of an office's acknowledged writes.
 *
 * @param incarnation the one that the office began with this decision
 * @param loggedSequence the office's last write that another node knew of
 * @param survivingSequence the last write that is proven to be the same in what is left. Later ones
 *     may have the numbers of lost ones
 */
public record AcceptedLoss(
    @JsonProperty("office") String office,
    @JsonProperty("incarnation") int incarnation,
    @JsonProperty("loggedSequence") long loggedSequence,
    @JsonProperty("survivingSequence") long survivingSequence,
    @JsonProperty("reason") String reason,
    @JsonProperty("acceptedAtMillis") long acceptedAtMillis) {

  /** The last write up to an office's cutoff that none of the losses has taken since. */
  public static long lastSurviving(List<AcceptedLoss> losses, String office, Position cutoff) {
    return losses.stream()
        .filter(it -> it.office.equals(office) && it.incarnation > cutoff.incarnation())
        .mapToLong(AcceptedLoss::survivingSequence)
        .reduce(cutoff.sequence(), Math::min);
  }
}
