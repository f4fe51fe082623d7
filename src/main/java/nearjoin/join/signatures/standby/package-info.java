/**
 * Second copies of cells. A cell's owner is its <em>head</em>, and a <em>standby</em> is a hub that
 * mirrors the files which the head has committed.
 *
 * <p>A standby's folder is at all times one that the head had, or has no manifest. So a promoted
 * standby is an owner that has restarted with a slightly old disk, and no answer rests on how old.
 *
 * <p>The head's {@link nearjoin.join.signatures.standby.Sender} makes an {@link
 * nearjoin.join.signatures.standby.Offer}, sends the {@link
 * nearjoin.join.signatures.standby.Piece}s that the {@link nearjoin.join.signatures.standby.Copy}
 * lacks, and last the manifest. Each request quotes the copy's <em>ticket</em>, a random number
 * that the head can learn only from the leader. A restart, an erasure or another head ends the
 * ticket.
 */
package nearjoin.join.signatures.standby;
