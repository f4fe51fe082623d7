package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * An operator's decision to go on without some of an office's acknowledged writes.
 *
 * @param incarnation the one that the office began with this decision
 * @param loggedSequence the office's position in the run log before the loss
 * @param survivingSequence the last write that the office still held
 */
public record AcceptedLoss(
    @JsonProperty("office") String office,
    @JsonProperty("incarnation") int incarnation,
    @JsonProperty("loggedSequence") long loggedSequence,
    @JsonProperty("survivingSequence") long survivingSequence,
    @JsonProperty("reason") String reason,
    @JsonProperty("acceptedAtMillis") long acceptedAtMillis) {}
