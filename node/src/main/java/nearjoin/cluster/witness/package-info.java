/**
 * Keeps each office's position on other nodes, its witnesses, so that it is noticed if both of the
 * office's disks go back. Positions need no order among offices, so no leader is involved.
 *
 * <p>After its own sync, an office has a {@link nearjoin.cluster.witness.WitnessClient} report its
 * position to as many of its {@link nearjoin.cluster.log.Panel} as are needed, by default two of
 * three. Only then is the write acknowledged. A {@link nearjoin.cluster.witness.Witness} replaces
 * what it holds only for an office that has found that in its own history, so an office that has
 * gone back cannot overwrite the evidence.
 *
 * <p>Each check-in and each cutoff makes an {@link nearjoin.cluster.witness.Inquiry}, and the
 * office's history must pass through every position that it finds. A witness that has restarted may
 * be on an old disk, so its answer makes up a quorum only once it has caught up from the others.
 *
 * <p>A position goes by UDP, under AES-CCM with a tag of 64 bits and a key that was agreed over
 * TLS. Only the number of new writes is in the clear. Where UDP is blocked, it costs three times
 * the bytes. After 30 idle seconds, a write first has the office's address checked, for 800 bytes
 * and two round trips.
 *
 * <p>An office's witnesses are voters, hubs first. Where two are needed and no hub votes, the first
 * hub by name takes one of the three places. When the voters are too few, other members fill in,
 * those fit to own first.
 */
package nearjoin.cluster.witness;
