package nearjoin.join.signatures.cell;

/**
 * Some of what a join of new signatures has found, as signature ids.
 *
 * @param pairs the candidates, end to end: a0, b0, a1, b1 and so on, with the lower id first
 * @param newlyCrowded old or new signatures that this join made crowded, ascending
 */
public record JoinOutput(long[] pairs, long[] newlyCrowded) {}
