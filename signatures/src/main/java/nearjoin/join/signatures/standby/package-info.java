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
 *
 * <p>A head asks for a third of a night at a time, and lets its standby catch up in between, unless
 * that is away or slow. A lost hub then costs only that third again. A copy stops at 4.5% of the
 * data, to keep a run under a tenth, so with short records up to four more runs finish it.
 *
 * <p>Copies grow only while a sixth of the room for cells stays free, and are deleted below a
 * tenth. A hub that is unfit, or has two cells more than a neighbour, hands a cell over once a run
 * finds its copy complete.
 */
package nearjoin.join.signatures.standby;
