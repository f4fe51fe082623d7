/**
 * Keeps an office's records equal to a table or query of its own database.
 *
 * <p>Each {@link nearjoin.client.sync.Pass} compares every row with the digests that the office
 * lists, and sends the differences. There is no watermark for a late commit to slip under. The
 * office remembers only when a source was last read and which records are its own, so losing that
 * memory can leave a record too many, which the pass reports, but never deletes one.
 */
package nearjoin.client.sync;
