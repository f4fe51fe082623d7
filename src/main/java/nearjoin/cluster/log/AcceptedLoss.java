package nearjoin.cluster.log;

/**
 * An operator's decision to go on without some of an office's acknowledged writes.
 *
 * @param incarnation the one that the office began with this decision
 * @param loggedSequence the office's position in the run log before the loss
 * @param survivingSequence the last write that the office still held
 */
public record AcceptedLoss(
    String office,
    int incarnation,
    long loggedSequence,
    long survivingSequence,
    String reason,
    long acceptedAtMillis) {}
