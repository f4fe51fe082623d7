/**
 * Keeps an office's records equal to a table or query of its own database.
 *
 * <p>Each {@link nearjoin.client.sync.Pass} compares every row with the digests that the office
 * lists, and sends the differences. Nothing is remembered between passes, so there is no watermark
 * for a late commit to slip under, and no saved state that a crash or a restored office could make
 * untrue.
 */
package nearjoin.client.sync;
