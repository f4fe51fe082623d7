/**
 * Keeps an office's records equal to a table or query of its own database.
 *
 * <p>Each {@link nearjoin.client.sync.Pass} compares every row with the digests that the office
 * lists, and sends the differences. There is no watermark for a late commit to slip under.
 *
 * <p>A pass writes in its source's name, and the office logs that name's tag with each version. So
 * whose a record is never has to be inferred, and no crash or restore can part a version from its
 * source. A pass deletes only its own, and writes under a {@link nearjoin.client.Guard}, so the
 * office leaves alone whatever was written after the listing.
 */
package nearjoin.client.sync;
