/**
 * Keeps an office's records equal to a table or query of its own database.
 *
 * <p>Each {@link nearjoin.client.sync.Pass} compares every row with the digests that the office
 * lists, and sends the differences. There is no watermark for a late commit to slip under.
 *
 * <p>A pass writes in its source's name, and the office logs that name's tag with each version. So
 * whose a record is never has to be inferred, and no crash or restore can part a version from its
 * source. An edit by hand leaves an id to its source. A pass changes only its own ids, and writes
 * under a {@link nearjoin.client.Guard}, so the office leaves alone whatever was written after the
 * listing.
 *
 * <p>With {@code --follow}, a {@code Follower} narrows the pass to the keys that the database's
 * {@code ChangeLog} names, and to the ids that others have written at the office. The log gives
 * keys only, and the rows are read as in any pass, so a key that comes twice does no harm. The
 * office keeps the log's position, in a {@link nearjoin.records.sources.Checkpoint} that it takes
 * only with a good pass. Whatever casts doubt on the checkpoint, and any look-up that disagrees
 * with the log, widens the pass to the whole table.
 */
package nearjoin.client.sync;
